package io.rejoindb.acceptance.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Launchers;
import io.rejoindb.admin.AdminClient;
import io.rejoindb.backup.live.ClusterBackup;
import io.rejoindb.client.Commands;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileModesTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void newAndExistingVolumesAndBackupsArePrivateUnderAnyUmask() throws Exception {
    Launcher launcher = Launchers.createWithSetup(clusters.createDirectory(), "umask 000");
    LocalCluster cluster =
        clusters.start(
            clusters.create(Clusters.createLayout(1, 1), 0, Clusters.STABLE_LEADER, launcher));
    clusters.connect(cluster).execute(Commands.set("order", new byte[32 << 10]));
    Path backups = clusters.createDirectory().resolve("backups");
    Path restored = backups.resolveSibling("restored");
    Object[] backup = {"backup", "--config", cluster.getConfig().getFile(), "--directory", backups};
    List<Path> directories = new ArrayList<>(List.of(backups.resolve("backup-000001")));
    for (MemberName name : cluster.getLayout().getAllProcesses()) {
      directories.add(cluster.getVolumes().getVolume(name).toRealPath());
    }

    runCommand(launcher, backup);
    cluster.killAll();
    runCommand(launcher, "restore", "--backup", backups, "--directory", restored);

    assertPrivate(directories);
    assertPrivate(List.of(backups, restored));

    for (Path path : listTrees(directories)) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxrwxr-x"));
    }
    cluster.startAll();
    cluster.waitUntilHealthy();
    runCommand(launcher, backup);
    cluster.killAll();

    assertPrivate(directories);
  }

  @Test
  @ExpectedToFail(
      value = "A backup is a copy of the store's files",
      withExceptions = AssertionError.class)
  void backupHoldsNoValueInPlainText() throws Exception {
    LocalCluster cluster = clusters.startWithStableLeaders(1, 0);
    byte[] incompressible = new byte[32 << 10];
    new Random(1).nextBytes(incompressible);
    clusters.connect(cluster).execute(Commands.set("order", incompressible));
    Path backups = clusters.createDirectory();
    var options = new ClusterBackup.Options(1, Long.MAX_VALUE, Duration.ofMinutes(1), _ -> {});

    ClusterBackup.createBackup(AdminClient.open(cluster.getConfig()), backups, options);

    String sample = new String(incompressible, 1_000, 32, ISO_8859_1);
    assertThat(Directories.listTree(backups))
        .filteredOn(Files::isRegularFile)
        .allSatisfy(file ->
            assertThat(Files.readString(file, ISO_8859_1).contains(sample))
                .as("%s holds the value", file)
                .isFalse());
  }

  private static void runCommand(Launcher launcher, Object... arguments) throws Exception {
    try (Cli cli = new Cli(launcher, arguments)) {
      Cli.Result result = cli.waitForExit();
      assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    }
  }

  private static void assertPrivate(List<Path> directories) throws IOException {
    for (Path path : listTrees(directories)) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .as("the mode of %s", path)
          .endsWith("------");
    }
  }

  private static List<Path> listTrees(List<Path> directories) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (Path directory : directories) {
      paths.addAll(Directories.listTree(directory));
    }
    return paths;
  }
}
