package io.rejoindb.records;

import static io.rejoindb.records.SlotMoveTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.ServingOptions;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Forced recoveries that undo steps of a move. */
class SlotRecoveryTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");

  private final SteppedCluster cluster =
      new SteppedCluster(3, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group source = cluster.groups.get(0);
  private final Group target = cluster.groups.get(1);
  private final Group third = cluster.groups.get(2);
  private final int initialEntryCount;

  SlotRecoveryTest() {
    source.replica.start("SET {t} old", "SET {s} kept");
    initialEntryCount = source.replica.log.size();
  }

  @Test
  void sourceThatLostAWholeMoveServesNothingUntilItHasYieldedTheSlots() {
    source.moveSlots(SLOTS, target);
    target.moveSlots(SLOTS, third);
    cluster.isHeld = message -> message.target().equals(third.id);
    source.forceRecover(initialEntryCount);
    assertThat(source.call("GET {t}")).contains("NOTAPPLIED this group was recovered");
    source.replica.restartSession();
    assertThat(source.call("SET {t} v")).contains("NOTAPPLIED this group was recovered");
    assertRefused(source.claimSlots(SlotSet.EMPTY), "no leader of groups [2] answered");

    cluster.isHeld = _ -> false;
    assertThat(source.call("GET {t}")).endsWith("MOVED 2");
    assertThat(source.call("DBSIZE")).isEqualTo("1");
    cluster.finishMoves();
    assertThat(source.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
    third.moveSlots(SLOTS, source);
  }

  @Test
  void confirmationCancelsAReleaseThatTheTargetHasNotSeen() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    source.forceRecover(source.replica.log.size() - 1);
    assertThat(source.call("GET {t}")).isEqualTo("old");

    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    assertThat(target.getOwnership().assignments()).isEmpty();
  }

  @Test
  void releaseThatSurvivesTheRecoveryOfBothGroupsCompletes() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    cluster.messages.clear();
    cluster.isHeld = _ -> false;
    cluster.groups.forEach(group -> group.forceRecover(group.replica.log.size()));

    assertThat(target.call("GET {t}")).isEqualTo("old");
    assertThat(source.call("GET {t}")).endsWith("MOVED 1");
  }

  @Test
  void targetThatLostItsCopyAfterTheReleaseGetsItAgain() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);
    int importEntryCount = target.replica.log.size();
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    target.forceRecover(importEntryCount);

    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    assertThat(target.call("GET {t}")).isEqualTo("old");
  }

  @Test
  void ofTwoRecoveredOwnersTheLaterOneKeepsTheSlots() {
    source.moveSlots(SLOTS, target);
    target.call("SET {t} new");
    source.forceRecover(initialEntryCount);
    target.forceRecover(target.replica.log.size());

    assertThat(source.call("GET {t}")).endsWith("MOVED 1");
    assertThat(target.call("GET {t}")).isEqualTo("new");
  }

  @Test
  void targetThatLostItsAcquisitionKeepsTheRowsForAnAdoption() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    int readyEntryCount = target.replica.log.size();
    assertRefused(third.claimSlots(SLOTS), "has rows of slots");
    assertRefused(source.claimSlots(SLOTS), "group 1 has rows of slots");
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    assertRefused(third.claimSlots(SLOTS), "group 1 owns or claims slots");

    target.forceRecover(readyEntryCount);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(
            SlotCoverage.compute(
                    Map.of(source.id, source.getOwnership(), target.id, target.getOwnership()))
                .orphaned())
        .isEqualTo(SLOTS);
    assertRefused(third.claimSlots(SLOTS), "group 1 has rows of slots");
    assertThat(target.claimSlots(SLOTS).detail()).endsWith("with 1 keys");
    assertThat(target.call("GET {t}")).isEqualTo("old");
    assertThat(target.call("DBSIZE")).isEqualTo("1");
  }

  @Test
  void readWaitsUntilTheConfirmationHasCommitted() {
    source.moveSlots(SLOTS, target);
    cluster.isHeld = _ -> true;
    source.forceRecover(initialEntryCount);
    source.replica.runUntilIdle();
    source.replica.isCommitHeld = true;
    cluster.isHeld = _ -> false;
    SteppedConnection reader =
        new SteppedConnection(source.replica, new MemoryBudget(1 << 26)).send("DBSIZE");
    cluster.runFor(Duration.ofMillis(20));

    source.replica.isCommitHeld = false;
    cluster.runFor(Duration.ofMillis(20));
    assertThat(reader.getReplies()).containsExactly("1");
  }

  @Test
  void mistakenClaimDuringAConfirmationTakesNoSlots() {
    cluster.isHeld =
        message ->
            message.request() instanceof MoveRequest.Survey(var sender)
                && sender.group().equals(third.id);
    third.mover.claimSlots(SLOTS, List.of(), _ -> {});
    source.forceRecover(initialEntryCount);
    cluster.runFor(Duration.ofMillis(20));

    cluster.isHeld = _ -> false;
    assertThat(source.call("GET {t}")).isEqualTo("old");
  }

  @Test
  void targetDropsAnIncompleteCopyWhoseMoveHasEnded() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);
    int importEntryCount = target.replica.log.size();
    cluster.isHeld = _ -> false;
    cluster.finishMoves();

    target.forceRecover(importEntryCount);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(target.getOwnership().moves()).isEmpty();
  }

  @Test
  void releasedRowsStayIfAnotherGroupHasAdoptedTheSlotsWithoutThem() {
    int emptyEntryCount = target.replica.log.size();
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    target.forceRecover(emptyEntryCount);
    cluster.isHeld = _ -> false;
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(source.replica.countRows(RowFamily.RECORD)).isEqualTo(2);

    cluster.isolateGroups(source);
    assertThat(third.claimSlots(SLOTS, source.id).accepted()).isTrue();
    cluster.isolateGroups();
    cluster.runFor(Duration.ofSeconds(36));
    assertThat(source.replica.countRows(RowFamily.RECORD)).isEqualTo(2);

    deleteRetainedRows();
    cluster.finishMoves();
    assertThat(source.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  private void deleteRetainedRows() {
    RequestResult result =
        cluster.awaitResult(callback -> source.mover.resolveDisputes(List.of(), callback));
    assertThat(result.detail()).contains("deletes its rows");
  }

  @Test
  void targetRefusesADelayedImportOfSlotsThatTheSourceHasPartlyAdopted() {
    SlotSet adoptedSlots = SteppedCluster.getSlotOfTag("s");
    int emptyEntryCount = target.replica.log.size();
    List<MoveRequest> imports = new ArrayList<>();
    cluster.startMoveAndHold(
        SLOTS.union(adoptedSlots),
        request -> {
          if (request instanceof MoveRequest.Import) {
            imports.add(request);
          }
          return request instanceof MoveRequest.Acquire;
        });
    target.forceRecover(emptyEntryCount);
    cluster.isHeld = _ -> false;
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(source.claimSlots(adoptedSlots).accepted()).isTrue();

    MoveReply reply =
        cluster.awaitResult(callback -> target.mover.handleRequest(imports.getLast(), callback));
    assertThat(reply).isEqualTo(MoveReply.Status.UNAVAILABLE);
    assertThat(target.getOwnership().moves()).isEmpty();
    assertThat(source.claimSlots(SLOTS).accepted()).isTrue();
    assertThat(source.call("GET {t}")).isEqualTo("old");
    assertThat(source.call("GET {s}")).isEqualTo("kept");
  }

  @Test
  void targetDropsAnImportOfSlotsThatTheSourceHasPartlyAdopted() {
    SlotSet adoptedSlots = SteppedCluster.getSlotOfTag("s");
    cluster.startMoveAndHold(SLOTS.union(adoptedSlots), MoveRequest.Acquire.class::isInstance);
    cluster.messages.removeIf(cluster.isHeld);
    cluster.isolateGroups(target);
    assertThat(source.claimSlots(adoptedSlots, target.id).accepted()).isTrue();
    assertThat(target.getOwnership().moves()).hasSize(1);

    cluster.isolateGroups();
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(target.getOwnership().moves()).isEmpty();
    assertThat(source.claimSlots(SLOTS).accepted()).isTrue();
    assertThat(source.call("GET {t}")).isEqualTo("old");
    assertThat(source.call("GET {s}")).isEqualTo("kept");
  }

  @Test
  void delayedCopyDoesNotOverwriteSlotsThatTheTargetHasPartlyAdopted() {
    List<MoveRequest> copies = new ArrayList<>();
    SlotSet remainingSlots = SteppedCluster.getSlotOfTag("s");
    cluster.startMoveAndHold(
        SLOTS.union(remainingSlots),
        request -> {
          if (request instanceof MoveRequest.Copy) {
            copies.add(request);
          }
          return request instanceof MoveRequest.Acquire;
        });
    int readyEntryCount = target.replica.log.size();
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    target.forceRecover(readyEntryCount);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(target.claimSlots(SLOTS).accepted()).isTrue();
    target.call("SET {t} new");

    target.mover.handleRequest(copies.getFirst(), _ -> {});
    assertTargetKeepsAdoptedAndRemainingRows(remainingSlots);
    cluster.finishMoves();
  }

  @Test
  void recoveredSourceDoesNotOverwriteSlotsThatTheTargetHasPartlyAdopted() {
    SlotSet remainingSlots = SteppedCluster.getSlotOfTag("s");
    cluster.startMoveAndHold(SLOTS.union(remainingSlots), MoveRequest.Acquire.class::isInstance);
    cluster.isHeld = message -> !message.target().equals(third.id);
    assertThat(target.claimSlots(SLOTS, source.id).accepted()).isTrue();
    target.call("SET {t} new");

    source.forceRecover(source.replica.log.size());
    cluster.isHeld = _ -> false;
    assertTargetKeepsAdoptedAndRemainingRows(remainingSlots);
    // The target has adopted its copy without the source's proof that it is complete.
    deleteRetainedRows();
    cluster.finishMoves();
  }

  private void assertTargetKeepsAdoptedAndRemainingRows(SlotSet remainingSlots) {
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(target.call("GET {t}")).isEqualTo("new");
    assertThat(target.claimSlots(remainingSlots).detail()).endsWith("with 1 keys");
    assertThat(target.call("GET {s}")).isEqualTo("kept");
  }

  @Test
  void versionsExceedThoseThatALostImportHadRaised() {
    third.forceRecover(third.replica.log.size());
    third.forceRecover(third.replica.log.size());
    third.call("DBSIZE");
    source.moveSlots(SLOTS, third);
    source.moveSlots(SteppedCluster.getSlotOfTag("s"), target);
    int entryCount = target.replica.log.size();
    third.moveSlots(SLOTS, target);
    target.call("SET {s} lost");
    long lostVersion = Long.parseLong(target.call("RJ.VERSION {s}"));

    target.forceRecover(entryCount);
    target.call("SET {s} new");
    assertThat(Long.parseLong(target.call("RJ.VERSION {s}"))).isGreaterThan(lostVersion);
  }

  @Test
  void mistakenClaimFailsIfTheSlotsPassThroughItsGroupDuringTheSurvey() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Acquire.class::isInstance);
    List<SteppedCluster.Message> surveys = new ArrayList<>();
    IntFunction<Predicate<SteppedCluster.Message>> createRoundFilter =
        roundIndex ->
            message -> {
              if (message.target().equals(source.id) && !surveys.contains(message)) {
                surveys.add(message);
              }
              return surveys.indexOf(message) == roundIndex;
            };
    cluster.isHeld = cluster.isHeld.or(createRoundFilter.apply(1));
    List<RequestResult> results = new ArrayList<>();
    target.mover.claimSlots(SLOTS, List.of(), results::add);
    cluster.runFor(Duration.ofMillis(10));
    cluster.isHeld = createRoundFilter.apply(1);
    cluster.finishMoves();
    // The third group answers the last round before it receives the slots.
    cluster.isHeld = createRoundFilter.apply(2);
    cluster.runFor(Duration.ofMillis(10));
    target.moveSlots(SLOTS, third);

    cluster.isHeld = _ -> false;
    cluster.runUntil(() -> !results.isEmpty());
    assertRefused(results.getFirst(), "owns or is moving some of slots");
  }

  @Test
  void twoGroupsCannotAdoptTheSameSlots() {
    int emptyEntryCount = target.replica.log.size();
    source.moveSlots(SLOTS, target);
    target.forceRecover(emptyEntryCount);
    cluster.finishMoves();

    List<RequestResult> results = new ArrayList<>();
    Stream.of(source, third)
        .forEach(group -> group.mover.claimSlots(SLOTS, List.of(), results::add));
    cluster.runUntil(() -> results.size() == 2);
    assertThat(results).filteredOn(RequestResult::accepted).hasSizeLessThan(2);
  }

  @Test
  void administratorConfirmsWithoutALostGroupAndAdoptsItsSlots() {
    source.moveSlots(SLOTS, target);
    target.call("SET {t} new");
    long lostVersion = Long.parseLong(target.call("RJ.VERSION {t}"));
    cluster.isHeld = message -> message.target().equals(target.id);
    source.forceRecover(source.replica.log.size());

    assertThat(source.claimSlots(SlotSet.EMPTY, target.id).accepted()).isTrue();
    assertThat(source.call("GET {s}")).isEqualTo("kept");
    assertThat(third.claimSlots(SLOTS, target.id).detail()).endsWith("with 0 keys");
    third.call("SET {t} again");
    assertThat(Long.parseLong(third.call("RJ.VERSION {t}"))).isGreaterThan(lostVersion);
  }
}
