package io.rejoindb.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.client.Commands;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Starts this build in clusters that release 0.1.0 has created. */
@Execution(ExecutionMode.CONCURRENT)
class UnsupportedUpgradeTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final MemberName MEMBER = LAYOUT.getMemberName(new GroupId(0), 1);

  @RegisterExtension final Clusters clusters = new Clusters();

  private Installation installation;
  private LocalCluster cluster;

  @Test
  void peersOfTheFirstReleaseAreRefusedUntilAllHaveStopped() throws Exception {
    startFirstRelease();
    cluster.getProcess(MEMBER).stop();
    installation.selectThisBuild();

    ServerProcess process = cluster.start(MEMBER);
    process.waitForEvent("PEER_REJECTED", LocalCluster.TIMEOUT, "PROVEN");

    assertThat(process.readLog()).contains("release before 0.2.0", "finalize-upgrade");
    assertThat(StatusText.formatCluster(cluster.getAdmin().getStatus(), "F", true))
        .contains("release before 0.2.0", "finalize-upgrade");
    cluster.stopAll();
    assertStartsWithCounter();
  }

  @Test
  void leaderOfAnUnfinalizedPreviousReleaseIsRefusedUntilItHasFinalized() throws Exception {
    Path previousLauncher = Installation.getLauncherOf(Installation.PREVIOUS_VARIABLE);
    startFirstRelease();
    cluster.stopAll();
    installation.selectLauncher(previousLauncher);
    cluster.startAll();
    cluster.waitUntilHealthy();
    cluster.getProcess(MEMBER).stop();
    cluster.waitForLeader(new GroupId(0));

    installation.selectThisBuild();
    assertExits(cluster.start(MEMBER), "run its finalize-upgrade");

    installation.selectLauncher(previousLauncher);
    cluster.start(MEMBER);
    runCommand(previousLauncher, "finalize-upgrade");
    runCommand(previousLauncher, "verify"); // Every member has then applied the format.
    cluster.getProcess(MEMBER).stop();
    installation.selectThisBuild();
    cluster.start(MEMBER).waitForEvent("PROVEN", LocalCluster.TIMEOUT);
  }

  @Test
  void volumesWithoutReplicatedSettingsRefuseAnotherGroupCount() throws Exception {
    startFirstRelease();
    Path watermarkFile = cluster.getVolumes().getVolume(MEMBER).resolve("watermarks");
    Conditions.waitUntil("a saved watermark", () -> Files.exists(watermarkFile));
    cluster.stopAll();

    installation.selectThisBuild();
    Path configFile = cluster.getConfig().getFile();
    String originalText = Files.readString(configFile);
    for (var edit : Map.of(1, "a watermark of group 1", 3, "a key in slot 7365").entrySet()) {
      Files.writeString(
          configFile, originalText.replace("groups = 2", "groups = " + edit.getKey()));
      assertExits(cluster.start(MEMBER), edit.getValue());
    }
    Files.writeString(configFile, originalText);
    assertStartsWithCounter();
  }

  @Test
  void groupThatTheFirstReleaseHasForcedServesAfterFinalizeUpgrade() throws Exception {
    startFirstRelease();
    cluster.stopAll();
    for (MemberName name : LAYOUT.getMembers(new GroupId(0))) {
      if (!name.equals(MEMBER)) {
        cluster.getVolumes().attachVolume(name, cluster.getVolumes().createEmptyVolume(name));
      }
    }
    cluster.startAll();
    cluster.waitUntilVolumesOpen();
    cluster.getProcess(MEMBER).waitForEvent("RECOVERY_WAITING", LocalCluster.TIMEOUT);
    Path earlierLauncher = Installation.getLauncherOf(Installation.EARLIER_VARIABLE);
    runCommand(earlierLauncher, "force-recover", "--group=0", "--accept-data-loss");
    runCommand(earlierLauncher, "verify");
    cluster.stopAll();

    installation.selectThisBuild();
    cluster.startAll();
    cluster.waitUntil(new GroupId(0), status -> status.advice().contains("finalize-upgrade"));
    Cli.assertSucceeds("finalize-upgrade", "--config", cluster.getConfig().getFile());

    cluster.waitUntilHealthy();
    assertThat(clusters.connect(cluster).execute(Commands.increment("c", 1))).isEqualTo(2);
  }

  /**
   * This build's commands do not work with that release, so its own create and check the cluster.
   */
  private void startFirstRelease() throws Exception {
    Path launcher = Installation.getLauncherOf(Installation.EARLIER_VARIABLE);
    installation = new Installation(clusters.createDirectory(), launcher);
    cluster = clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER, installation.getLauncher());
    cluster.startAll();
    runCommand(launcher, "init");
    Address seed = cluster.getProcess(MEMBER).getAddress();
    assertThat(
            ExternalPrograms.runProgram(
                "redis-cli",
                "-c",
                "-e",
                "-h",
                seed.host(),
                "-p",
                seed.port(),
                "INCR",
                "c")) // Slot 7365
        .isTrue();
    runCommand(launcher, "verify"); // Every member has then applied the key.
  }

  private void runCommand(Path launcher, String... arguments) throws Exception {
    List<Object> command = new ArrayList<>(List.of(launcher));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--config", cluster.getConfig().getFile()));
    assertThat(ExternalPrograms.runProgram(command.toArray())).as("%s", command).isTrue();
  }

  private void assertStartsWithCounter() throws Exception {
    cluster.startAll();
    cluster.waitUntilHealthy();
    assertThat(clusters.connect(cluster).execute(Commands.increment("c", 1))).isEqualTo(2);
  }

  private static void assertExits(ServerProcess process, String expectedText) throws Exception {
    process.expectExit();
    assertThat(process.waitForExit(LocalCluster.TIMEOUT)).isEqualTo(2);
    assertThat(process.readLog()).contains(expectedText);
  }
}
