package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.ServingOptions;
import io.rejoindb.records.execution.WriterHandle;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What remains of a group's rows, moves and versions after it was named as lost. */
class ReturnedGroupTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");
  private static final Duration SURVEY_INTERVALS = Duration.ofSeconds(12);

  private final SteppedCluster cluster =
      new SteppedCluster(3, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group first = cluster.groups.get(0);
  private final Group lost = cluster.groups.get(1);
  private final Group third = cluster.groups.get(2);
  private final int emptyEntryCount = lost.replica.log.size();
  private final int initialEntryCount;

  ReturnedGroupTest() {
    first.replica.start("SET {t} old");
    initialEntryCount = first.replica.log.size();
    first.moveSlots(SLOTS, lost);
    lost.call("SET {t} new");
  }

  @Test
  void keepsReleasedRowsAfterTheOlderOnesHaveMovedOn() {
    releaseSlots(first);
    confirmOlderRows();
    first.startMove(SLOTS, third);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(third.call("GET {t}")).isEqualTo("old");

    restartLostGroup();
    assertThat(lost.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  @Test
  void keepsItsNewerRowsThroughAForcedRecovery() {
    confirmOlderRows();
    lost.forceRecover(lost.replica.log.size());

    restartLostGroup();
    assertThat(lost.call("GET {t}")).endsWith("MOVED 0");
    assertThat(lost.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  @Test
  void administratorDeletesTheRetainedRows() {
    releaseSlots(first);
    confirmOlderRows();
    restartLostGroup();

    assertThat(resolveDisputes(lost).detail()).contains("deletes its rows of slots " + SLOTS);
    cluster.finishMoves();
    assertThat(lost.replica.countRows(RowFamily.RECORD)).isZero();
    assertThat(first.call("GET {t}")).isEqualTo("old");
  }

  @Test
  void administratorServesTheRetainedRows() {
    releaseSlots(first);
    confirmOlderRows();
    restartLostGroup();

    cluster.isolateGroups(first);
    assertThat(lost.claimSlots(SLOTS, first.id).detail()).endsWith("with 1 keys");
    cluster.isolateGroups();
    assertThat(resolveDisputes(first).accepted()).isTrue();
    cluster.finishMoves();
    assertThat(lost.call("GET {t}")).isEqualTo("new");
    assertThat(first.call("GET {t}")).endsWith("MOVED 1");
  }

  @Test
  void resolutionKeepsReleasedRowsWithoutAnOwner() {
    releaseSlots(first);

    assertThat(resolveDisputes(lost).accepted()).isFalse();
    assertThat(lost.getOwnership().moves())
        .extracting(SlotMove::step)
        .containsExactly(SlotMove.Step.RELEASED);
  }

  @Test
  void abortsAnUndecidedMoveOfClaimedSlots() {
    cluster.isHeld =
        message -> message.request() instanceof MoveRequest.Import start && !start.isDryRun();
    assertThat(lost.startMove(SLOTS, third).accepted()).isTrue();
    cluster.runFor(Duration.ofMillis(10));
    cluster.messages.clear();
    cluster.isolateGroups(lost);
    assertThat(first.claimSlots(SLOTS, lost.id).accepted()).isTrue();
    first.publishHints();

    restartLostGroup();
    assertThat(third.getOwnership().assignments()).isEmpty();
    assertThat(lost.getOwnership().aborts())
        .extracting(SlotOwnership.Abort::reason)
        .singleElement()
        .asString()
        .contains("owns slots " + SLOTS);
  }

  @Test
  void versionsExceedThoseOfALostGroupThatHadBeenRecovered() {
    recoverLostGroupTwice();

    assertClaimRaisesVersions();
  }

  @Test
  void versionsExceedThoseOfALostGroupThatHadBeenRecoveredAndRestored() {
    recoverLostGroupTwice();
    cluster.groups.forEach(group -> group.restoreBackup(group.replica.log.size()));

    assertClaimRaisesVersions();
  }

  @Test
  void groupThatIsForcedFromAnEarlierClaimYieldsSlotsThatHaveMovedSince() {
    int entryCount = lost.replica.log.size();
    lost.moveSlots(SLOTS, third);
    third.forceRecover(emptyEntryCount);
    third.call("DBSIZE");
    assertThat(lost.claimSlots(SLOTS).accepted()).isTrue();

    moveSlotsInASiblingHistory(lost, entryCount);
    assertThat(lost.call("GET {t}")).endsWith("MOVED 2");
    assertThat(third.call("GET {t}")).isEqualTo("moved");
  }

  @Test
  void groupThatIsForcedFromAClaimWithoutALostGroupYieldsSlotsThatHaveMovedSince() {
    cluster.isolateGroups(lost);
    assertThat(first.claimSlots(SLOTS, lost.id).accepted()).isTrue();
    lost.replica.service.stopServing();
    cluster.isolateGroups();
    cluster.groups.forEach(group -> group.removedGroups.add(lost.id));

    moveSlotsInASiblingHistory(first, initialEntryCount);
    assertThat(first.call("GET {t}")).endsWith("MOVED 2");
  }

  @Test
  void recoveredClaimantHoldsSlotsThatALostGroupHadConfirmed() {
    recoverLostGroupTwice();
    lost.publishHints();
    cluster.isolateGroups(lost);
    assertThat(first.claimSlots(SLOTS, lost.id).accepted()).isTrue();
    cluster.isolateGroups();

    first.forceRecover(first.replica.log.size());
    assertThat(first.call("GET {t}")).contains("NOTAPPLIED another group also owns");
  }

  @ParameterizedTest(name = "recoveries of the claimant: {0}")
  @ValueSource(ints = {1, 2})
  void claimantOfAnEarlierReleaseHoldsSlotsThatALostGroupHadConfirmed(int recoveryCount) {
    recoverLostGroupTwice();
    assignSlotsAsEarlierRelease(
        SlotAssignment.computeAdoptionEpoch(lost.getOwnership().getHighestEpoch(SLOTS)));

    assertRecoveriesKeepBothCopies(recoveryCount);
  }

  @Test
  void groupThatAnEarlierReleaseConfirmedWithoutALostGroupHoldsItsSlots() {
    recoverLostGroupTwice();
    assignSlotsAsEarlierRelease(
        lost.getOwnership().getHighestEpoch(SLOTS) + SlotAssignment.CONFIRMATION_EPOCH_STEP);

    assertRecoveriesKeepBothCopies(1);
  }

  /** An earlier release starts no generation for {@code --lost-group}, and records no survey. */
  private void assignSlotsAsEarlierRelease(long epoch) {
    List<WriterHandle> writers = new ArrayList<>();
    first.replica.service.setWriterListener(writers::add);
    first.replica.restartSession();
    writers
        .getLast()
        .openQueue()
        .addTask(keyspace ->
            keyspace.setOwnership(keyspace.getOwnership().assignSlots(SLOTS, epoch, null), SLOTS));
    first.replica.runUntilIdle();
    cluster.isolateGroups(lost);
    first.rollBack(first.replica.log.size()); // Restores the listener of its mover.
    assertThat(first.call("SET {t} claimed")).isEqualTo("OK");
    cluster.isolateGroups();
  }

  private void assertRecoveriesKeepBothCopies(int recoveryCount) {
    lost.publishHints();
    for (int count = 0; count < recoveryCount; count++) {
      first.forceRecover(first.replica.log.size());
      assertThat(first.call("GET {t}")).contains("NOTAPPLIED another group also owns");
    }
    first.publishHints();
    cluster.runFor(SURVEY_INTERVALS);
    assertThat(lost.call("GET {t}")).contains("NOTAPPLIED another group also owns");
    assertThat(resolveDisputes(lost).accepted()).isTrue();
    cluster.runFor(SURVEY_INTERVALS);
    assertThat(first.call("GET {t}")).isEqualTo("claimed");
  }

  @Test
  void returnedClaimantHoldsSlotsThatWereConfirmedWithoutIt() {
    confirmSlotsWithoutTheirClaimant();

    assertThat(third.call("GET {t}")).contains("NOTAPPLIED another group also owns");
  }

  @ParameterizedTest(name = "the other owner is down: {0}")
  @ValueSource(booleans = {false, true})
  void newLeaderHoldsSlotsThatTheOtherOwnerHasReported(boolean isOtherOwnerDown) {
    confirmSlotsWithoutTheirClaimant();
    if (isOtherOwnerDown) {
      first.replica.service.stopServing();
    }

    third.rollBack(third.replica.log.size());

    assertThat(third.call("SET {t} stale")).contains("NOTAPPLIED another group also owns");
  }

  @Test
  void newLeaderServesSlotsWhoseDisputeEndedWithoutALeader() {
    confirmSlotsWithoutTheirClaimant();
    int disputedEntryCount = third.replica.log.size();
    cluster.<RequestResult>awaitResult(
        callback -> first.mover.resolveDisputes(List.of(lost.id), callback));
    first.publishHints();

    third.rollBack(disputedEntryCount);
    assertThat(third.call("SET {t} later")).isEqualTo("OK");

    first.replica.service.stopServing();
    third.replica.restartSession();
    assertThat(third.call("GET {t}")).isEqualTo("later");
  }

  @Test
  void firstLeaderOfAReturnedClaimantAsksTheOtherOwnerBeforeItServes() {
    createUnreportedDispute();
    first.publishHints();

    third.replica.restartSession();

    assertThat(third.call("SET {t} stale")).contains("NOTAPPLIED another group also owns");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/new-leader-forgets-reported-dispute.md",
      withExceptions = AssertionError.class)
  void returnedClaimantHoldsSlotsWhoseOtherOwnerHasNeverAnswered() {
    createUnreportedDispute();
    first.publishHints();
    first.replica.service.stopServing();

    assertThat(third.call("GET {t}")).contains("NOTAPPLIED another group also owns");
  }

  @Test
  void resolutionEndsADisputeThatTheLostGroupHadReported() {
    confirmSlotsWithoutTheirClaimant();
    cluster.isolateGroups(lost, third);

    RequestResult result =
        cluster.awaitResult(
            callback -> first.mover.resolveDisputes(List.of(lost.id, third.id), callback));
    assertThat(result.accepted()).isTrue();
    assertThat(first.call("GET {t}")).isEqualTo("confirmed");
    first.replica.restartSession();
    assertThat(first.call("GET {t}")).isEqualTo("confirmed");
  }

  @ParameterizedTest(name = "the claimant is recovered too: {0}")
  @ValueSource(booleans = {false, true})
  void recoveryHoldsSlotsThatAnEarlierClaimHasInTheSameGeneration(boolean isClaimantRecovered) {
    confirmSlotsWithoutTheirClaimant();
    lost.forceRecover(emptyEntryCount);
    cluster.isolateGroups();
    first.forceRecover(first.replica.log.size());
    if (isClaimantRecovered) {
      third.forceRecover(third.replica.log.size());
    }

    assertDisputeEndsWithValue(third, "confirmed");
  }

  @Test
  void twoRecoveredClaimantsHoldTheirSlotsWithoutHints() {
    cluster.isolateGroups(lost, third);
    first.claimSlots(SLOTS, lost.id, third.id);
    cluster.isolateGroups(lost, first);
    third.claimSlots(SLOTS, lost.id, first.id);
    lost.forceRecover(emptyEntryCount);
    cluster.isolateGroups();
    first.forceRecover(first.replica.log.size());
    third.forceRecover(third.replica.log.size());

    for (Group claimant : List.of(first, third)) {
      assertThat(claimant.call("GET {t}")).contains("NOTAPPLIED another group also owns");
    }
  }

  @Test
  void groupThatAnEarlierReleaseConfirmedHoldsSlotsWhoseOtherOwnerHasAHigherEpoch() {
    recoverLostGroupTwice();
    assignSlotsAsEarlierRelease(SlotAssignment.CONFIRMATION_EPOCH_STEP);
    lost.publishHints();
    first.forceRecover(first.replica.log.size());

    assertDisputeEndsWithValue(lost, "claimed");
  }

  @Test
  void recipientOfUnverifiedAndVerifiedSlotsKeepsItsRows() {
    SlotSet verifiedSlots = SteppedCluster.getSlotOfTag("s");
    first.moveSlots(verifiedSlots, third);
    third.forceRecover(third.replica.log.size());
    third.call("DBSIZE");
    recoverLostGroupTwice();
    assignSlotsAsEarlierRelease(SlotAssignment.CONFIRMATION_EPOCH_STEP);
    third.moveSlots(verifiedSlots, first);
    first.moveSlots(SLOTS.union(verifiedSlots), third);
    lost.forceRecover(lost.replica.log.size());
    lost.call("DBSIZE");
    cluster.runFor(SURVEY_INTERVALS);

    assertThat(third.getOwnership().getUnverifiedSlots().containsAll(SLOTS)).isTrue();
    assertThat(lost.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
    assertThat(third.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  @Test
  void returnedGroupRetainsRowsThatAnEarlierReleaseHasReplaced() {
    assignSlotsAsEarlierRelease(SlotAssignment.CONFIRMATION_EPOCH_STEP);
    lost.forceRecover(lost.replica.log.size());
    cluster.runFor(SURVEY_INTERVALS);
    first.forceRecover(first.replica.log.size());
    cluster.runFor(SURVEY_INTERVALS);

    assertThat(first.call("GET {t}")).isEqualTo("claimed");
    assertThat(lost.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  @Test
  void targetThatLostItsAcquisitionRetainsTheRowsOfAClaimant() {
    cluster.isolateGroups(lost);
    first.claimSlots(SLOTS, lost.id);
    first.call("SET {t} claimed");
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Acquire;
    first.startMove(SLOTS, third);
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(cluster.isHeld));
    int readyEntryCount = third.replica.log.size();
    cluster.isolateGroups();
    cluster.finishMoves();

    third.forceRecover(readyEntryCount);
    cluster.runFor(SURVEY_INTERVALS);
    cluster.isolateGroups(lost);
    assertThat(third.claimSlots(SLOTS, lost.id).detail()).endsWith("with 1 keys");
    assertThat(third.call("GET {t}")).isEqualTo("claimed");
  }

  @Test
  void sourceRetainsReleasedRowsThatItsTargetHasClaimedInTheSameGeneration() {
    cluster.isolateGroups(lost);
    first.claimSlots(SLOTS, lost.id);
    first.call("SET {t} claimed");
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Acquire;
    first.startMove(SLOTS, third);
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(cluster.isHeld));
    third.forceRecover(emptyEntryCount);
    cluster.runFor(Duration.ofMillis(100));
    lost.publishHints();
    cluster.isolateGroups(first, lost);
    cluster.isHeld = cluster.isHeld.or(message -> message.request() instanceof MoveRequest.Acquire);
    assertThat(third.claimSlots(SLOTS, first.id, lost.id).accepted()).isTrue();
    third.forceRecover(third.replica.log.size());
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Acquire;
    third.call("DBSIZE");

    cluster.isolateGroups();
    cluster.runFor(SURVEY_INTERVALS);
    assertThat(first.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  /** Neither {@code other} nor the first group may serve the slots before the resolution. */
  private void assertDisputeEndsWithValue(Group other, String expectedValue) {
    assertThat(first.call("GET {t}")).contains("NOTAPPLIED another group also owns");
    cluster.runFor(Duration.ofMillis(100));
    first.publishHints();
    other.publishHints();
    cluster.runFor(SURVEY_INTERVALS);
    assertThat(first.call("GET {t}")).contains("NOTAPPLIED another group also owns");
    assertThat(other.call("GET {t}")).contains("NOTAPPLIED another group also owns");
    assertThat(resolveDisputes(other).accepted()).isTrue();
    cluster.runFor(SURVEY_INTERVALS);
    assertThat(first.call("GET {t}")).isEqualTo(expectedValue);
  }

  /** No hint of the claim survives, so the claim and the confirmation start the same generation. */
  private void createUnreportedDispute() {
    cluster.isolateGroups(lost);
    assertThat(third.claimSlots(SLOTS, lost.id).accepted()).isTrue();
    cluster.isolateGroups(lost, third);
    first.forceRecover(initialEntryCount);
    assertThat(first.claimSlots(SlotSet.EMPTY, lost.id, third.id).accepted()).isTrue();
    first.call("SET {t} confirmed");
    cluster.isolateGroups(lost);
  }

  private void confirmSlotsWithoutTheirClaimant() {
    createUnreportedDispute();
    first.publishHints();
    third.publishHints();
    cluster.runFor(Duration.ofSeconds(3));
  }

  @Test
  void restoredGroupDoesNotWaitForAGroupThatItsBackupLacks() {
    first.forceRecover(first.replica.log.size());
    cluster.finishMoves();
    cluster.groups.remove(third);
    cluster.groups.forEach(group -> group.restoreBackup(group.replica.log.size()));

    first.forceRecover(first.replica.log.size());
    assertThat(first.call("INCR {s}")).isEqualTo("1");
  }

  @Test
  void onlyRestoredGroupCancelsItsMoveToAGroupThatItsBackupLacks() {
    lost.moveSlots(SLOTS, first);
    cluster.startMoveAndHold(SLOTS, request -> request instanceof MoveRequest.Copy);
    cluster.groups.retainAll(List.of(first));
    first.restoreBackup(first.replica.log.size());

    assertThat(first.call("GET {t}")).isEqualTo("new");
    assertThat(first.call("FLUSHALL")).isEqualTo("OK");
  }

  /** Recovers {@code source} from {@code entryCount} entries, and then from its present log. */
  private void moveSlotsInASiblingHistory(Group source, int entryCount) {
    SteppedReplica longerLog = source.replica;
    source.forceRecover(entryCount);
    source.call("GET {t}");
    source.moveSlots(SLOTS, third);
    third.call("SET {t} moved");
    third.publishHints();
    source.replica = longerLog;
    source.forceRecover(longerLog.log.size());
  }

  @Test
  void resolutionOnAClaimantInvalidatesItsFeedAndKeepsVersionsRising() {
    cluster.isolateGroups(lost);
    first.claimSlots(SLOTS, lost.id);
    cluster.isolateGroups();
    String cursor = cluster.readBatch(first, "NOW").cursor();
    first.call("SET {t} discarded");
    long discardedVersion = Long.parseLong(first.call("RJ.VERSION {t}"));

    RequestResult result =
        cluster.awaitResult(callback -> first.mover.resolveDisputes(List.of(), SLOTS, callback));
    assertThat(result.accepted()).isTrue();
    assertThat(TestConnection.format(cluster.callFeed(first, cursor))).contains("CURSORINVALID");
    lost.call("SET {t} later");
    assertThat(Long.parseLong(lost.call("RJ.VERSION {t}"))).isGreaterThan(discardedVersion);
  }

  @Test
  void versionsOfAReturnedGroupExceedThoseOfAClaimThatIsLostLater() {
    assertVersionsExceedALostClaim(true);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/version-falls-after-lost-claim.md",
      withExceptions = AssertionError.class)
  void versionsOfAReturnedGroupExceedThoseOfAClaimThatItNeverSaw() {
    assertVersionsExceedALostClaim(false);
  }

  @Test
  void versionsOfAReturnedGroupExceedThoseOfALostClaimThatItKnewOnlyFromAHint() {
    cluster.isolateGroups(lost);
    third.claimSlots(SLOTS, lost.id);
    cluster.messages.clear();
    cluster.isolateGroups();
    third.publishHints();

    assertVersionsRiseWhenTheClaimIsLost();
  }

  @Test
  void versionsExceedThoseThatALostLogIssuedDuringADispute() {
    first.moveSlots(SteppedCluster.getSlotOfTag("s"), lost);
    int entryCount = lost.replica.log.size();
    third.forceRecover(third.replica.log.size());
    third.call("DBSIZE");
    cluster.isolateGroups(lost);
    third.claimSlots(SLOTS, lost.id);
    cluster.messages.clear();
    cluster.isolateGroups();
    third.publishHints();
    for (int leaderCount = 0; leaderCount < 20; leaderCount++) {
      lost.replica.restartSession();
      cluster.runFor(Duration.ofSeconds(2));
    }
    lost.call("SET {s} lost");
    long lostVersion = Long.parseLong(lost.call("RJ.VERSION {s}"));

    lost.forceRecover(entryCount);
    lost.call("SET {s} later");
    assertThat(Long.parseLong(lost.call("RJ.VERSION {s}"))).isGreaterThan(lostVersion);
  }

  private void assertVersionsExceedALostClaim(boolean isDisputeSeen) {
    cluster.isolateGroups(lost);
    third.claimSlots(SLOTS, lost.id);
    cluster.isolateGroups();
    if (isDisputeSeen) {
      third.publishHints();
      cluster.runFor(Duration.ofSeconds(3));
      lost.rollBack(lost.replica.log.size()); // The raised version must be in the log.
    }
    assertVersionsRiseWhenTheClaimIsLost();
  }

  private void assertVersionsRiseWhenTheClaimIsLost() {
    third.call("SET {t} claimed");
    long lostVersion = Long.parseLong(third.call("RJ.VERSION {t}"));
    third.forceRecover(emptyEntryCount);
    third.call("DBSIZE");
    third.publishHints();
    cluster.runFor(Duration.ofMillis(100));

    assertThat(lost.call("SET {t} later")).isEqualTo("OK");
    assertThat(Long.parseLong(lost.call("RJ.VERSION {t}"))).isGreaterThan(lostVersion);
  }

  private void recoverLostGroupTwice() {
    for (int count = 0; count < 2; count++) {
      lost.forceRecover(lost.replica.log.size());
      lost.call("GET {t}");
    }
  }

  private void assertClaimRaisesVersions() {
    lost.call("SET {t} last");
    long lostVersion = Long.parseLong(lost.call("RJ.VERSION {t}"));
    cluster.isolateGroups(lost);
    assertThat(third.claimSlots(SLOTS, lost.id).accepted()).isTrue();

    third.call("SET {t} claimed");
    assertThat(Long.parseLong(third.call("RJ.VERSION {t}"))).isGreaterThan(lostVersion);
  }

  private void releaseSlots(Group target) {
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Acquire;
    lost.startMove(SLOTS, target);
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(cluster.isHeld));
    lost.replica.runUntilIdle();
  }

  private void confirmOlderRows() {
    cluster.isolateGroups(lost);
    cluster.messages.clear();
    first.forceRecover(initialEntryCount);
    assertThat(first.claimSlots(SlotSet.EMPTY, lost.id).accepted()).isTrue();
  }

  private void restartLostGroup() {
    cluster.isolateGroups();
    lost.replica.restartSession();
    cluster.runFor(SURVEY_INTERVALS);
  }

  private RequestResult resolveDisputes(Group group) {
    return cluster.awaitResult(callback -> group.mover.resolveDisputes(List.of(), callback));
  }
}
