package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.List;
import java.util.function.Consumer;

/**
 * Ends the disputes that a {@link DisputeMonitor} has found, at an administrator's request. The
 * group gives up the slots whose other owner answers, and keeps those whose other owner is lost.
 */
final class DisputeResolver {
  private final MoveContext context;
  private final SlotSet slots;
  private final Consumer<RequestResult> callback;

  DisputeResolver(MoveContext context, Consumer<RequestResult> callback) {
    this.context = context;
    slots = context.writer.getDisputedSlots();
    this.callback = callback;
  }

  /** After an accepted result, the group may need the confirmation that releases the slots. */
  void start(List<GroupId> lostGroups, long timeoutNanos) {
    if (slots.isEmpty()) {
      callback.accept(
          RequestResult.reject("group %s has no disputed slots".formatted(context.group)));
      return;
    }
    GroupSurvey survey =
        new GroupSurvey(
            context,
            slots,
            lostGroups::contains,
            reports ->
                context.commitStep(keyspace -> resolveDisputes(keyspace, reports), callback));
    survey.start(timeoutNanos, reason -> callback.accept(RequestResult.reject(reason)));
  }

  private RequestResult resolveDisputes(KeyspaceWriter keyspace, List<MoveReply.Report> reports) {
    SlotOwnership own = keyspace.getOwnership();
    if (own.needsConfirmation()
        || !own.getOwnedSlots().containsAll(slots)
        || own.moves().stream().anyMatch(SlotMove::isUndecided)
        || reports.stream().anyMatch(report -> report.ownership().needsConfirmation())) {
      return RequestResult.reject(
          "a group is confirming its slots, or group %s is moving some; run again afterwards"
              .formatted(context.group));
    }
    SlotSet kept = slots;
    for (MoveReply.Report report : reports) {
      SlotSet yielded = report.ownership().getOwnedSlots().intersect(slots);
      if (!yielded.isEmpty()) {
        // The lowest epoch marks the rows as older than those of any other owner.
        own = own.assignSlots(yielded, 0, null).withNeedsConfirmation(true);
        kept = kept.subtract(yielded);
      }
    }
    long highestEpoch = OwnershipConfirmer.findHighestEpoch(context, reports, kept);
    keyspace.setOwnership(
        own.assignSlots(kept, SlotAssignment.computeAdoptionEpoch(highestEpoch), null), slots);
    return RequestResult.accept("the disputes about slots %s have ended".formatted(slots));
  }
}
