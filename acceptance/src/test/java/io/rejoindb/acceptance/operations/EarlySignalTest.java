package io.rejoindb.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.acceptance.fixture.Launchers;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server gets SIGTERM before it has added its shutdown hook. */
class EarlySignalTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void nativeExecutableExitsWithZeroAfterSigtermWhileItReadsItsConfiguration() throws Exception {
    Path directory = clusters.createDirectory();
    Path pipe = directory.resolve("cluster.toml");
    assertThat(ExternalPrograms.runProgram("mkfifo", pipe)).isTrue();
    Path logFile = directory.resolve("log");
    Process process =
        Launchers.createNative(directory, "true")
            .startProcess(
                List.of("gateway", "--config=" + pipe, "--listen=127.0.0.1:1"), logFile, logFile);
    clusters.closeLater(process::destroyForcibly);

    // Opening the pipe blocks until the gateway has opened it.
    try (OutputStream _ = Files.newOutputStream(pipe)) {
      process.destroy();
      process.onExit().get(LocalCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    assertThat(process.exitValue()).as(Files.readString(logFile)).isZero();
  }

  /** The JVM waits for the deletion of a file, before {@code main}. */
  @Test
  @ExpectedToFail(
      value = "No handler can be installed before the JVM has started",
      withExceptions = AssertionError.class)
  void exitsWithZeroAfterSigtermDuringTheStartOfTheJvm() throws Exception {
    LocalCluster cluster = clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Map.of());
    Path directory = clusters.createDirectory();
    Launcher launcher =
        Launchers.createWithSetup(
            directory,
            "cd \"${0%/*}\" && export REJOINDB_RUNTIME=jvm REJOINDB_JAVA_OPTIONS="
                + "'-XX:+PauseAtStartup -XX:PauseAtStartupFile=paused'");
    Path logFile = directory.resolve("log");
    Path pauseFile = directory.resolve("paused");
    List<String> arguments =
        List.of(
            "replica",
            "--config=" + cluster.getConfig().getFile(),
            "--name=orders-0-0",
            "--volume=" + clusters.createDirectory());
    Process process = launcher.startProcess(arguments, logFile, logFile);
    clusters.closeLater(process::destroyForcibly);
    Conditions.waitUntil("the pause of the JVM", () -> Files.exists(pauseFile));

    process.destroy();
    Files.delete(pauseFile);

    process.onExit().get(LocalCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(process.exitValue()).as(Files.readString(logFile)).isZero();
  }
}
