package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotSet;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import org.junit.jupiter.api.Test;

/** A consumer has read a release, and the target, which has no slots, has not acquired them yet. */
class FeedRecoveryTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");

  private final SteppedCluster cluster =
      new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group source = cluster.groups.get(0);
  private final Group target = cluster.groups.get(1);
  private final int emptyEntryCount = target.replica.log.size();
  private final int writeEntryCount;
  private final int importEntryCount;
  private final String startCursor;
  private final String sourceCursor;
  private final String handoffCursor;

  FeedRecoveryTest() {
    source.call("SET {t} value");
    writeEntryCount = source.replica.log.size();
    startCursor = cluster.readBatch(source, "NOW").cursor();
    cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);
    importEntryCount = target.replica.log.size();
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    ChangeBatch batch = cluster.readBatch(source, startCursor);
    sourceCursor = batch.cursor();
    handoffCursor = ((Change.Release) getFirstChange(batch)).targetCursor();
  }

  @Test
  void handoffIsInvalidOnceTheTargetHasLostItsImport() {
    assertThat(cluster.readBatch(target, handoffCursor).state())
        .isEqualTo(ChangeBatch.State.PENDING);

    recoverTarget(emptyEntryCount);

    assertCursorIsInvalid(target, handoffCursor);
  }

  @Test
  void handoffSurvivesABallotThatCompletesItsMove() {
    cluster.assignSlots();

    assertThat(
            getFirstChange(
                cluster.readBatch(target, cluster.readBatch(target, handoffCursor).cursor())))
        .isEqualTo(new Change.Acquire(SLOTS.toBits(), new SlotEpoch(1, 1).toLong()));
  }

  @Test
  void handoffIsInvalidOnceABallotHasEndedAnIncompleteImport() {
    recoverTarget(importEntryCount);

    assertCursorIsInvalid(target, handoffCursor);
  }

  @Test
  void firstCursorAfterAHandoffIsInvalidOnceTheTargetHasLostTheAcquisition() {
    int keptEntryCount = target.replica.log.size();
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    String firstCursor = cluster.readBatch(target, handoffCursor).cursor();

    target.rollBack(keptEntryCount);

    assertCursorIsInvalid(target, firstCursor);
  }

  @Test
  void streamIsInvalidAtAnAssignmentAndANewOneStartsAfterIt() {
    recoverTarget(emptyEntryCount);

    assertCursorIsInvalid(source, sourceCursor);

    String newCursor = cluster.readBatch(source, "NOW").cursor();
    cluster.isHeld = _ -> false;
    source.moveSlots(SLOTS, target);
    Change.Release release = (Change.Release) getFirstChange(cluster.readBatch(source, newCursor));
    assertThat(
            getFirstChange(
                cluster.readBatch(
                    target, cluster.readBatch(target, release.targetCursor()).cursor())))
        .isEqualTo(new Change.Acquire(SLOTS.toBits(), release.epoch()));
  }

  @Test
  void recoveredSourceServesNoStreamOfSlotsThatItLoses() {
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    source.forceRecover(writeEntryCount);
    assertThat(TestConnection.format(cluster.callFeed(source, "NOW COPY 0")))
        .contains("NOTAPPLIED");

    cluster.assignSlots();

    var acquire = (Change.Acquire) getFirstChange(cluster.readBatch(source, "NOW COPY 0"));
    assertThat(acquire.slots().intersects(SLOTS.toBits())).isFalse();
    assertCursorIsInvalid(source, startCursor);
  }

  private void recoverTarget(int entryCount) {
    target.forceRecover(entryCount);
    cluster.assignSlots();
    assertThat(target.call("DBSIZE")).isEqualTo("0");
  }

  private static Change getFirstChange(ChangeBatch batch) {
    return batch.transactions().getFirst().changes().getFirst();
  }

  private void assertCursorIsInvalid(Group group, String cursor) {
    assertThat(TestConnection.format(cluster.callFeed(group, cursor))).contains("CURSORINVALID");
  }
}
