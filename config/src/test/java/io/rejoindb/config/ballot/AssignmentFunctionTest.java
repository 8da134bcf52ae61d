package io.rejoindb.config.ballot;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare copies, most of which only builds before format 6 leave, and the size of a site. */
class AssignmentFunctionTest {
  private static final GroupId FIRST = new GroupId(0);
  private static final GroupId SECOND = new GroupId(1);
  private static final SlotSet SLOTS = SlotSet.ofRange(5, 9);
  private static final HistoryId HISTORY = new HistoryId(new UUID(1, 1));
  private static final SlotEpoch MOVE_EPOCH = SlotEpoch.fromLong(1);
  private static final SlotEpoch CLAIM_EPOCH = SlotEpoch.fromLong((1L << 44) + (1L << 32));
  private static final SlotOwnership ALL_SLOTS = SlotOwnership.createInitial(SlotSet.ALL.ranges());

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void retainedRowsConflictWithAClaimThatStartedWithoutThem(int freezeNumber) {
    Map<GroupId, GroupReport> reports =
        createReports(createRelease(freezeNumber), createOwner(CLAIM_EPOCH));

    assertThat(AssignmentFunction.computePlan(reports, Set.of()).conflicts())
        .isEqualTo(Map.of(FIRST, SLOTS));
    assertThat(AssignmentFunction.computePlan(reports, Set.of(FIRST)).conflicts()).isEmpty();
    assertThat(AssignmentFunction.computePlan(reports, Set.of(FIRST)).getSlots(SECOND))
        .isEqualTo(SLOTS);
    assertThat(AssignmentFunction.computePlan(reports, Set.of(SECOND)).getSlots(FIRST))
        .isEqualTo(SlotSet.ALL);
  }

  @Test
  void releasedRowsThatTheirTargetHasAcquiredAreNoConflict() {
    AssignmentPlan plan =
        AssignmentFunction.computePlan(
            createReports(createRelease(1), createOwner(MOVE_EPOCH)), Set.of());

    assertThat(plan.conflicts()).isEmpty();
    assertThat(plan.getSlots(SECOND)).isEqualTo(SLOTS);
  }

  @Test
  void rowsThatAForcedRecoveryHasSavedAreKeptAlthoughNoLogHasTheirRelease() {
    AssignmentPlan plan =
        AssignmentFunction.computePlan(
            createReports(
                ALL_SLOTS.withNeedsConfirmation(true),
                createOwner(MOVE_EPOCH).withNeedsConfirmation(true)),
            Set.of());

    assertThat(plan.getSlots(SECOND)).isEqualTo(SLOTS);
    assertThat(plan.emptySlots()).isEqualTo(SlotSet.EMPTY);
  }

  @Test
  void onlyADisputedCopyOfAnUnconfirmedGroupIsAConflict() {
    Map<GroupId, GroupReport> reports =
        new HashMap<>(
            createReports(ALL_SLOTS.withNeedsConfirmation(true), createOwner(CLAIM_EPOCH)));
    assertThat(AssignmentFunction.computePlan(reports, Set.of()).conflicts()).isEmpty();

    reports.put(
        FIRST,
        new GroupReport(HISTORY, ALL_SLOTS.withNeedsConfirmation(true), 0, SlotSet.ofRange(0, 6)));

    assertThat(AssignmentFunction.computePlan(reports, Set.of()).conflicts())
        .isEqualTo(Map.of(FIRST, SlotSet.ofRange(5, 6)));
  }

  @Test
  void ballotOfTwoThousandGroupsTakesFourRequestsEachAndFollowsEarlierEpochs() {
    ClusterLayout layout = new ClusterLayout("orders", 2_000, 5, 0);
    BallotCoordinator coordinator =
        new BallotCoordinator(BallotGoal.ofGroups(GroupList.ofLayout(layout)), new UUID(2, 2));
    Map<GroupId, BallotState> states = new HashMap<>();
    int requestCount = 0;
    while (coordinator.findOutcome() == null) {
      for (var entry : coordinator.getRequests().entrySet()) {
        BallotState state = states.getOrDefault(entry.getKey(), BallotState.NONE);
        states.put(
            entry.getKey(),
            switch (entry.getValue()) {
              case BallotRequest.Describe _ -> state;
              case BallotRequest.Lock lock ->
                  state.withLock(lock.ballot(), lock.groups(), lock.versionFloor());
              case BallotRequest.Assign assign -> state.withAssignment(assign.groups());
            });
        SlotOwnership own =
            SlotOwnership.createInitial(List.of())
                .assignSlots(
                    new SlotSet(layout.getInitialSlots(entry.getKey())), CLAIM_EPOCH, null);
        coordinator.handleReport(
            entry.getKey(),
            entry.getValue(),
            createReport(own.withBallotState(states.get(entry.getKey()))));
        requestCount++;
      }
    }

    assertThat(coordinator.findOutcome()).isInstanceOf(BallotCoordinator.Outcome.Assigned.class);
    assertThat(requestCount).isEqualTo(8_000);
    assertThat(new SlotEpoch(states.get(FIRST).assignedNumber(), 0)).isGreaterThan(CLAIM_EPOCH);
  }

  /** A {@code freezeNumber} of 0 makes it a yield. */
  private static SlotOwnership createRelease(int freezeNumber) {
    return ALL_SLOTS
        .assignSlots(SLOTS, MOVE_EPOCH, SECOND)
        .withMove(
            new SlotMove(
                new UUID(3, 3),
                SLOTS,
                SECOND,
                HISTORY,
                MOVE_EPOCH,
                SlotMove.Step.RELEASED,
                freezeNumber));
  }

  private static SlotOwnership createOwner(SlotEpoch epoch) {
    return SlotOwnership.createInitial(List.of()).assignSlots(SLOTS, epoch, null);
  }

  private static Map<GroupId, GroupReport> createReports(
      SlotOwnership first, SlotOwnership second) {
    return Map.of(FIRST, createReport(first), SECOND, createReport(second));
  }

  private static GroupReport createReport(SlotOwnership ownership) {
    return new GroupReport(HISTORY, ownership, 0, SlotSet.EMPTY);
  }
}
