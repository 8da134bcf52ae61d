package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.VersionEpochs;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends a group's disputes at an administrator's request. The group gives up the slots whose other
 * owner answers, and the disputed ones of which a move has a competing copy. It keeps those whose
 * other owner is lost.
 */
final class DisputeResolver {
  private final MoveContext context;
  private final StoredDisputes storedDisputes;
  private final SlotOwnership initialOwnership;
  private final Consumer<RequestResult> callback;
  private final Consumer<RequestResult> onNoDispute;
  private final GroupSurvey survey;
  private final @Nullable SlotSet selectedSlots;
  private SlotSet slots;

  /** If no slot is disputed, {@code onNoDispute} gets the refusal instead of {@code callback}. */
  DisputeResolver(
      MoveContext context,
      StoredDisputes storedDisputes,
      List<GroupId> lostGroups,
      @Nullable SlotSet selectedSlots,
      Consumer<RequestResult> callback,
      Consumer<RequestResult> onNoDispute) {
    this.context = context;
    this.storedDisputes = storedDisputes;
    initialOwnership = context.getCommittedOwnership();
    slots = context.writer.getDisputedSlots();
    this.selectedSlots = selectedSlots;
    this.callback = callback;
    this.onNoDispute = onNoDispute;
    survey =
        new GroupSurvey(
            context, initialOwnership.getOwnedSlots(), lostGroups::contains, this::handleReports);
  }

  /** After an accepted result, the group may need the confirmation that releases the slots. */
  void start(long timeoutNanos) {
    survey.start(timeoutNanos, reason -> callback.accept(RequestResult.reject(reason)));
  }

  private void handleReports(List<MoveReply.Report> reports) {
    SlotOwnership own = context.getCommittedOwnership();
    for (MoveReply.Report report : reports) {
      slots =
          slots.union(
              SlotSet.ofBits(
                  DisputeMonitor.findDuplicatedSlots(initialOwnership, own, report.ownership())));
    }
    if (selectedSlots != null) {
      slots = slots.intersect(selectedSlots);
    }
    RequestResult refusal = findRefusal(own, reports);
    if (refusal == null && selectedSlots == null) {
      refusal = findSelectionRefusal(own, reports);
    }
    if (refusal != null) {
      callback.accept(refusal);
    } else if (slots.isEmpty()) {
      onNoDispute.accept(
          RequestResult.reject(
              "group %s has no disputed slots%s"
                  .formatted(context.group, selectedSlots == null ? "" : " in " + selectedSlots)));
    } else {
      raiseVersions(reports, 0);
    }
  }

  /** Makes the other owners, from {@code reportIndex} on, continue after this group's versions. */
  private void raiseVersions(List<MoveReply.Report> reports, int reportIndex) {
    if (reportIndex == reports.size()) {
      raiseEpochs(reports, 0);
      return;
    }
    MoveReply.Report report = reports.get(reportIndex);
    SlotSet shared =
        report.ownership().moves().stream()
            .filter(SlotMove::isImport)
            .map(SlotMove::slots)
            .reduce(report.ownership().getOwnedSlots(), SlotSet::union)
            .intersect(slots);
    if (shared.isEmpty()) {
      raiseVersions(reports, reportIndex + 1);
      return;
    }
    long version =
        VersionEpochs.computeAdoptionVersion(
            SlotRows.getLastVersion(context.writer.getKeyspace()), context.port.drawMoveId());
    context.sendRequest(
        report.group(),
        new MoveRequest.Survey(
            new MoveReply.Report(
                context.group,
                context.getHistory(),
                context.getCommittedOwnership(),
                shared,
                version)),
        reply -> {
          if (reply instanceof MoveReply.Report) {
            raiseVersions(reports, reportIndex + 1);
          } else {
            callback.accept(
                RequestResult.reject(
                    "no leader of group %s answered; run again".formatted(report.group())));
          }
        });
  }

  /**
   * Gives the other owners, from {@code reportIndex} on, a higher epoch than this group's. This
   * group then yields to them again if a forced recovery loses the resolution.
   */
  private void raiseEpochs(List<MoveReply.Report> reports, int reportIndex) {
    if (reportIndex == reports.size()) {
      context.commitStep(keyspace -> resolveDisputes(keyspace, reports), callback);
      return;
    }
    MoveReply.Report report = reports.get(reportIndex);
    SlotOwnership other = report.ownership();
    SlotSet yielded =
        filterSlots(
            other.getOwnedSlots().intersect(slots),
            slot -> other.getEpoch(slot) <= initialOwnership.getEpoch(slot));
    if (yielded.isEmpty()) {
      raiseEpochs(reports, reportIndex + 1);
      return;
    }
    long epoch =
        SlotAssignment.computeAdoptionEpoch(
            OwnershipConfirmer.findHighestEpoch(context, reports, yielded));
    context.sendRequest(
        report.group(),
        new MoveRequest.Acquire(
            SlotMove.createYield(context.port.drawMoveId(), yielded, report.group(), epoch, 0)),
        reply -> {
          if (reply == MoveReply.Status.ACQUIRED) {
            raiseEpochs(reports, reportIndex + 1);
          } else {
            callback.accept(
                RequestResult.reject(
                    "group %s has not taken over slots %s; it needs a leader of this release, and no move of them; run again"
                        .formatted(report.group(), yielded)));
          }
        });
  }

  private @Nullable RequestResult findRefusal(SlotOwnership own, List<MoveReply.Report> reports) {
    if (own.needsConfirmation()
        || !own.getOwnedSlots().containsAll(slots)
        || own.moves().stream().anyMatch(SlotMove::isUndecided)
        || reports.stream().anyMatch(report -> report.ownership().needsConfirmation())) {
      return RequestResult.reject(
          "a group is confirming its slots, or group %s is moving some; run again afterwards"
              .formatted(context.group));
    }
    return null;
  }

  /**
   * Requires {@link #selectedSlots} for deleting served rows, or the copies of several disputes, or
   * one together with retained rows. The group may be the claimant in one dispute and the former
   * owner in another.
   */
  private @Nullable RequestResult findSelectionRefusal(
      SlotOwnership own, List<MoveReply.Report> reports) {
    SlotSet yielded = findYieldedSlots(own, reports);
    if (yielded.isEmpty()) {
      return null;
    }
    SlotOwnership lastServed = storedDisputes.restoreEpochs(own);
    IntPredicate isOutranked =
        slot ->
            reports.stream()
                .anyMatch(report -> report.ownership().getEpoch(slot) > lastServed.getEpoch(slot));
    // An outranked slot is disputed as soon as the hint arrives.
    SlotSet served =
        filterSlots(yielded.subtract(context.writer.getDisputedSlots()), isOutranked.negate());
    if (!served.isEmpty()) {
      return RequestResult.reject(
          "group %s serves slots %s, and would delete its rows of slots %s; name the slots to delete with --slots"
              .formatted(context.group, served, yielded));
    }
    int firstSlot = yielded.ranges().getFirst().first();
    SlotSet otherSlots =
        filterSlots(
            yielded,
            slot ->
                isOutranked.test(slot) != isOutranked.test(firstSlot)
                    || SlotAssignment.differsByAdoption(
                        lastServed.getEpoch(slot), lastServed.getEpoch(firstSlot)));
    for (SlotMove move : own.moves()) {
      if (move.step() == SlotMove.Step.RELEASED) {
        otherSlots = otherSlots.union(move.slots());
      }
    }
    return otherSlots.isEmpty()
        ? null
        : RequestResult.reject(
            "slots %s and slots %s of group %s may be in different disputes; name the slots to delete with --slots"
                .formatted(yielded.subtract(otherSlots), otherSlots, context.group));
  }

  private static SlotSet filterSlots(SlotSet candidates, IntPredicate predicate) {
    return SlotSet.ofBits(
        candidates.toBits().stream()
            .filter(predicate)
            .collect(BitSet::new, BitSet::set, BitSet::or));
  }

  private SlotSet findYieldedSlots(SlotOwnership own, List<MoveReply.Report> reports) {
    return reports.stream()
        .map(report -> report.ownership().getOwnedSlots())
        .reduce(storedDisputes.findContestedSlots(own, reports), SlotSet::union)
        .intersect(slots);
  }

  private RequestResult resolveDisputes(KeyspaceWriter keyspace, List<MoveReply.Report> reports) {
    SlotOwnership own = keyspace.getOwnership();
    RequestResult refusal = findRefusal(own, reports);
    if (refusal != null) {
      return refusal;
    }
    SlotSet yielded = findYieldedSlots(own, reports);
    storedDisputes.removeSlots(keyspace, slots);
    if (!yielded.isEmpty()) {
      // The lowest epoch marks the rows as older than those of any other owner.
      own = own.assignSlots(yielded, 0, null).withNeedsConfirmation(true);
    }
    SlotSet kept = slots.subtract(yielded);
    if (!kept.isEmpty()) {
      // A forced recovery may have lost another group's writes to these slots.
      reports.forEach(report -> SlotRows.raiseLastVersion(keyspace, report.lastVersion()));
    }
    long highestEpoch = OwnershipConfirmer.findHighestEpoch(context, reports, kept);
    long epoch =
        OwnershipConfirmer.chooseGeneration(
            context, survey, reports, SlotAssignment.computeAdoptionEpoch(highestEpoch));
    keyspace.setOwnership(own.assignSlots(kept, epoch, null), slots);
    return RequestResult.accept("the disputes about slots %s have ended".formatted(slots));
  }
}
