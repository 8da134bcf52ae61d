package io.rejoindb.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.SmallFileSystem;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Volumes;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slots move between two groups whose leaders are killed, or whose volumes are rolled back. */
@Execution(ExecutionMode.CONCURRENT)
class SlotMoveFaultsTest {
  private static final List<GroupId> GROUPS = List.of(new GroupId(0), new GroupId(1));

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = clusters.start(clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Map.of()));
  }

  @Test
  void sourceThatIsRecoveredFromOldVolumesYieldsTheMovedSlots() throws Exception {
    GroupId source = GROUPS.getFirst();
    Path configFile = cluster.getConfig().getFile();
    List<MemberName> members = cluster.getLayout().getMembers(source);
    String key = "b"; // In slot 3300.
    clusters.connect(cluster).execute(Commands.set(key, "old"));
    cluster.kill(members);
    Map<MemberName, Path> oldVolumes = new HashMap<>();
    for (MemberName member : members) {
      Volumes volumes = cluster.getVolumes();
      oldVolumes.put(
          member,
          oldVolumes.isEmpty()
              ? volumes.copyIdleVolume(member, volumes.getVolume(member))
              : volumes.createEmptyVolume(member));
    }
    cluster.start(members);
    Cli.assertSucceeds("move-slots", "--config", configFile, "--slots", "3300", "--to", "1");
    clusters.connect(cluster).execute(Commands.set(key, "new"));

    cluster.kill(members);
    for (MemberName member : members) {
      cluster.getVolumes().attachVolume(member, oldVolumes.get(member));
    }
    cluster.start(members);
    cluster.waitUntil(source, status -> status.advice().contains("force-recover"));

    assertThat(
            Cli.assertSucceeds(
                "force-recover", "--config", configFile, "--group", source, "--accept-data-loss"))
        .contains("Slots 3300-3300 belong to other groups");

    GroupAssertions.assertValue(clusters.connect(cluster), key, "new");
    Conditions.waitUntil("the drop", () -> hasOnlySlots(source, SlotSet.parse("0-3299,3301-8191")));
    assertThat(Cli.assertSucceeds("assign-slots", "--config", configFile))
        .contains("Every group keeps its slots");
  }

  @Test
  void movesSurviveTheLossOfEitherLeader() throws Exception {

    RejoinClient client = clusters.connect(cluster);
    List<BulkRecords> records =
        List.of(new BulkRecords(2_000, 4_000), new BulkRecords(20, 300_000));
    records.forEach(bulk -> bulk.writeAll(client));
    Cli.assertSucceeds("assign-slots", "--config", cluster.getConfig().getFile());
    BackgroundLoad load = clusters.startLoad(cluster);

    for (int round = 0; round < Integer.getInteger("rejoindb.move.rounds", 3); round++) {
      GroupId source = GROUPS.get(round % 2);
      GroupId target = GROUPS.get(1 - round % 2);
      List<MemberName> victims =
          List.of(List.of(target), List.of(source), GROUPS).get(round % 3).stream()
              .map(cluster::waitForLeader)
              .toList();
      Conditions.waitUntil("the start of the move", () -> tryStartMove(source, target));
      Thread.sleep(round * 37L % 300);
      cluster.kill(victims);
      cluster.start(victims);

      Conditions.waitUntil(
          "the end of the move",
          () -> hasOnlySlots(source, SlotSet.EMPTY) && hasOnlySlots(target, SlotSet.ALL));
      cluster.waitUntilHealthy();
    }

    load.verify();
    records.forEach(bulk -> bulk.assertIntact(client));
    Cli.assertSucceeds("verify", "--config", cluster.getConfig().getFile());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetRefusesAMoveIfAFollowerLacksSpace(boolean isFollowerSlow) throws Exception {
    GroupId source = GROUPS.getFirst();
    GroupId target = GROUPS.getLast();
    Cli.assertSucceeds("assign-slots", "--config", cluster.getConfig().getFile());
    MemberName leader = cluster.waitForLeader(target);
    MemberName follower =
        cluster.getLayout().getMembers(target).stream()
            .filter(member -> !member.equals(leader))
            .findFirst()
            .orElseThrow();
    SmallFileSystem fileSystem =
        clusters.closeLater(new SmallFileSystem(clusters.createDirectory(), 200));
    cluster.kill(List.of(follower));
    cluster.getVolumes().attachVolume(follower, fileSystem.createVolume(follower));
    cluster.start(follower);
    cluster.waitUntilHealthy();
    Observation sourceLeader = findLeader(source).orElseThrow();
    if (isFollowerSlow) {
      ServerProcess process = cluster.getProcess(follower);
      process.pause();
      CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(process::resume);
    }

    RequestResult result =
        cluster
            .getAdmin()
            .send(sourceLeader, source, new AdminAction.MoveSlots(SlotSet.ofRange(0, 9), target));

    assertThat(result.accepted()).isFalse();
    assertThat(result.detail()).startsWith(follower + " has ").contains("MiB of free space");
  }

  private boolean tryStartMove(GroupId source, GroupId target) {
    return findLeader(source)
        .filter(leader ->
            cluster
                .getAdmin()
                .send(
                    leader,
                    source,
                    new AdminAction.MoveSlots(
                        leader.status().slots().ownership().getOwnedSlots(), target))
                .accepted())
        .isPresent();
  }

  private boolean hasOnlySlots(GroupId group, SlotSet slots) {
    return findLeader(group)
        .map(leader -> leader.status().slots().ownership())
        .filter(ownership -> ownership.moves().isEmpty() && ownership.getOwnedSlots().equals(slots))
        .isPresent();
  }

  private Optional<Observation> findLeader(GroupId group) {
    return cluster
        .getAdmin()
        .observeGroup(group)
        .findLeader()
        .map(GroupView.Responder::observation);
  }
}
