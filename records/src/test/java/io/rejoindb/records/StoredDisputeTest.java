package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.ServingOptions;
import io.rejoindb.records.moves.MoveRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery undoes a move of unverified slots, and must not serve their old rows. */
class StoredDisputeTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");
  private static final Duration CHECK_INTERVALS = Duration.ofSeconds(4);
  private static final String DISPUTE_ERROR = "NOTAPPLIED another group also owns";

  private final SteppedCluster cluster =
      new SteppedCluster(3, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group third = cluster.groups.get(0);
  private final Group recovered = cluster.groups.get(1);
  private final Group owner = cluster.groups.get(2);
  private final int entryCountBeforeMove;

  StoredDisputeTest() {
    int emptyEntryCount = owner.replica.log.size();
    third.moveSlots(SLOTS, owner);
    cluster.isolateGroups(owner);
    assertThat(recovered.claimSlots(SLOTS, owner.id).accepted()).isTrue();
    owner.forceRecover(emptyEntryCount);
    cluster.isolateGroups();
    owner.call("DBSIZE");
    recovered.call("SET {t} old");
    entryCountBeforeMove = recovered.replica.log.size();
    recovered.moveSlots(SLOTS, owner);
    owner.call("SET {t} new");
  }

  @ParameterizedTest(name = "the owner is down: {0}")
  @ValueSource(booleans = {false, true})
  void newLeaderHoldsTheSlots(boolean isOwnerDown) {
    undoMove();
    if (isOwnerDown) {
      cluster.isolateGroups(owner);
    }
    assertEachLeaderHoldsSlots();

    cluster.isolateGroups();
    assertResolutionLeavesSlotsTo(owner);
  }

  @ParameterizedTest
  @ValueSource(classes = {MoveRequest.Copy.class, MoveRequest.Acquire.class})
  void holdsSlotsThatTwoOtherGroupsAreMoving(Class<?> heldRequestType) {
    startSecondMove(heldRequestType);
    undoMove();
    assertEachLeaderHoldsSlots();
    recovered.forceRecover(recovered.replica.log.size());
    assertEachLeaderHoldsSlots();

    cluster.isolateGroups();
    cluster.finishMoves();
    assertEachLeaderHoldsSlots();
    assertResolutionLeavesSlotsTo(third);
  }

  @Test
  void holdsSlotsThatHaveMovedOnToASilentGroup() {
    undoMove();
    owner.moveSlots(SLOTS, third);
    cluster.isolateGroups(third);

    assertEachLeaderHoldsSlots();
  }

  @Test
  void resolutionBetweenReleaseAndAcquisitionGivesTheSlotsUp() {
    startSecondMove(MoveRequest.Acquire.class);
    undoMove();

    resolveDisputes(recovered);
    assertThat(recovered.call("GET {t}")).endsWith("MOVED 0");
    cluster.isolateGroups();
    assertThat(third.call("GET {t}")).isEqualTo("new");
  }

  @Test
  void holdsSlotsWhoseNewerRowsHaveNoOwner() {
    int entryCount = third.replica.log.size();
    startSecondMove(MoveRequest.Acquire.class);
    undoMove();
    third.forceRecover(entryCount);
    cluster.isolateGroups();
    assertEachLeaderHoldsSlots();
    recovered.forceRecover(recovered.replica.log.size());

    assertClaimRecoversNewerRows(owner);
  }

  @Test
  void holdsSlotsWhoseTargetIsRecoveredWithACompleteImport() {
    startSecondMove(MoveRequest.Acquire.class);
    int readyEntryCount = third.replica.log.size();
    cluster.isolateGroups();
    cluster.finishMoves();
    cluster.isHeld =
        message ->
            message.request() instanceof MoveRequest.Survey(var sender)
                && sender.group().equals(third.id);
    third.forceRecover(readyEntryCount);
    undoMove();
    cluster.isolateGroups();

    assertClaimRecoversNewerRows(third);
  }

  @Test
  void holdsSlotsThatTheRecoveredOwnerYields() {
    owner.forceRecover(owner.replica.log.size());
    owner.call("DBSIZE");
    undoMove();
    owner.forceRecover(owner.replica.log.size());

    assertClaimRecoversNewerRows(owner);
  }

  @Test
  void resolutionOnTheOwnerEndsTheDisputeForLaterLeaders() {
    undoMove();
    resolveDisputes(owner);
    cluster.runFor(CHECK_INTERVALS);

    assertEachLeaderServesSlotsAlone();
  }

  @Test
  void resolutionWithoutTheLostOwnerEndsTheDisputeForLaterLeaders() {
    undoMove();
    cluster.isolateGroups(owner);
    resolveDisputes(recovered, owner.id);

    assertEachLeaderServesSlotsAlone();
  }

  @Test
  void restoreEndsTheDispute() {
    undoMove();
    recovered.restoreBackup(recovered.replica.log.size());

    assertEachLeaderServesSlotsAlone();
  }

  private void startSecondMove(Class<?> heldRequestType) {
    cluster.isHeld = message -> heldRequestType.isInstance(message.request());
    owner.startMove(SLOTS, third);
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(cluster.isHeld));
  }

  private void undoMove() {
    recovered.forceRecover(entryCountBeforeMove);
    assertThat(recovered.call("GET {t}")).contains(DISPUTE_ERROR);
  }

  private void assertEachLeaderHoldsSlots() {
    cluster.runFor(CHECK_INTERVALS);
    assertThat(recovered.call("GET {t}")).contains(DISPUTE_ERROR);
    recovered.replica.restartSession();
    assertThat(recovered.call("SET {t} stale")).contains(DISPUTE_ERROR);
    recovered.rollBack(recovered.replica.log.size());
    assertThat(recovered.call("GET {t}")).contains(DISPUTE_ERROR);
  }

  private void assertEachLeaderServesSlotsAlone() {
    cluster.isolateGroups(owner, third);
    assertThat(recovered.call("GET {t}")).isEqualTo("old");
    recovered.rollBack(recovered.replica.log.size());
    assertThat(recovered.call("GET {t}")).isEqualTo("old");
  }

  private void assertResolutionLeavesSlotsTo(Group expectedOwner) {
    resolveDisputes(recovered);
    assertThat(recovered.call("GET {t}")).endsWith("MOVED " + expectedOwner.id);
    assertThat(recovered.call("DBSIZE")).isEqualTo("0");
    cluster.finishMoves();
    expectedOwner.moveSlots(SLOTS, recovered);
    assertThat(recovered.call("GET {t}")).isEqualTo("new");
  }

  private void assertClaimRecoversNewerRows(Group claimant) {
    assertEachLeaderHoldsSlots();
    resolveDisputes(recovered);
    assertThat(recovered.claimSlots(SLOTS).accepted()).isFalse();
    assertThat(claimant.claimSlots(SLOTS).detail()).endsWith("with 1 keys");
    assertThat(claimant.call("GET {t}")).isEqualTo("new");
  }

  private void resolveDisputes(Group group, GroupId... lostGroups) {
    RequestResult result =
        cluster.awaitResult(callback -> group.mover.resolveDisputes(List.of(lostGroups), callback));
    assertThat(result.accepted()).as(result.detail()).isTrue();
  }
}
