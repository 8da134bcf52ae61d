package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a replica gives its slot map to a client. The seed is a follower of group 0. */
class SlotMapConfirmerTest {
  private static final int GROUP_SIZE = 3;
  private static final int EMPTY_GROUP = 2;

  private final ClusterLayout layout = new ClusterLayout("orders", 3, GROUP_SIZE, 0);
  private final ManualNetwork network = new ManualNetwork(layout);
  private final List<ManualNetwork.Replica> replicas = network.startAllReplicas();
  private final ManualNetwork.Replica seed = replicas.get(1);
  private final SlotSet movedSlots = createInitialOwnership(EMPTY_GROUP).getOwnedSlots();
  private long epoch;

  @Test
  void ownLeaderConfirmsWithoutDelayAndWithoutOtherGroups() {
    electLeaders(0);

    assertThat(requestMap(Duration.ZERO)).isCompletedWithValue(true);
  }

  @Test
  void reusedAddressIsListedOnlyForTheLeaderThatAnswersThere() {
    electLeaders(0, 1);
    MemberAddress leader = getLeader(1).topology.getSelf();
    GroupId stoppedGroup = new GroupId(2);
    var stoppedLeader = new MemberAddress(layout.getMemberName(stoppedGroup, 0), leader.address());
    seed.topology.mergeView(
        new GroupView(stoppedGroup, 1, 1, new Term(1), stoppedLeader, List.of(stoppedLeader)));

    assertThat(requestMap(Duration.ZERO)).isCompletedWithValue(true);

    AddressConflicts conflicts = seed.topology.getAddressConflicts();
    assertThat(conflicts.filterMembers(seed.topology.getMembers(new GroupId(1))))
        .startsWith(leader);
    assertThat(conflicts.filterMembers(seed.topology.getMembers(stoppedGroup)))
        .singleElement()
        .matches(member -> !member.address().equals(leader.address()));
  }

  @Test
  void leaderConfirmsItsOwnMap() {
    electLeaders(0);
    CompletableFuture<Boolean> result = new CompletableFuture<>();

    getLeader(0).agent.confirmSlotMap(Set.of(), result::complete);
    network.advanceTime(Duration.ZERO);

    assertThat(result).isCompletedWithValue(true);
  }

  @Test
  void fetchesAViewThatGossipHasNotDelivered() {
    electLeaders(0, 1);
    GroupId group = new GroupId(1);
    GroupView known = seed.topology.findView(group);
    LostLeaders lostLeaders = new LostLeaders(true, List.of());
    getLeader(1)
        .topology
        .mergeView(
            new GroupView(
                group,
                known.version() + 1,
                1,
                known.term(),
                known.leader(),
                known.members(),
                known.claims(),
                lostLeaders));
    CompletableFuture<LostLeaders> result = new CompletableFuture<>();

    seed.agent.confirmSlotMap(
        Set.of(group), _ -> result.complete(seed.topology.getLostLeaders(group)));
    network.advanceTime(Duration.ZERO);

    assertThat(result).isCompletedWithValue(lostLeaders);
  }

  @Test
  void requestForTheViewOfASilentLeaderFailsAndDelaysNoOther() {
    electLeaders(0, 1);
    getLeader(1).partitionId = 1;
    CompletableFuture<Boolean> result = new CompletableFuture<>();

    seed.agent.confirmSlotMap(Set.of(new GroupId(1)), result::complete);

    assertThat(requestMap(Duration.ZERO)).isCompletedWithValue(true);
    network.advanceTime(Duration.ofSeconds(1));
    assertThat(result).isCompletedWithValue(false);
  }

  @Test
  void anotherLeaderConfirmsWhileTheOwnGroupHasNone() {
    electLeaders(1);

    assertThat(requestMap(Duration.ofMillis(50))).isCompletedWithValue(true);
  }

  @Test
  void requestOfAColdStartWaitsForTheFirstLeader() {
    CompletableFuture<Boolean> result = requestMap(Duration.ofMillis(500));
    assertThat(result).isNotDone();

    electLeaders(1);

    assertThat(result).isCompletedWithValue(true);
  }

  @Test
  void withholdsTheMapFromTheStartOfAnIsolation() {
    electLeaders(0, 1, 2);
    assertThat(isMapConfirmed()).isTrue();

    seed.partitionId = 1;
    assertThat(isMapConfirmed()).isFalse();

    seed.partitionId = 0;
    assertThat(isMapConfirmed()).isTrue();
  }

  @Test
  void withholdsTheMapWhileIsolatedTogetherWithANeighbor() {
    electLeaders(0, 1, 2);
    seed.partitionId = 1;
    replicas.getLast().partitionId = 1;
    network.advanceTime(Duration.ofSeconds(60));

    assertThat(isMapConfirmed()).isFalse();
  }

  /** The views that were sent meanwhile are lost, so only the answers can correct the map. */
  @Test
  void mapAfterAShortPauseHasTheFirstMoveIntoAGroup() {
    emptyLastGroup();
    seed.partitionId = 1;
    moveSlots(1, EMPTY_GROUP);
    seed.partitionId = 0;
    assertThat(isEmptyGroupInMap()).isFalse();

    assertThat(requestMap(Duration.ZERO)).isCompletedWithValue(true);
    assertThat(isEmptyGroupInMap()).isTrue();
  }

  @Test
  void groupBehindAPartitionWithholdsAMapThatOmitsAnUnreachableGroup() {
    emptyLastGroup();
    replicas.subList(0, GROUP_SIZE).forEach(replica -> replica.partitionId = 1);
    moveSlots(1, EMPTY_GROUP);

    assertThat(isMapConfirmed()).isFalse();
  }

  @Test
  void coldStartWithholdsTheMapUntilAListedGroupIsAccountedFor() {
    SlotOwnership ownership = createInitialOwnership(0);
    electLeaders(0);
    getLeader(0).ownership =
        ownership.withBallotState(BallotState.NONE.withAssignment(new GroupList(4, List.of())));
    assertThat(isMapConfirmed()).isFalse();

    electLeaders(1, 2);
    replicas.forEach(replica -> {
      if (replica.ownership != null) {
        replica.ownership = replica.ownership.withBallotState(getLeader(0).ownership.ballotState());
      }
    });
    assertThat(isMapConfirmed()).isTrue();
  }

  @Test
  void confirmsWhileAnyOneGroupIsDown() {
    emptyLastGroup();

    for (int group = 0; group < layout.groupCount(); group++) {
      SlotOwnership ownership = getLeader(group).ownership;
      getLeader(group).ownership = null;
      assertThat(isMapConfirmed()).as("without group %d", group).isTrue();
      getLeader(group).ownership = ownership;
    }
  }

  @Test
  void groupOfAForcedRecoveryConfirmsNothing() {
    electLeaders(0);
    getLeader(0).ownership = createInitialOwnership(0).withNeedsConfirmation(true);

    assertThat(isMapConfirmed()).isFalse();
  }

  /**
   * Group 2 was added, has taken the slots of the removed group 1, and waits after a cold start.
   */
  @Test
  void confirmsWhileTheSuccessorOfARemovedGroupHasNoLeader() {
    GroupId removed = new GroupId(1);
    ClusterLayout changed =
        new ClusterLayout("orders", 2, GROUP_SIZE, 0).withAddedGroups(1).withoutGroup(removed);
    ManualNetwork restarted = new ManualNetwork(changed);
    List<ManualNetwork.Replica> members = restarted.startAllReplicas();
    BallotState ballot = BallotState.NONE.withAssignment(GroupList.ofLayout(changed));
    SlotOwnership acquired =
        SlotOwnership.createInitial(List.of())
            .assignSlots(new SlotSet(changed.getInitialSlots(removed)), SlotEpoch.fromLong(1), null)
            .withBallotState(ballot);
    members
        .subList(GROUP_SIZE, members.size())
        .forEach(member -> member.agent.onOwnershipChanged(acquired));
    ManualNetwork.Replica leader = members.getFirst();
    MemberAddress self = leader.topology.getSelf();
    leader.ownership =
        SlotOwnership.createInitial(changed.getInitialSlots(new GroupId(0)))
            .withBallotState(ballot);
    leader.agent.onOwnershipChanged(leader.ownership);
    leader.agent.onLeaderChanged(new LeaderHint(self.name(), self.address(), new Term(1)));
    restarted.advanceTime(Duration.ofMinutes(1));

    CompletableFuture<Boolean> result = new CompletableFuture<>();
    leader.agent.confirmSlotMap(Set.of(), result::complete);
    restarted.advanceTime(Duration.ofSeconds(1));

    assertThat(result.resultNow()).isTrue();
    assertThat(leader.topology.getSlotMap().getRanges(new GroupId(2)))
        .isEqualTo(changed.getInitialSlots(removed));
  }

  private void emptyLastGroup() {
    electLeaders(0, 1, 2);
    moveSlots(EMPTY_GROUP, 1);
    assertThat(isEmptyGroupInMap()).isFalse();
  }

  private void moveSlots(int source, int target) {
    SlotEpoch moveEpoch = SlotEpoch.fromLong(++epoch);
    for (int group : List.of(source, target)) {
      ManualNetwork.Replica leader = getLeader(group);
      leader.ownership =
          leader.ownership.assignSlots(
              movedSlots, moveEpoch, group == source ? new GroupId(target) : null);
      leader.agent.onOwnershipChanged(leader.ownership);
    }
    network.advanceTime(Duration.ofMillis(300));
  }

  private void electLeaders(int... groups) {
    for (int group : groups) {
      ManualNetwork.Replica leader = getLeader(group);
      MemberAddress self = leader.topology.getSelf();
      List<Seat> seats =
          layout.getMembers(new GroupId(group)).stream()
              .map(name -> Seat.createAbsent(name, MemberKind.DATA))
              .toList();
      leader.ownership = createInitialOwnership(group);
      leader.status = new OwnStatus(null, new Term(1), seats);
      IntStream.range(0, GROUP_SIZE)
          .mapToObj(index -> replicas.get(group * GROUP_SIZE + index).agent)
          .forEach(agent ->
              agent.onLeaderChanged(new LeaderHint(self.name(), self.address(), new Term(1))));
    }
    network.advanceTime(Duration.ofMillis(300));
  }

  private SlotOwnership createInitialOwnership(int group) {
    return SlotOwnership.createInitial(layout.getInitialSlots(new GroupId(group)));
  }

  private ManualNetwork.Replica getLeader(int group) {
    return replicas.get(group * GROUP_SIZE);
  }

  private boolean isEmptyGroupInMap() {
    return seed.topology.getSlotMap().getOwners().contains(new GroupId(EMPTY_GROUP));
  }

  private boolean isMapConfirmed() {
    return requestMap(Duration.ofSeconds(1)).resultNow();
  }

  private CompletableFuture<Boolean> requestMap(Duration waitTime) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    seed.agent.confirmSlotMap(Set.of(), result::complete);
    network.advanceTime(waitTime);
    return result;
  }
}
