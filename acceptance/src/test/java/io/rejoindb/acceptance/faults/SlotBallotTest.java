package io.rejoindb.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Groups that are lost after slots have moved in and out of them. */
class SlotBallotTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 3, 3, 0);
  private static final GroupId LOST_GROUP = new GroupId(1);

  /** In slot 3300, which moves from group 0 to group 1. */
  private static final String LOST_KEY = "b";

  /** In slot 7365, which moves from group 1 to group 0. */
  private static final String KEPT_KEY = "c";

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;

  @Test
  void twoLostGroupsAreRebuiltAndTheirOldVolumesNeverServe() throws Exception {
    cluster = clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
    RejoinClient client = clusters.connect(cluster);
    runCommand("move-slots", "--slots=3300", "--to=1");
    runCommand("move-slots", "--slots=7365", "--to=0");
    client.execute(Commands.increment(LOST_KEY, 1));
    client.execute(Commands.increment(KEPT_KEY, 1));
    long lostVersion = client.execute(Commands.getVersion(LOST_KEY));
    List<MemberName> lostMembers = LAYOUT.getProcesses(List.of(LOST_GROUP, new GroupId(2)));
    cluster.kill(lostMembers);
    Map<MemberName, Path> volumes = new HashMap<>();
    for (MemberName name : lostMembers) {
      volumes.put(name, cluster.getVolumes().createEmptyVolume(name));
    }
    exchangeVolumes(volumes);
    cluster.start(lostMembers);
    cluster.waitUntilVolumesOpen();

    Cli.Result firstRun =
        Cli.run(
            "force-recover",
            "--config",
            cluster.getConfig().getFile(),
            "--group=1",
            "--empty",
            "--accept-data-loss",
            "--timeout=20s");
    assertThat(firstRun.errorOutput()).contains("holds all requests", "group 2 has no leader");
    assertThat(cluster.waitUntil(LOST_GROUP, GroupStatus::hasLeader).advice())
        .contains("force-recover", "assign-slots");
    assertThat(runCommand("force-recover", "--group=2", "--empty", "--accept-data-loss"))
        .contains("Slots 3300-3300 are EMPTY", "Slots 7365-7365 belong to other groups");

    assertThat(client.execute(Commands.increment(KEPT_KEY, 1))).isEqualTo(2);
    assertThat(client.execute(Commands.increment(LOST_KEY, 10))).isEqualTo(10);
    assertThat(client.execute(Commands.getVersion(LOST_KEY))).isGreaterThan(lostVersion);
    runCommand("rebalance", "--empty-group=1", "--sample-time=100ms");
    cluster.waitUntilHealthy();

    List<MemberName> members = LAYOUT.getMembers(LOST_GROUP);
    volumes.keySet().retainAll(members);
    cluster.killAll();
    exchangeVolumes(volumes);
    cluster.start(members);
    cluster.waitUntil(
        LOST_GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS);
    cluster.start(LAYOUT.getProcesses(List.of(new GroupId(0), new GroupId(2))));
    cluster.waitUntil(
        LOST_GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.BEHIND_WATERMARK);
    assertThat(members).noneMatch(name -> cluster.getProcess(name).hasLoggedEvent("PROVEN"));
    assertThat(client.execute(Commands.increment(LOST_KEY, 1))).isEqualTo(11);

    // Even a mistaken forced recovery from them takes no slot back.
    assertThat(runCommand("force-recover", "--group=1", "--accept-data-loss"))
        .contains("Group 1 owns no slots");
    assertThat(client.execute(Commands.increment(LOST_KEY, 1))).isEqualTo(12);
    runCommand("remove-group", "--group=1");
    cluster.applyGroupChanges();
    cluster.waitUntilHealthy();
    runCommand("assign-slots");
    runCommand("status", "--check");
  }

  /** Neither the command's files nor the recovered log name the group that has the slot. */
  @Test
  void commandWithOutdatedFilesAssignsNothingInAGrownCluster() throws Exception {
    cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER));
    GroupId firstGroup = new GroupId(0);
    List<MemberName> members = cluster.getLayout().getMembers(firstGroup);
    clusters.connect(cluster).execute(Commands.increment(LOST_KEY, 1));
    cluster.kill(members);
    Path outdatedDirectory = clusters.createDirectory().resolve("copy");
    Directories.copyTree(cluster.getConfig().getFile().getParent(), outdatedDirectory);
    Map<MemberName, Path> volumes = new HashMap<>();
    for (MemberName name : members) {
      volumes.put(
          name, cluster.getVolumes().copyIdleVolume(name, cluster.getVolumes().getVolume(name)));
    }
    cluster.start(members);
    cluster.addGroups(2);
    runCommand("move-slots", "--slots=3300", "--to=1");
    RejoinClient client = clusters.connect(cluster);
    client.execute(Commands.increment(LOST_KEY, 1));
    cluster.kill(members);
    exchangeVolumes(volumes);
    cluster.start(members);
    cluster.waitUntil(
        firstGroup, status -> status.obstacle() == RecoveryObstacle.Kind.BEHIND_WATERMARK);

    Cli.Result result =
        Cli.run(
            "force-recover",
            "--config",
            outdatedDirectory.resolve(ClusterConfig.FILE_NAME),
            "--group=0",
            "--accept-data-loss");

    assertThat(result.errorOutput()).contains("group-changes is outdated");
    assertThat(cluster.waitUntil(firstGroup, GroupStatus::hasLeader).available()).isFalse();
    assertThat(runCommand("assign-slots")).contains("Slots 3300-3300 belong to other groups");
    assertThat(client.execute(Commands.increment(LOST_KEY, 1))).isEqualTo(3);
  }

  /** Attaches {@code volumes}, and replaces them in the map by those that were attached. */
  private void exchangeVolumes(Map<MemberName, Path> volumes) throws IOException {
    for (Map.Entry<MemberName, Path> entry : volumes.entrySet()) {
      entry.setValue(cluster.getVolumes().attachVolume(entry.getKey(), entry.getValue()));
    }
  }

  private String runCommand(String... arguments) throws Exception {
    return Cli.assertSucceeds(
        Stream.concat(Stream.of(arguments), Stream.of("--config", cluster.getConfig().getFile()))
            .toArray());
  }
}
