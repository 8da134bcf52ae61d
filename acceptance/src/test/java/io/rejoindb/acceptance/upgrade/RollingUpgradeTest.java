package io.rejoindb.acceptance.upgrade;

import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.LeaderMover;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Treatment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Replaces a release by this build, one process at a time. An environment variable names its {@code
 * rejoindb} script; CI sets them.
 */
@ParameterizedClass
@CsvSource({Installation.PREVIOUS_VARIABLE + ", 5", Installation.LATEST_VARIABLE + ", 6"})
@Execution(ExecutionMode.CONCURRENT)
class RollingUpgradeTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 1);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Parameter(0)
  String launcherVariable;

  @Parameter(1)
  int formatNumber;

  private Path previousLauncher;
  private Installation installation;
  private LocalCluster cluster;
  private RejoinClient client;
  private BackgroundLoad load;

  @BeforeEach
  void startPreviousRelease() throws Exception {
    previousLauncher = Installation.getLauncherOf(launcherVariable);
    installation = new Installation(clusters.createDirectory(), previousLauncher);
    cluster =
        clusters.start(
            clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER, installation.getLauncher()));
    client = clusters.connect(cluster);
    assertThat(readFormat()).isEqualTo(new GroupFormat(formatNumber));
  }

  @Test
  void upgradeAndDowngradeKeepEveryVolumeAndFailNoRequest() throws Exception {
    load = clusters.startLoad(cluster);
    PreviousClientLoad previousLoad =
        clusters.closeLater(
            new PreviousClientLoad(previousLauncher, cluster, clusters.createDirectory()));
    SampleRecords beforeUpgrade = new SampleRecords(client, "before-upgrade");
    SampleRecords afterUpgrade = new SampleRecords(client, "after-upgrade");

    List<GatewayLoad> gatewayLoads = startGatewayLoads();

    beforeUpgrade.writeAll();
    replaceEveryProcess(Cli.getLauncher().script());
    beforeUpgrade.assertIntact();
    afterUpgrade.writeAll();
    ChunkedSampleRecords largeRecords = new ChunkedSampleRecords(client, "large");
    largeRecords.writeAll();
    assertThat(readFormat()).isEqualTo(new GroupFormat(formatNumber));
    replaceEveryProcess(previousLauncher);

    beforeUpgrade.assertIntact();
    afterUpgrade.assertIntact();
    largeRecords.assertIntact();

    replaceEveryProcess(Cli.getLauncher().script());
    Cli.assertSucceeds("finalize-upgrade", "--config", cluster.getConfig().getFile());
    assertThat(readFormat()).isEqualTo(GroupFormat.LATEST);
    assertRefusesUnchangedVolume();
    beforeUpgrade.assertIntact();
    afterUpgrade.assertIntact();
    largeRecords.assertIntact();
    load.verifyNoFailedRequest();
    previousLoad.verifyNoFailedRequest();
    for (GatewayLoad gatewayLoad : gatewayLoads) {
      gatewayLoad.verifyNoFailedRequest();
    }
  }

  /** Uses a gateway of each build, if the release has collections. */
  private List<GatewayLoad> startGatewayLoads() throws Exception {
    List<GatewayLoad> loads = new ArrayList<>();
    if (readFormat().isAtLeast(GroupFormat.V6)) {
      for (Path launcher : List.of(Cli.getLauncher().script(), previousLauncher)) {
        installation.selectLauncher(launcher);
        loads.add(
            clusters.closeLater(
                new GatewayLoad(cluster.startGateway("--timeout=1m"), "gateway-" + loads.size())));
      }
    }
    return loads;
  }

  /** Each count of upgraded processes gives the coordinators and the observers another mix. */
  @Test
  void mixedClusterRecoversFromAPowerCutAtEachStep() throws Exception {
    List<MemberName> names = LAYOUT.getAllProcesses();
    for (int upgradedCount = 1; upgradedCount < names.size(); upgradedCount++) {
      cluster.killAll();
      installation.selectThisBuild();
      cluster.start(names.subList(0, upgradedCount));
      names.stream()
          .limit(upgradedCount)
          .map(cluster::getProcess)
          .forEach(RollingUpgradeTest::waitForExec);
      installation.selectLauncher(previousLauncher);
      cluster.start(names.subList(upgradedCount, names.size()));
      cluster.waitUntilHealthy();

      for (String key : List.of("a", "b")) {
        assertThat(client.execute(Commands.increment(key, 1))).isEqualTo(upgradedCount);
      }
    }
  }

  /** The launcher has then resolved its link. */
  private static void waitForExec(ServerProcess process) {
    Conditions.waitUntil(
        "the end of the launcher",
        () -> process.getHandle().info().command().orElse("").matches(".*/(java|rejoindb-server)"));
  }

  private void assertRefusesUnchangedVolume() throws Exception {
    SampleVolumesTest.assertReplicasAgree(cluster); // Every member has then applied the activation.
    MemberName name = cluster.getLayout().getMemberName(GROUP, 1);
    assertThat(cluster.getProcess(name).stop()).isZero();
    Path volume = cluster.getVolumes().getVolume(name);
    Path copy = cluster.getVolumes().copyIdleVolume(name, volume);
    installation.selectLauncher(previousLauncher);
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
    installation.selectThisBuild();
    cluster.start(name).waitForEvent("PROVEN", TIMEOUT);
    assertThat(cluster.getProcess(name).findTreatment()).contains(Treatment.ADMITTED);
  }

  private GroupFormat readFormat() {
    return cluster.waitUntil(GROUP, GroupStatus::available).format();
  }

  /** The first replaced member leads for a while, so that each build follows the other. */
  private void replaceEveryProcess(Path launcher) throws Exception {
    installation.selectLauncher(launcher);
    List<MemberName> names = cluster.getLayout().getAllProcesses();
    for (MemberName name : names) {
      assertThat(cluster.getProcess(name).stop()).isZero();
      ServerProcess process = cluster.start(name);
      process.waitForEvent("PROVEN", TIMEOUT);
      cluster.waitUntilHealthy();
      assertThat(process.findTreatment()).contains(Treatment.ADMITTED);
      assertThat(process.getHandle().info().commandLine().orElseThrow())
          .containsAnyOf(
              "@" + launcher.getParent() + "/",
              launcher.getParent() + "/lib/server/rejoindb-server ");
      if (name.equals(names.getFirst())) {
        load.waitForWrites();
        new LeaderMover(cluster.getAdmin()).moveLeaderTo(name, new Poller(TIMEOUT, _ -> {}));
        load.waitForWrites();
        SampleVolumesTest.assertReplicasAgree(cluster);
      }
    }
  }
}
