package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotCoordinator;
import io.rejoindb.config.ballot.BallotCoordinator.Outcome;
import io.rejoindb.config.ballot.BallotCoordinator.Phase;
import io.rejoindb.config.ballot.BallotGoal;
import io.rejoindb.config.ballot.BallotRequest;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.moves.BallotReply;
import io.rejoindb.records.moves.MoveRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ballots that are interrupted, outdated or concurrent, and those that add and remove groups. */
class BallotTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");
  private static final GroupList GROUPS = new GroupList(3, List.of());

  private final SteppedCluster cluster =
      new SteppedCluster(3, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group first = cluster.groups.get(0);
  private final Group second = cluster.groups.get(1);
  private final Group third = cluster.groups.get(2);

  BallotTest() {
    first.call("SET {t} old");
  }

  @Test
  void lockedGroupServesButStartsNoMove() {
    UUID moveId = cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);

    startBallot(Phase.VERIFY);

    assertThat(first.call("SET {t} new")).isEqualTo("OK");
    assertThat(first.getOwnership().hasAborted(moveId)).isTrue();
    assertThat(first.startMove(SLOTS, third).detail()).contains("run assign-slots");
  }

  @Test
  void lockedTargetAcquiresOnlyByTheAssignment() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    BallotCoordinator coordinator = startBallot(Phase.ASSIGN);
    cluster.isHeld = _ -> false;
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(second.getOwnership().getOwnedSlots().isEmpty()).isTrue();

    cluster.deliverRequest(coordinator, first);
    cluster.finishBallot(startBallot(Phase.ASSIGN));

    assertThat(second.call("GET {t}")).isEqualTo("old");
    assertThat(second.getOwnership().getHighestEpoch(SLOTS).isAssigned()).isFalse();
  }

  @Test
  void sourceKeepsItsRowsUntilTheTargetHasTakenItsAssignment() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    cluster.deliverRequest(startBallot(Phase.ASSIGN), first);
    cluster.isHeld = _ -> false;
    cluster.runFor(Duration.ofSeconds(2));

    second.rebuildEmpty();
    cluster.assignSlots();

    assertThat(first.call("GET {t}")).isEqualTo("old");
  }

  @Test
  void assignmentIsRejectedAfterALaterLockOrInALaterHistory() {
    first.forceRecover(first.replica.log.size());
    BallotCoordinator overtaken = startBallot(Phase.ASSIGN);
    BallotCoordinator latest = startBallot(Phase.ASSIGN);
    assertThat(cluster.finishBallot(overtaken)).isInstanceOf(Outcome.Superseded.class);

    first.forceRecover(first.replica.log.size());

    assertThat(cluster.finishBallot(latest)).isInstanceOf(Outcome.Superseded.class);
    assertThat(first.getOwnership().needsConfirmation()).isTrue();
  }

  /** With one round of locks, the first group would take its released rows back. */
  @Test
  void coordinatorNoticesThatAForcedRecoveryHasErasedItsLock() {
    int entryCount = second.replica.log.size();
    for (int count = 0; count < 3; count++) {
      cluster.deliverRequest(startBallot(Phase.LOCK), second);
    }
    BallotCoordinator paused = startBallot(Phase.LOCK);
    cluster.deliverRequest(paused, second);
    second.forceRecover(entryCount);
    cluster.assignSlots();
    second.replica.heldSyncs = new ArrayList<>();
    first.startMove(SLOTS, second);
    cluster.runUntil(() -> second.getOwnership().getOwnedSlots().containsAll(SLOTS));
    cluster.deliverRequest(paused, first);
    second.replica.releaseSyncs();

    cluster.finishBallot(paused);

    assertThat(first.getOwnership().getOwnedSlots().intersects(SLOTS)).isFalse();
    assertThat(second.call("GET {t}")).isEqualTo("old");
  }

  @Test
  void addedGroupGetsSlotsOnlyAfterEveryLogListsIt() {
    Group added = cluster.addGroup();
    assertThat(first.startMove(SLOTS, added).detail()).contains("add-groups has not finished");
    int entryCount = first.replica.log.size();
    cluster.assignSlots();
    first.moveSlots(SLOTS, added);
    first.forceRecover(entryCount);

    Outcome outcome = cluster.finishBallot(cluster.createCoordinator(BallotGoal.ofGroups(GROUPS)));

    assertThat(((Outcome.Assigned) outcome).plan().getSlots(added.id)).isEqualTo(SLOTS);
  }

  @Test
  void ballotWaitsForNoConfiguredGroupThatWasNeverCreated() {
    second.rebuildEmpty();

    Outcome outcome =
        cluster.finishBallot(
            cluster.createCoordinator(
                new BallotGoal(new GroupList(5, List.of()), 3, 0, List.of(), Set.of())));

    assertThat(((Outcome.Assigned) outcome).groups()).isEqualTo(GROUPS);
  }

  @Test
  void additionThatACopiedFileCallsUnfinishedTakesPartIfNoLogIsConfirmed() {
    Group added = cluster.addGroup();
    cluster.assignSlots();
    first.moveSlots(SLOTS, added);
    List.of(first, second, third).forEach(Group::rebuildEmpty);

    cluster.finishBallot(
        cluster.createCoordinator(new BallotGoal(GROUPS, 3, 4, List.of(), Set.of())));

    assertThat(first.getOwnership().getOwnedSlots().intersects(SLOTS)).isFalse();
    assertThat(added.call("GET {t}")).isEqualTo("old");
  }

  /** A restore removes the ballot, which the logs of format 5 lack too. */
  @Test
  void additionThatACopiedFileCallsUnfinishedTakesPartIfNoConfirmedLogHasABallot() {
    Group added = cluster.addGroup();
    cluster.assignSlots();
    first.moveSlots(SLOTS, added);
    cluster.groups.forEach(group -> group.restoreBackup(group.replica.log.size()));
    first.rebuildEmpty();

    cluster.finishBallot(
        cluster.createCoordinator(new BallotGoal(GROUPS, 3, 4, List.of(), Set.of())));

    assertThat(first.getOwnership().getOwnedSlots().intersects(SLOTS)).isFalse();
    assertThat(added.call("GET {t}")).isEqualTo("old");
  }

  @Test
  void ballotWaitsForNoUnfinishedAdditionThatAConfirmedLogLacks() {
    second.rebuildEmpty();

    Outcome outcome =
        cluster.finishBallot(
            cluster.createCoordinator(new BallotGoal(GROUPS, 3, 5, List.of(), Set.of())));

    assertThat(((Outcome.Assigned) outcome).groups()).isEqualTo(GROUPS);
  }

  @Test
  void groupThatABallotConfirmedWithoutAnotherOwnerStopsAndKeepsItsCopy() {
    List<Group> initialGroups = List.of(first, second, third);
    List<Integer> entryCounts =
        initialGroups.stream().map(group -> group.replica.log.size()).toList();
    Group added = cluster.addGroup();
    cluster.assignSlots();
    first.moveSlots(SLOTS, added);
    added.call("SET {t} new");
    first.mover.stopIfOutdated(added.id);
    cluster.runFor(Duration.ofMillis(10));
    assertThat(first.call("SET {s} v")).isEqualTo("OK");
    initialGroups.forEach(group -> group.forceRecover(entryCounts.get(group.id.value())));
    cluster.finishBallot(cluster.createCoordinator(BallotGoal.ofGroups(GROUPS)));

    initialGroups.forEach(group -> group.mover.stopIfOutdated(added.id));
    cluster.runFor(Duration.ofMillis(10));

    assertThat(first.call("GET {t}")).contains("NOTAPPLIED");
    GroupList allGroups = new GroupList(4, List.of());
    for (GroupList configured : List.of(GROUPS, allGroups)) {
      assertThat(cluster.finishBallot(cluster.createCoordinator(BallotGoal.ofGroups(configured))))
          .isInstanceOf(Outcome.Conflict.class);
    }
    cluster.finishBallot(
        cluster.createCoordinator(new BallotGoal(allGroups, 4, 0, List.of(), Set.of(first.id))));
    first.replica.restartSession();
    assertThat(first.call("SET {s} v")).isEqualTo("OK");
    assertThat(first.call("GET {t}")).contains("MOVED");
    assertThat(added.call("GET {t}")).isEqualTo("new");
  }

  @Test
  void onlyAGroupWithoutSlotsIsRemovedAndNoFileBringsItBack() {
    first.moveSlots(SLOTS, second);
    int entryCount = first.replica.log.size();
    cluster.finishBallot(
        cluster.createCoordinator(
            new BallotGoal(GROUPS, 3, 0, List.of(second.id, third.id), Set.of())));
    assertThat(second.startMove(SLOTS, third).detail()).contains("group 2 was removed");

    first.forceRecover(entryCount);
    third.rebuildEmpty();
    cluster.assignSlots();

    assertThat(first.getOwnership().ballotState().groups().listGroups())
        .containsExactly(first.id, second.id);
    assertThat(third.getOwnership().needsConfirmation()).isTrue();
  }

  @Test
  void fileCannotRemoveAGroupThatTheLogsList() {
    int entryCount = first.replica.log.size();
    first.moveSlots(SLOTS, third);
    first.forceRecover(entryCount);

    cluster.finishBallot(
        cluster.createCoordinator(BallotGoal.ofGroups(GROUPS.withoutGroups(List.of(third.id)))));

    assertThat(first.getOwnership().getOwnedSlots().intersects(SLOTS)).isFalse();
  }

  @Test
  void reportWaitsUntilTheObserversHaveItsEntry() {
    first.replica.heldSyncs = new ArrayList<>();
    List<BallotReply> replies = new ArrayList<>();
    first.mover.handleBallotRequest(new BallotRequest.Describe(), replies::add);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(replies).isEmpty();

    first.replica.releaseSyncs();

    cluster.runUntil(() -> !replies.isEmpty());
  }

  @Test
  void groupOfAnEarlierFormatRefusesBallotsAndMoves() {
    third.startReplica(GroupFormat.ENTRY_MARKS);
    third.replica.restartSession();

    BallotReply reply =
        cluster.awaitResult(
            callback -> third.mover.handleBallotRequest(new BallotRequest.Describe(), callback));

    assertThat(((BallotReply.Refused) reply).reason()).endsWith("run finalize-upgrade");
    assertThat(third.startMove(SLOTS, first).detail()).endsWith("run finalize-upgrade");
  }

  @Test
  @ExpectedToFail(
      value = "A ballot needs the report of every group",
      withExceptions = AssertionError.class)
  void forcedGroupServesWhileAnotherGroupIsLost() {
    first.forceRecover(first.replica.log.size());
    BallotCoordinator coordinator = cluster.createCoordinator(BallotGoal.ofGroups(GROUPS));
    for (int round = 0; round < 20 && coordinator.findOutcome() == null; round++) {
      List.of(first, second).forEach(group -> cluster.deliverRequest(coordinator, group));
    }

    assertThat(first.getOwnership().getConfirmedSlots().containsAll(SLOTS)).isTrue();
  }

  private BallotCoordinator startBallot(Phase lastPhase) {
    BallotCoordinator coordinator = cluster.createCoordinator(BallotGoal.ofGroups(GROUPS));
    while (coordinator.getPhase() != lastPhase) {
      cluster.groups.forEach(group -> cluster.deliverRequest(coordinator, group));
    }
    return coordinator;
  }
}
