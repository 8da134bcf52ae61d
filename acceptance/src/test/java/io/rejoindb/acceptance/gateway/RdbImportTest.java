package io.rejoindb.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Imports the snapshot of a real Valkey, and reads it through a gateway. */
class RdbImportTest {
  /** Builds a large hash, list and stream, and keys that do not fit. */
  private static final String SCRIPT =
      """
      set -e
      valkey-server --port 0 --unixsocket socket --save '' >log &
      trap "kill $!" EXIT
      until valkey-cli -s socket PING 2>/dev/null; do sleep 0.05; done
      valkey-cli -s socket <<'END'
      SET order paid PXAT 4000000000000
      EVAL "for i = 1, 20000 do redis.call('RPUSH', 'list', i) redis.call('HSET', 'hash', 'field' .. i, i) end" 0
      EVAL "for i = 1, 300 do redis.call('XADD', 'stream', i, 'field', i) end" 0
      XGROUP CREATE stream workers 0
      XREADGROUP GROUP workers first COUNT 2 STREAMS stream >
      SETRANGE long 9000000 x
      HSETEX expiring EX 1000 FIELDS 1 field value
      SELECT 3
      ZADD ranking 1.5 member
      SAVE
      END
      """;

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void importListsWhatDoesNotFitAndWritesTheRestOnlyOnRequest() throws Exception {
    assumeTrue(
        "true".equals(System.getenv("CI"))
            || runScript("valkey-server --version | grep v=9", Cli.ROOT) == 0,
        "valkey-server 9 is not on the PATH");
    Path directory = clusters.createDirectory();
    assertThat(runScript(SCRIPT, directory)).isZero();
    Path snapshot = directory.resolve("dump.rdb");
    byte[] bytes = Files.readAllBytes(snapshot);
    Path truncated =
        Files.write(directory.resolve("truncated.rdb"), Arrays.copyOf(bytes, bytes.length / 2));
    bytes[bytes.length - 1] ^= 1;
    Path damaged = Files.write(directory.resolve("damaged.rdb"), bytes);
    LocalCluster cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER));
    TextConnection client =
        clusters.closeLater(new TextConnection(cluster.startGateway("--namespace=jobs")));
    Path progress = clusters.createDirectory();

    Cli.Result dryRun = runImport(cluster, progress, "--dry-run", snapshot);
    assertThat(dryRun.exitCode()).isEqualTo(1);
    assertThat(dryRun.output())
        .contains(
            "hash 1, list 1, stream 1, string 1. Unsupported: 3",
            "\"long\"",
            "\"expiring\"",
            "\"ranking\" in database 3");
    assertThat(runImport(cluster, progress, "--namespace=jobs", snapshot).errorOutput())
        .contains("Unsupported: 2", "nothing was imported");
    assertThat(runImport(cluster, progress, "--skip-unsupported", truncated).errorOutput())
        .contains("cut short");
    assertThat(runImport(cluster, progress, "--skip-unsupported", damaged).errorOutput())
        .contains("checksum is wrong");
    assertThat(client.call("DBSIZE")).isEqualTo("0");

    assertThat(
            runImport(cluster, progress, "--namespace=jobs", "--skip-unsupported", snapshot)
                .output())
        .contains("5 written");

    assertThat(
            client.sendPipeline(
                "DBSIZE",
                "PEXPIRETIME order",
                "LINDEX list 17000",
                "HLEN hash",
                "XPENDING stream workers",
                "XADD stream 300-* a b",
                "SELECT 3",
                "ZSCORE ranking member"))
        .containsExactly(
            "4",
            "4000000000000",
            "17001",
            "20000",
            "[2, 1-0, 2-0, [[first, 2]]]",
            "300-1",
            "OK",
            "1.5");
    assertThat(progress).isEmptyDirectory();

    // A second run converts the same file between the first run's validation and its writes.
    String[] arguments = {
      "import",
      "--config=" + cluster.getConfig().getFile(),
      "--progress-directory=" + progress,
      "--skip-unsupported",
      "--namespace=first",
      snapshot.toString()
    };
    for (ServerProcess replica : cluster.getAllProcesses()) {
      replica.pause();
    }
    try (Cli first = Cli.start((Object[]) arguments)) {
      waitForConvertedFile(progress, "{first}");
      arguments[4] = "--namespace=second";
      try (Cli second = Cli.start((Object[]) arguments)) {
        waitForConvertedFile(progress, "{second}");
        cluster.getAllProcesses().forEach(ServerProcess::resume);
        assertThat(first.waitForExit().output()).contains("5 written");
        assertThat(second.waitForExit().output()).contains("5 written");
      }
    }
    assertThat(progress).isEmptyDirectory();
  }

  private static void waitForConvertedFile(Path directory, String namespaceTag) {
    Conditions.waitUntil(
        "the last converted key of " + namespaceTag,
        () -> {
          try {
            return ExternalPrograms.runProgram(
                "grep", "-rq", namespaceTag + ".*ranking", directory);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  private static Cli.Result runImport(LocalCluster cluster, Path progress, Object... arguments)
      throws Exception {
    return Cli.run(
        Stream.concat(
                Stream.of(
                    "import",
                    "--config",
                    cluster.getConfig().getFile(),
                    "--progress-directory",
                    progress),
                Stream.of(arguments))
            .toArray());
  }

  private static int runScript(String script, Path directory) throws Exception {
    return new ProcessBuilder("timeout", "60", "bash", "-c", script)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }
}
