package io.rejoindb.acceptance.upgrade;

import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.LeaderMover;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Treatment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replaces an earlier build by this one, back and again, one process at a time, and finalizes the
 * upgrade, all under checked load. {@code REJOINDB_EARLIER_LAUNCHER} names the {@code rejoindb}
 * script of release 0.1.0, and {@code REJOINDB_PREVIOUS_LAUNCHER} that of the latest release; CI
 * sets them. Without one, a second installation of this build stands in, which tests the procedure
 * only.
 */
class RollingUpgradeTest {
  static final String LAUNCHER_VARIABLE = "REJOINDB_EARLIER_LAUNCHER";
  private static final GroupId GROUP = new GroupId(0);

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private BackgroundLoad load;
  private Path launcherLink;

  @ParameterizedTest
  @ValueSource(strings = {LAUNCHER_VARIABLE, "REJOINDB_PREVIOUS_LAUNCHER"})
  void upgradeAndDowngradeKeepEveryVolumeAndFailNoRequest(String variable) throws Exception {
    Path earlierLauncher = findEarlierLauncher(variable).toRealPath();
    launcherLink =
        Files.createSymbolicLink(clusters.createDirectory().resolve("rejoindb"), earlierLauncher);
    cluster =
        clusters.start(
            clusters.create(
                Clusters.createLayout(1, 1),
                0,
                Clusters.STABLE_LEADER,
                new Launcher(launcherLink)));
    RejoinClient client = clusters.connect(cluster);
    load = clusters.startLoad(cluster);
    SampleRecords beforeUpgrade = new SampleRecords(client, "before-upgrade");
    SampleRecords afterUpgrade = new SampleRecords(client, "after-upgrade");

    beforeUpgrade.writeAll();
    replaceEveryProcess(Cli.getLauncher().script());
    beforeUpgrade.assertIntact();
    afterUpgrade.writeAll();
    ChunkedSampleRecords largeRecords = new ChunkedSampleRecords(client, "large");
    largeRecords.writeAll();
    GroupFormat earlierFormat = readFormat();
    replaceEveryProcess(earlierLauncher);

    beforeUpgrade.assertIntact();
    afterUpgrade.assertIntact();
    largeRecords.assertIntact();

    replaceEveryProcess(Cli.getLauncher().script());
    Cli.assertSucceeds("finalize-upgrade", "--config", cluster.getConfig().getFile());
    assertThat(readFormat()).isEqualTo(GroupFormat.LATEST);
    if (variable.equals(LAUNCHER_VARIABLE) && System.getenv(variable) != null) {
      assertThat(earlierFormat).as("format after a large value").isEqualTo(GroupFormat.INITIAL);
      assertRefusesUnchangedVolume(earlierLauncher);
    }
    beforeUpgrade.assertIntact();
    afterUpgrade.assertIntact();
    largeRecords.assertIntact();
    load.verifyNoFailedRequest();
  }

  private void assertRefusesUnchangedVolume(Path earlierLauncher) throws Exception {
    SampleVolumesTest.assertReplicasAgree(cluster); // Every member has then applied the activation.
    MemberName name = cluster.getLayout().getMemberName(GROUP, 1);
    assertThat(cluster.getProcess(name).stop()).isZero();
    Path volume = cluster.getVolumes().getVolume(name);
    Path copy = cluster.getVolumes().copyIdleVolume(name, volume);
    selectLauncher(earlierLauncher);
    ServerProcess process = cluster.start(name);
    process.waitForEvent("VOLUME_REFUSED", TIMEOUT);
    load.waitForWrites();
    assertThat(process.stop()).isZero();

    assertThat(process.readLog()).contains("the volume has format version " + GroupFormat.LATEST);
    List<Path> paths = Directories.listTree(volume);
    assertThat(paths).hasSameSizeAs(Directories.listTree(copy));
    for (Path file : paths.stream().filter(Files::isRegularFile).toList()) {
      assertThat(Files.mismatch(file, copy.resolve(volume.relativize(file))))
          .as("first difference in %s", file)
          .isEqualTo(-1);
    }
    selectLauncher(Cli.getLauncher().script());
    cluster.start(name).waitForEvent("PROVEN", TIMEOUT);
    assertThat(cluster.getProcess(name).findTreatment()).contains(Treatment.ADMITTED);
  }

  private GroupFormat readFormat() {
    return cluster.waitUntil(GROUP, GroupStatus::available).format();
  }

  private void selectLauncher(Path launcher) throws IOException {
    Files.delete(launcherLink);
    Files.createSymbolicLink(launcherLink, launcher);
  }

  /** The first replaced member leads for a while, so that each build follows the other. */
  private void replaceEveryProcess(Path launcher) throws Exception {
    selectLauncher(launcher);
    List<MemberName> names = cluster.getLayout().getAllProcesses();
    for (MemberName name : names) {
      assertThat(cluster.getProcess(name).stop()).isZero();
      ServerProcess process = cluster.start(name);
      process.waitForEvent("PROVEN", TIMEOUT);
      cluster.waitUntilHealthy();
      assertThat(process.findTreatment()).contains(Treatment.ADMITTED);
      assertThat(process.getHandle().info().commandLine().orElseThrow())
          .contains("@" + launcher.getParent() + "/");
      if (name.equals(names.getFirst())) {
        load.waitForWrites();
        new LeaderMover(cluster.getAdmin()).moveLeaderTo(name, new Poller(TIMEOUT, _ -> {}));
        load.waitForWrites();
        SampleVolumesTest.assertDigestsAgree(cluster);
      }
    }
  }

  private Path findEarlierLauncher(String variable) throws IOException {
    String configuredPath = System.getenv(variable);
    if (configuredPath != null) {
      return Path.of(configuredPath);
    }
    Path installation = clusters.createDirectory().resolve("installation");
    Directories.copyTree(Cli.getLauncher().script().getParent(), installation);
    return installation.resolve("rejoindb");
  }
}
