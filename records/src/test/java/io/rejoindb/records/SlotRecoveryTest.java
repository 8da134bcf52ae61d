package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.AssignmentPlan;
import io.rejoindb.config.ballot.BallotCoordinator;
import io.rejoindb.config.ballot.BallotGoal;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced recoveries that undo steps of a move, and the ballots after them. */
class SlotRecoveryTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");

  private static final String UNCONFIRMED_ERROR = "NOTAPPLIED this group was recovered";

  private final SteppedCluster cluster =
      new SteppedCluster(3, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group source = cluster.groups.get(0);
  private final Group target = cluster.groups.get(1);
  private final Group third = cluster.groups.get(2);
  private final int initialEntryCount;
  private final int emptyEntryCount = target.replica.log.size();

  SlotRecoveryTest() {
    source.replica.start("SET {t} old", "SET {s} kept");
    initialEntryCount = source.replica.log.size();
  }

  @Test
  void sourceThatLostAWholeMoveServesNothingUntilABallotHasTakenItsSlots() {
    moveAndOverwrite(target);
    target.moveSlots(SLOTS, third);

    source.forceRecover(initialEntryCount);
    assertThat(source.call("GET {t}")).contains(UNCONFIRMED_ERROR);
    source.replica.restartSession();
    assertThat(source.call("SET {s} v")).contains(UNCONFIRMED_ERROR);
    cluster.assignSlots();

    assertOnlyOwner(third, "new");
    assertThat(source.call("DBSIZE")).isEqualTo("1");
    assertThat(source.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
    third.moveSlots(SLOTS, source);
    assertOnlyOwner(source, "new");
  }

  @Test
  void leaderReportsNoOwnershipBeforeItHasAppliedTheStartOfItsHistory() {
    source.replica.history = source.replica.history.createSuccessor(HistoryId.draw(cluster.random));
    source.replica.isApplyHeld = true;
    source.replica.restartSession();
    assertThat(source.getOwnership().needsConfirmation()).isFalse();
    assertThat(source.mover.hasCurrentOwnership(source.replica.service.findSession())).isFalse();

    source.replica.releaseAll();

    assertThat(source.getOwnership().needsConfirmation()).isTrue();
    assertThat(source.mover.hasCurrentOwnership(source.replica.service.findSession())).isTrue();
  }

  @Test
  void ballotCancelsAReleaseThatTheTargetHasNotSeen() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    source.forceRecover(source.replica.log.size() - 1);

    cluster.assignSlots();

    assertOnlyOwner(source, "old");
  }

  @Test
  void completeImportIsNewerThanASourceLogThatLacksItsFreeze() {
    source.call("SET {t} new");
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    source.forceRecover(initialEntryCount);

    cluster.assignSlots();

    assertOnlyOwner(target, "new");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void sourceThatHasAbortedIsNewerThanTheCompleteImport(int laterAbortCount) {
    UUID moveId =
        cluster.startMoveAndHold(
            SLOTS, request -> request instanceof MoveRequest.Copy copy && copy.freezeNumber() > 0);
    target.mover.handleRequest(
        cluster.messages.stream().filter(cluster.isHeld).findFirst().orElseThrow().request(),
        _ -> {});
    cluster.isHeld = _ -> true;
    cluster.<RequestResult>awaitResult(callback -> source.mover.abortMove(moveId, callback));
    source.call("SET {t} new");
    cluster.isHeld =
        message -> !(message.request() instanceof MoveRequest.Import start && start.isDryRun());
    for (int count = 0; count < laterAbortCount; count++) {
      UUID laterId = UUID.fromString(source.startMove(SlotSet.ofRange(0, 0), third).detail());
      cluster.<RequestResult>awaitResult(callback -> source.mover.abortMove(laterId, callback));
    }
    assertThat(target.getOwnership().moves().getFirst().step()).isEqualTo(SlotMove.Step.READY);
    source.forceRecover(source.replica.log.size());

    cluster.assignSlots();

    assertOnlyOwner(source, "new");
  }

  @Test
  void releaseThatSurvivesTheRecoveryOfAllGroupsKeepsItsRows() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    cluster.groups.forEach(group -> group.forceRecover(group.replica.log.size()));

    cluster.assignSlots();

    assertOnlyOwner(source, "old");
  }

  @Test
  void sourceTakesBackSlotsWhoseTargetIsRebuiltBeforeItAcquiresThem() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    target.rebuildEmpty();

    assertThat(cluster.assignSlots().emptySlots().isEmpty()).isTrue();

    assertOnlyOwner(source, "old");
    assertThat(source.call("DBSIZE")).isEqualTo("2");
  }

  @Test
  void ofTwoRecoveredOwnersTheLaterOneKeepsTheSlots() {
    moveAndOverwrite(target);
    source.forceRecover(initialEntryCount);
    target.forceRecover(target.replica.log.size());

    cluster.assignSlots();

    assertOnlyOwner(target, "new");
  }

  @Test
  void targetThatLostItsAcquisitionServesItsCompleteImport() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    int readyEntryCount = target.replica.log.size();
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    target.forceRecover(readyEntryCount);

    cluster.assignSlots();

    assertOnlyOwner(target, "old");
    assertThat(target.call("DBSIZE")).isEqualTo("1");
  }

  @Test
  void incompleteImportIsDeletedAndItsSlotsStartEmpty() {
    cluster.startMoveAndHold(
        SLOTS, request -> request instanceof MoveRequest.Copy copy && copy.freezeNumber() > 0);
    int importEntryCount = target.replica.log.size();
    assertThat(target.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    target.forceRecover(importEntryCount);

    assertThat(cluster.assignSlots().emptySlots()).isEqualTo(SLOTS);

    assertThat(target.call("EXISTS {t}")).isEqualTo("0");
    assertThat(target.call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void releasedRowsAreNewerThanThoseOfARecoveredEarlierOwner() {
    moveAndOverwrite(target);
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Acquire;
    target.startMove(SLOTS, source);
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(cluster.isHeld));
    source.forceRecover(initialEntryCount);

    cluster.assignSlots();

    assertOnlyOwner(target, "new");
  }

  @Test
  void twoGroupsThatAreLostAtOnceGetTheirSlotsEmpty() {
    moveAndOverwrite(target);
    source.moveSlots(SteppedCluster.getSlotOfTag("s"), third);
    target.rebuildEmpty();
    third.rebuildEmpty();

    AssignmentPlan plan = cluster.assignSlots();

    assertThat(plan.getSlots(target.id)).isEqualTo(SLOTS);
    assertThat(plan.getSlots(third.id)).isEqualTo(SteppedCluster.getSlotOfTag("s"));
    assertThat(target.call("EXISTS {t}")).isEqualTo("0");
  }

  @Test
  void oldVolumesOfARebuiltGroupTakeNoSlotsFromTheirLaterOwner() {
    moveAndOverwrite(target);
    List<DataEntry> oldEntries = List.copyOf(target.replica.log);
    target.rebuildEmpty();
    cluster.assignSlots();
    target.moveSlots(SLOTS, third);
    third.call("SET {t} newest");

    target.forceRecover(oldEntries);
    assertThat(target.call("GET {t}")).contains(UNCONFIRMED_ERROR);
    cluster.assignSlots();

    assertOnlyOwner(third, "newest");
  }

  @Test
  void readWaitsUntilTheAssignmentHasCommitted() {
    source.moveSlots(SLOTS, target);
    source.forceRecover(initialEntryCount);
    BallotCoordinator coordinator =
        cluster.createCoordinator(BallotGoal.ofGroups(new GroupList(3, List.of())));
    while (coordinator.getPhase() != BallotCoordinator.Phase.ASSIGN) {
      cluster.groups.forEach(group -> cluster.deliverRequest(coordinator, group));
    }
    source.replica.heldPools.add(Workers.Pool.SHORT_READS);
    source.mover.handleBallotRequest(coordinator.getRequests().get(source.id), _ -> {});
    source.replica.runUntilIdle();
    source.replica.isCommitHeld = true;
    source.replica.heldPools.clear();
    source.replica.runUntilIdle();

    SteppedConnection reader =
        new SteppedConnection(source.replica, new MemoryBudget(1 << 26)).send("DBSIZE");
    cluster.runFor(Duration.ofMillis(20));
    source.replica.isCommitHeld = false;
    cluster.runFor(Duration.ofMillis(20));

    assertThat(reader.getReplies()).containsExactly("1");
  }

  @Test
  void duplicatesOfAMoveThatABallotHasEndedGiveNoSecondOwner() {
    List<MoveRequest> requests = new ArrayList<>();
    cluster.startMoveAndHold(
        SLOTS,
        request -> {
          if (!(request instanceof MoveRequest.Survey) && !requests.contains(request)) {
            requests.add(request);
          }
          return request instanceof MoveRequest.Acquire;
        });
    List<MoveRequest> duplicates = List.copyOf(requests);
    SlotMove export = source.getOwnership().moves().getFirst().withStep(SlotMove.Step.EXPORTING);
    MoveReply outdatedReport =
        new MoveReply.Report(
            source.id, export.sourceHistory(), source.getOwnership().withMove(export));
    target.forceRecover(emptyEntryCount);
    cluster.assignSlots();
    cluster.isHeld = _ -> true;

    for (MoveRequest duplicate : duplicates) {
      cluster.messages.clear();
      target.mover.handleRequest(duplicate, _ -> {});
      target.replica.runUntilIdle();
      List.copyOf(cluster.messages).forEach(survey -> survey.callback().accept(outdatedReport));
      target.replica.runUntilIdle();
    }

    assertOnlyOwner(source, "old");
  }

  @Test
  void moveWaitsUntilTheObserversHaveTheReleaseAndThenTheAcquisition() {
    source.replica.heldSyncs = new ArrayList<>();
    target.replica.heldSyncs = new ArrayList<>();
    source.startMove(SLOTS, target);

    cluster.runFor(Duration.ofSeconds(2));
    assertThat(source.call("GET {t}")).isEqualTo("old");

    source.replica.releaseSyncs();
    source.replica.heldSyncs = new ArrayList<>();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(source.getOwnership().getOwnedSlots().intersects(SLOTS)).isFalse();
    assertThat(target.getOwnership().getOwnedSlots().isEmpty()).isTrue();

    source.replica.releaseSyncs();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(target.call("GET {t}")).isEqualTo("old");
    assertThat(source.replica.countRows(RowFamily.RECORD)).isEqualTo(2);

    target.replica.releaseSyncs();
    assertOnlyOwner(target, "old");
  }

  @Test
  void restoredOwnerKeepsSlotsThatMovedTwiceDuringTheBackup() {
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Copy;
    source.startMove(SLOTS, third);
    int exportEntryCount = source.replica.log.size();
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    third.moveSlots(SLOTS, target);

    source.restoreBackup(exportEntryCount);
    target.restoreBackup(emptyEntryCount);
    third.restoreBackup(third.replica.log.size());

    assertOnlyOwner(source, "old");
    assertThat(third.getOwnership().assignments()).isEmpty();
    cluster.assignSlots();
    source.moveSlots(SLOTS, third);
  }

  @Test
  void versionsExceedThoseThatALostImportHadRaised() {
    third.forceRecover(third.replica.log.size());
    third.forceRecover(third.replica.log.size());
    cluster.assignSlots();
    source.moveSlots(SLOTS, third);
    int entryCount = target.replica.log.size();
    third.moveSlots(SLOTS, target);
    long lostVersion = writeAndGetVersion(target);

    target.forceRecover(entryCount);
    cluster.assignSlots();

    assertThat(writeAndGetVersion(target)).isGreaterThan(lostVersion);
  }

  @Test
  void versionsExceedThoseOfALostOwnerThatAloneHadItsAssignment() {
    source.moveSlots(SLOTS, target);
    for (int count = 0; count < 4; count++) {
      target.forceRecover(target.replica.log.size());
    }
    BallotCoordinator coordinator =
        cluster.createCoordinator(BallotGoal.ofGroups(new GroupList(3, List.of())));
    while (coordinator.getPhase() != BallotCoordinator.Phase.ASSIGN) {
      cluster.groups.forEach(group -> cluster.deliverRequest(coordinator, group));
    }
    cluster.deliverRequest(coordinator, target);
    long lostVersion = writeAndGetVersion(target);

    // The version range of the new history follows from its epoch, which is made the lowest here.
    target.replica.history = History.createInitial(HistoryId.draw(cluster.random));
    target.rebuildEmpty();
    cluster.assignSlots();

    assertThat(writeAndGetVersion(target)).isGreaterThan(lostVersion);
  }

  @Test
  void manyBallotsKeepVersionsExactInADouble() {
    for (int count = 0; count < 1_000; count++) {
      cluster.assignSlots();
    }
    source.forceRecover(source.replica.log.size());
    cluster.assignSlots();

    assertThat(writeAndGetVersion(source)).isBetween(1L << 46, 1L << 53);
  }

  private void moveAndOverwrite(Group owner) {
    source.moveSlots(SLOTS, owner);
    owner.call("SET {t} new");
  }

  private void assertOnlyOwner(Group owner, String expectedValue) {
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    assertThat(owner.call("GET {t}")).isEqualTo(expectedValue);
    assertThat(cluster.groups)
        .filteredOn(group -> group.getOwnership().getOwnedSlots().intersects(SLOTS))
        .containsExactly(owner);
  }

  private static long writeAndGetVersion(Group group) {
    group.call("SET {t} written");
    return Long.parseLong(group.call("RJ.VERSION {t}"));
  }
}
