package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OwnershipGossipTest {
  private static final GroupId FIRST = new GroupId(0);
  private static final GroupId ADDED = new GroupId(2);
  private static final SlotSet SLOTS = SlotSet.ofRange(10, 19);
  private static final SlotOwnership NO_SLOTS = SlotOwnership.createInitial(List.of());

  @Test
  void spreadsAnAddedGroupAndItsSlotsToProcessesWithAnOldLayout() {
    try (GossipCluster cluster = new GossipCluster(2)) {
      cluster.startAll();
      var source = cluster.getMember("orders-0-0");
      source.startLeading(1, 1);
      var added = cluster.listen(new MemberName("orders-2-1"), cluster.layout.withAddedGroups(1));
      added.gossip.start();
      added.startLeading(1, 1);

      added.gossip.onOwnershipChanged(NO_SLOTS.assignSlots(SLOTS, SlotEpoch.fromLong(1), null));
      waitForOwner(cluster, ADDED);
      assertThat(source.topology.getMembers(ADDED).getFirst().name()).isEqualTo(added.name);
      assertThat(source.topology.getSlotMap().getRanges(FIRST))
          .containsExactly(new SlotRange(0, 9), new SlotRange(20, 8191));

      source.gossip.onOwnershipChanged(NO_SLOTS.assignSlots(SLOTS, SlotEpoch.fromLong(2), null));
      waitForOwner(cluster, FIRST);

      // As after a forced recovery that lost the second move.
      source.gossip.onOwnershipChanged(NO_SLOTS);
      waitForOwner(cluster, ADDED);
    }
  }

  @Test
  void spreadsTheExistenceOfAnAddedGroupThatIsDown() {
    try (GossipCluster cluster = new GossipCluster(2)) {
      cluster.startAll();
      cluster
          .listen(new MemberName("orders-2-1"), cluster.layout.withAddedGroups(2))
          .gossip
          .start();

      await()
          .until(() ->
              cluster.getMembers().stream()
                  .anyMatch(member ->
                      member.topology.getOwnGroup().equals(FIRST)
                          && member.topology.getGroupIdLimit() == 4));
    }
  }

  @Test
  void listsARemovedGroupOnlyWhileItOwnsSlots() {
    ClusterLayout layout =
        new ClusterLayout("orders", 2, 5, 0).withAddedGroups(1).withoutGroup(ADDED);
    MemberName name = layout.getMemberName(FIRST, 0);
    var topology =
        new Topology(layout, name, GossipCluster.getAddress(name), _ -> Optional.empty());
    assertThat(topology.getGroups(topology.getSlotMap())).doesNotContain(ADDED);

    topology.setOwnership(NO_SLOTS.assignSlots(SLOTS, SlotEpoch.fromLong(1), ADDED));

    assertThat(topology.getGroups(topology.getSlotMap())).contains(ADDED);
  }

  @Test
  void encodesViewsWithoutClaimsInTheReleasedVersion() {
    var member = new MemberAddress(new MemberName("orders-0-0"), new Address("host", 7000));
    var view = new GroupView(FIRST, 1, 1, new Term(1), member, List.of(member));

    assertThat(GossipCodec.encode(new GossipMessage.Views(List.of(view)))).startsWith(2);
  }

  private static void waitForOwner(GossipCluster cluster, GroupId expectedOwner) {
    await()
        .until(() ->
            cluster.getMembers().stream()
                .allMatch(
                    member -> member.topology.getSlotMap().getOwner(19).equals(expectedOwner)));
  }
}
