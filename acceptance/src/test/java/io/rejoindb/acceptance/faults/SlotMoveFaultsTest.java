package io.rejoindb.acceptance.faults;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Slots move back and forth under a recorded load, while the leaders of both groups are killed. */
class SlotMoveFaultsTest {
  private static final List<GroupId> GROUPS = List.of(new GroupId(0), new GroupId(1));

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;

  @Test
  void movesSurviveTheLossOfEitherLeader() throws Exception {
    cluster = clusters.start(2, 0);
    RejoinClient client = clusters.connect(cluster);
    List<BulkRecords> records =
        List.of(new BulkRecords(2_000, 4_000), new BulkRecords(20, 300_000));
    records.forEach(bulk -> bulk.writeAll(client));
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
