package io.rejoindb.records;

import static io.rejoindb.records.SlotMoveTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.ServingOptions;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slot has one owner, with its newest rows, although groups are lost, removed or unknown. */
class SlotOwnerTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");
  private static final String DISPUTE_ERROR = "NOTAPPLIED another group also owns";

  private final SteppedCluster cluster =
      new SteppedCluster(3, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group first = cluster.groups.get(0);
  private final Group second = cluster.groups.get(1);
  private final Group third = cluster.groups.get(2);
  private final int initialEntryCount;
  private final int emptyEntryCount = second.replica.log.size();

  SlotOwnerTest() {
    first.replica.start("SET {t} old", "SET {s} kept");
    initialEntryCount = first.replica.log.size();
  }

  @Test
  void eitherLeaderRefusesAMoveIntoARemovedGroup() {
    for (Group informed : List.of(first, second)) {
      informed.removedGroups.add(second.id);
      assertRefused(first.startMove(SLOTS, second), "group 1 was removed");
      informed.removedGroups.clear();
    }
  }

  @Test
  void retirementFailsDuringAMoveAndStopsLaterMovesAndClaims() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);
    assertRefused(cluster.awaitResult(second.mover::retireGroup), "takes part in a move");
    assertThat(cluster.<RequestResult>awaitResult(third.mover::retireGroup).accepted()).isTrue();

    third.replica.restartSession();
    SlotSet otherSlots = SteppedCluster.getSlotOfTag("s");
    assertRefused(first.startMove(otherSlots, third), "group 2 was removed");
    assertThat(third.mover.isRetired()).isTrue();
    cluster.isolateGroups(first);
    assertRefused(third.claimSlots(otherSlots, first.id), "group 2 was removed");
  }

  @Test
  void claimAsksARemovedGroupThatHasReceivedTheSlots() {
    moveAndOverwrite(second);
    first.removedGroups.add(second.id);
    assertRefused(first.claimSlots(SLOTS), "group 1 owns or claims slots");

    cluster.isolateGroups(second);
    assertRefused(first.claimSlots(SLOTS), "the removed group 1 has received");
    assertThat(first.claimSlots(SLOTS, second.id).accepted()).isTrue();
  }

  @Test
  void refusedClaimDoesNotEndTheWaitForItsLostGroup() {
    moveAndOverwrite(third);
    cluster.isolateGroups(second, third);
    first.forceRecover(initialEntryCount);
    assertRefused(first.claimSlots(SlotSet.EMPTY, third.id), "no leader of groups [1] answered");

    cluster.isolateGroups(third);
    assertThat(first.call("GET {t}")).contains("NOTAPPLIED this group was recovered");
    cluster.isolateGroups();
    assertThat(first.call("GET {t}")).endsWith("MOVED 2");
  }

  @Test
  void claimUsesTheAnswerOfAGroupThatIsNamedAsLost() {
    assertRefused(second.claimSlots(SLOTS, first.id), "group 0 owns or claims slots");
  }

  @Test
  void laterLeaderWithAnOutdatedConfigurationWaitsForAnAnnouncedGroup() {
    moveAndOverwrite(third);
    cluster.isolateGroups(third);
    first.configuredGroupIdLimit = 1;
    first.mover.raiseGroupIdLimit(3);
    first.forceRecover(initialEntryCount);
    first.replica.runUntilIdle();

    first.configuredGroupIdLimit = 1;
    first.replica.restartSession();
    assertThat(first.call("GET {t}")).contains("NOTAPPLIED this group was recovered");
    cluster.isolateGroups();
    assertThat(first.call("GET {t}")).endsWith("MOVED 2");
  }

  @Test
  void confirmationWaitsForAGroupThatOnlyAReportNames() {
    SlotSet otherSlots = SteppedCluster.getSlotOfTag("u");
    first.moveSlots(otherSlots, second);
    second.moveSlots(otherSlots, third);
    moveAndOverwrite(third);
    first.configuredGroupIdLimit = 2;
    first.forceRecover(initialEntryCount);

    assertThat(first.call("GET {t}")).endsWith("MOVED 2");
  }

  @Test
  void returningLostGroupServesOnlyItsUnclaimedSlotsAndKeepsAllRows() {
    claimWhileLost(second, first);
    second.call("SET {t} new");

    assertThat(first.call("GET {t}")).contains(DISPUTE_ERROR);
    first.replica.restartSession();
    assertThat(first.call("SET {t} stale")).contains(DISPUTE_ERROR);
    assertThat(first.call("DBSIZE")).contains(DISPUTE_ERROR);
    assertRefused(first.startMove(SLOTS, third), "another group owns slots");
    assertThat(first.call("GET {s}")).isEqualTo("kept");
    assertThat(first.replica.countRows(RowFamily.RECORD)).isEqualTo(2);
    assertThat(second.call("GET {t}")).isEqualTo("new");
  }

  @Test
  void returningLostGroupServesNoFeed() {
    claimWhileLost(second, first);

    assertThat(TestConnection.format(cluster.callFeed(first, "NOW"))).contains(DISPUTE_ERROR);
  }

  @Test
  @ExpectedToFail(
      value = "a lost group that reaches no other group cannot learn of the claim",
      withExceptions = AssertionError.class)
  void returningLostGroupServesNoClaimedSlotsBehindAPartition() {
    cluster.isolateGroups(first);
    second.claimSlots(SLOTS, first.id);
    second.call("SET {t} new");
    first.replica.restartSession();

    assertThat(first.call("GET {t}")).isNotEqualTo("old");
  }

  @Test
  void neitherOfTwoOwnersServesUntilTheAdministratorChoosesOne() {
    moveAndOverwrite(second);
    cluster.isolateGroups(second);
    first.forceRecover(initialEntryCount);
    assertThat(first.claimSlots(SlotSet.EMPTY, second.id).accepted()).isTrue();
    cluster.isolateGroups();
    exchangeHints();
    assertThat(first.call("GET {t}")).contains(DISPUTE_ERROR);
    assertThat(second.call("GET {t}")).contains(DISPUTE_ERROR);

    assertThat(resolveDisputes(first).accepted()).isTrue();
    cluster.finishMoves();
    cluster.groups.forEach(Group::publishHints);
    assertThat(second.call("GET {t}")).isEqualTo("new");
    assertThat(first.call("GET {t}")).endsWith("MOVED 1");
    assertThat(first.call("DBSIZE")).isEqualTo("1");
    assertRefused(resolveDisputes(first), "has no disputed slots");
  }

  @Test
  void administratorOverridesTheHintOfALostGroup() {
    claimWhileLost(second, first);
    cluster.isolateGroups(second);
    assertRefused(resolveDisputes(first), "no leader of groups [1] answered");
    assertThat(first.call("GET {t}")).contains(DISPUTE_ERROR);

    assertThat(resolveDisputes(first, second.id).accepted()).isTrue();
    assertThat(first.call("GET {t}")).isEqualTo("old");
  }

  @Test
  void recoveredClaimantKeepsItsSlotsFromTheReturnedGroup() {
    claimWhileLost(second, first);
    second.call("SET {t} new");

    second.forceRecover(second.replica.log.size());
    assertThat(second.call("GET {t}")).isEqualTo("new");
    exchangeHints();
    assertThat(first.call("GET {t}")).contains(DISPUTE_ERROR);
    assertThat(first.replica.countRows(RowFamily.RECORD)).isEqualTo(2);
  }

  @Test
  void forcedRecoveryDoesNotResolveADisputeBetweenTwoClaimants() {
    cluster.isolateGroups(first);
    second.claimSlots(SLOTS, first.id);
    second.call("SET {t} second");
    cluster.isolateGroups(first, second);
    third.claimSlots(SLOTS, first.id, second.id);
    third.call("SET {t} third");
    cluster.isolateGroups();
    assertThat(third.getOwnership().getHighestEpoch(SLOTS))
        .isEqualTo(second.getOwnership().getHighestEpoch(SLOTS));

    third.forceRecover(third.replica.log.size());
    third.call("GET {s}");
    exchangeHints();
    for (Group claimant : List.of(second, third)) {
      assertThat(claimant.call("GET {t}")).contains(DISPUTE_ERROR);
      assertThat(claimant.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
    }
  }

  @Test
  void administratorKeepsTheCopyOfTheReturnedGroupEvenIfTheClaimantIsRecovered() {
    claimWhileLost(second, first);
    second.call("SET {t} discarded");
    int claimEntryCount = second.replica.log.size();

    assertRefused(resolveDisputes(second), "serves slots " + SLOTS);
    RequestResult result =
        cluster.awaitResult(callback -> second.mover.resolveDisputes(List.of(), SLOTS, callback));
    assertThat(result.accepted()).isTrue();
    cluster.finishMoves();
    exchangeHints();
    assertThat(first.call("GET {t}")).isEqualTo("old");
    assertThat(second.call("GET {t}")).endsWith("MOVED 0");
    assertThat(second.replica.countRows(RowFamily.RECORD)).isZero();

    // The recovered log has no record of the resolution, so it must be repeated.
    second.forceRecover(claimEntryCount);
    assertThat(second.call("GET {t}")).contains(DISPUTE_ERROR);
    exchangeHints();
    assertThat(resolveDisputes(second).accepted()).isTrue();
    cluster.finishMoves();
    exchangeHints();
    assertThat(first.call("GET {t}")).isEqualTo("old");
    assertThat(second.call("GET {t}")).endsWith("MOVED 0");
  }

  @Test
  void claimantKeepsItsCopyUnlessTheReturnedGroupRaisesItsEpoch() {
    claimWhileLost(second, first);
    second.call("SET {t} new");
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Acquire;
    List<RequestResult> results = new ArrayList<>();
    second.mover.resolveDisputes(List.of(), SLOTS, results::add);
    cluster.runUntil(
        () -> !results.isEmpty() || cluster.messages.stream().anyMatch(cluster.isHeld));

    // An earlier release gives this reply.
    cluster.messages.stream()
        .filter(cluster.isHeld)
        .toList()
        .forEach(message -> message.callback().accept(MoveReply.Status.ABSENT));
    cluster.runUntil(() -> !results.isEmpty());
    assertRefused(results.getFirst(), "group 0 has not taken over slots");
    assertThat(second.call("GET {t}")).isEqualTo("new");
  }

  @Test
  void restoredGroupIsNoLongerRetired() {
    assertThat(cluster.<RequestResult>awaitResult(third.mover::retireGroup).accepted()).isTrue();
    third.restoreBackup(third.replica.log.size());
    third.replica.runUntilIdle();

    first.moveSlots(SLOTS, third);
    assertThat(third.call("GET {t}")).isEqualTo("old");
  }

  @Test
  void outdatedHintOfAFormerOwnerStopsNothing() {
    moveAndOverwrite(second);
    second.publishHints();
    second.moveSlots(SLOTS, third);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(third.call("GET {t}")).isEqualTo("new");
  }

  @Test
  void secondClaimExceedsTheEpochOfALostClaimant() {
    claimWhileLost(second, first);
    cluster.isolateGroups(first, second);
    assertThat(third.claimSlots(SLOTS, first.id, second.id).accepted()).isTrue();

    assertThat(third.getOwnership().getHighestEpoch(SLOTS))
        .isGreaterThan(second.getOwnership().getHighestEpoch(SLOTS));
  }

  @Test
  void recoveredTargetWithOlderRowsLeavesTheReleasedOnesForAClaim() {
    moveAndOverwrite(second);
    releaseWithoutAcquisition(second, first);
    first.forceRecover(initialEntryCount);
    cluster.isolateGroups();
    cluster.runFor(Duration.ofSeconds(12));
    assertThat(first.getOwnership().getOwnedSlots().intersects(SLOTS)).isFalse();
    assertThat(first.replica.countRows(RowFamily.RECORD)).isEqualTo(2);

    assertRefused(first.claimSlots(SLOTS), "group 1 has rows of slots");
    assertThat(second.claimSlots(SLOTS).accepted()).isTrue();
    assertThat(second.call("GET {t}")).isEqualTo("new");
    cluster.finishMoves();
  }

  @Test
  void claimWithOlderRowsNamesTheGroupWithTheNewerOnes() {
    moveAndOverwrite(second);
    releaseWithoutAcquisition(second, third);
    cluster.isolateGroups(third);
    first.forceRecover(initialEntryCount);

    assertThat(first.claimSlots(SLOTS, third.id).detail())
        .contains("has confirmed its slots", "group 1 has rows of slots");
    assertThat(second.claimSlots(SLOTS, third.id).accepted()).isTrue();
    assertThat(second.call("GET {t}")).isEqualTo("new");
    cluster.runUntil(() -> first.getOwnership().moves().isEmpty());
  }

  @Test
  void claimRefusesCopiesOfUnknownOrder() {
    releaseWithoutAcquisition(first, second);
    cluster.messages.clear();
    cluster.isHeld = _ -> true;
    SlotMove earlierYield =
        new SlotMove(
            new UUID(1, 1),
            SLOTS,
            third.id,
            new HistoryId(new UUID(2, 2)),
            3,
            SlotMove.Step.RELEASED,
            0);
    SlotOwnership ownership = SlotOwnership.createInitial(List.of()).withMove(earlierYield);

    List<RequestResult> results = new ArrayList<>();
    first.mover.claimSlots(SLOTS, List.of(), results::add);
    cluster.runUntil(() -> {
      for (SteppedCluster.Message message : List.copyOf(cluster.messages)) {
        cluster.messages.remove(message);
        message
            .callback()
            .accept(
                new MoveReply.Report(
                    message.target(), earlierYield.sourceHistory(), ownership, SlotSet.EMPTY, 0));
      }
      return !results.isEmpty();
    });
    assertRefused(results.getFirst(), "has not recorded which copy is newer");
  }

  @Test
  void yieldedRowsWithoutAnOwnerSurviveALeaderOfAnEarlierRelease() {
    first.moveSlots(SLOTS, second);
    second.moveSlots(SLOTS, third);
    int releaseEntryCount = second.replica.log.size();
    third.moveSlots(SLOTS, second);
    second.forceRecover(releaseEntryCount);
    second.call("DBSIZE");
    first.forceRecover(initialEntryCount);
    first.call("GET {s}");

    // That leader sends this request, and deletes the rows if the reply is ACQUIRED.
    MoveRequest request = new MoveRequest.Acquire(first.getOwnership().moves().getFirst());
    MoveReply reply =
        cluster.awaitResult(callback -> second.mover.handleRequest(request, callback));
    assertThat(reply).isEqualTo(MoveReply.Status.ABSENT);
  }

  @Test
  void unconfirmedOwnerDoesNotCoverSlotsOfWhichAnotherGroupHasNewerRows() {
    moveAndOverwrite(second);
    releaseWithoutAcquisition(second, first);
    cluster.isolateGroups(third);
    cluster.messages.clear();
    first.forceRecover(initialEntryCount);
    cluster.runFor(Duration.ofSeconds(1));

    SlotCoverage coverage =
        SlotCoverage.compute(
            Map.of(first.id, first.getOwnership(), second.id, second.getOwnership()));
    assertThat(coverage.getInexactSlots()).isEqualTo(SLOTS);
  }

  @Test
  void returningLostSourceKeepsReleasedRowsThatTheOwnerNeverAcquired() {
    moveAndOverwrite(second);
    releaseWithoutAcquisition(second, first);
    cluster.isolateGroups(second);
    cluster.messages.clear();
    first.forceRecover(initialEntryCount);
    first.claimSlots(SlotSet.EMPTY, second.id);

    cluster.isolateGroups();
    second.replica.restartSession();
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(second.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  @Test
  void duplicatesOfALostMoveGiveClaimedSlotsNoSecondOwner() {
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
    second.forceRecover(emptyEntryCount);
    cluster.isolateGroups();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(first.claimSlots(SLOTS).accepted()).isTrue();

    for (MoveRequest duplicate : duplicates) {
      cluster.<MoveReply>awaitResult(callback -> second.mover.handleRequest(duplicate, callback));
    }
    assertThat(second.call("GET {t}")).contains("MOVED");
  }

  @Test
  void restoredOwnerKeepsSlotsThatMovedTwiceDuringTheBackup() {
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Copy;
    first.startMove(SLOTS, third);
    int exportEntryCount = first.replica.log.size();
    cluster.isolateGroups();
    cluster.finishMoves();
    third.moveSlots(SLOTS, second);

    first.restoreBackup(exportEntryCount);
    second.restoreBackup(emptyEntryCount);
    third.restoreBackup(third.replica.log.size());
    assertThat(first.call("GET {t}")).isEqualTo("old");
    cluster.finishMoves();
  }

  @Test
  void recoveredReleaseToARemovedGroupEnds() {
    releaseWithoutAcquisition(first, second);
    int releaseEntryCount = first.replica.log.size();
    cluster.isolateGroups();
    cluster.finishMoves();
    second.moveSlots(SLOTS, third);
    first.removedGroups.add(second.id);
    second.replica.service.stopServing();

    first.forceRecover(releaseEntryCount);
    first.call("GET {s}");
    cluster.finishMoves();
    assertThat(first.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  @Test
  void versionsExceedThoseAfterALostClaim() {
    first.moveSlots(SLOTS, second);
    second.forceRecover(emptyEntryCount);
    second.call("DBSIZE");
    int entryCount = first.replica.log.size();
    assertThat(first.claimSlots(SLOTS).accepted()).isTrue();
    long lostVersion = writeAndGetVersion(first);

    first.forceRecover(entryCount);
    assertThat(writeAndGetVersion(first)).isGreaterThan(lostVersion);
  }

  @Test
  void manyClaimsKeepVersionsExactInADouble() {
    first.replica.service.stopServing();
    for (int slot = 0; slot < 130; slot++) {
      assertThat(second.claimSlots(SlotSet.ofRange(slot, slot), first.id).accepted()).isTrue();
    }
    second.claimSlots(SteppedCluster.getSlotOfTag("s"), first.id);

    assertThat(writeAndGetVersion(second)).isBetween(1L << 45, 1L << 53);
  }

  private void moveAndOverwrite(Group target) {
    first.moveSlots(SLOTS, target);
    target.call("SET {t} new");
  }

  private void exchangeHints() {
    cluster.groups.forEach(Group::publishHints);
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void claimWhileLost(Group claimant, Group lost) {
    cluster.isolateGroups(lost);
    assertThat(claimant.claimSlots(SLOTS, lost.id).accepted()).isTrue();
    cluster.isolateGroups();
    claimant.publishHints();
    cluster.runFor(Duration.ofMillis(1));
  }

  private void releaseWithoutAcquisition(Group source, Group target) {
    cluster.isHeld = message -> message.request() instanceof MoveRequest.Acquire;
    source.startMove(SLOTS, target);
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(cluster.isHeld));
    source.replica.runUntilIdle();
  }

  private RequestResult resolveDisputes(Group group, GroupId... lostGroups) {
    return cluster.awaitResult(
        callback -> group.mover.resolveDisputes(List.of(lostGroups), callback));
  }

  private static long writeAndGetVersion(Group group) {
    group.call("SET {s} written");
    return Long.parseLong(group.call("RJ.VERSION {s}"));
  }
}
