package io.rejoindb.records.moves;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deletes, at an administrator's request, the released rows of slots that other groups own. An
 * {@link Exporter} retains such rows unless it has proof that the owner continues them.
 */
final class RetainedRows {
  private final MoveContext context;
  private final List<GroupId> lostGroups;
  private final long timeoutNanos;

  RetainedRows(MoveContext context, List<GroupId> lostGroups, long timeoutNanos) {
    this.context = context;
    this.lostGroups = lostGroups;
    this.timeoutNanos = timeoutNanos;
  }

  /**
   * Passes {@code defaultResult} to {@code callback} if no such release is within {@code
   * selectedSlots}.
   */
  void deleteRows(
      SlotSet selectedSlots, RequestResult defaultResult, Consumer<RequestResult> callback) {
    List<SlotMove> releases =
        context.getCommittedOwnership().moves().stream()
            .filter(move -> move.step() == SlotMove.Step.RELEASED)
            .filter(move -> selectedSlots.containsAll(move.slots()))
            .toList();
    SlotSet slots = releases.stream().map(SlotMove::slots).reduce(SlotSet.EMPTY, SlotSet::union);
    if (slots.isEmpty()) {
      callback.accept(defaultResult);
      return;
    }
    Consumer<List<MoveReply.Report>> onReports =
        reports ->
            context.commitStep(
                keyspace -> startDrops(keyspace, releases, reports, defaultResult), callback);
    new GroupSurvey(context, slots, lostGroups::contains, onReports)
        .start(timeoutNanos, reason -> callback.accept(RequestResult.reject(reason)));
  }

  private RequestResult startDrops(
      KeyspaceWriter keyspace,
      List<SlotMove> releases,
      List<MoveReply.Report> reports,
      RequestResult defaultResult) {
    SlotSet ownedElsewhere =
        reports.stream()
            .map(report -> report.ownership().getConfirmedSlots())
            .reduce(SlotSet.EMPTY, SlotSet::union);
    SlotSet dropped = SlotSet.EMPTY;
    for (SlotMove move : releases) {
      if (ownedElsewhere.containsAll(move.slots())
          && move.equals(keyspace.getOwnership().findMove(move.id()))) {
        SlotTransfers.putMove(keyspace, move.withStep(SlotMove.Step.DROPPING));
        dropped = dropped.union(move.slots());
      }
    }
    return dropped.isEmpty()
        ? defaultResult
        : RequestResult.accept(
            "group %s owns slots %s, and deletes its rows of slots %s"
                .formatted(context.group, keyspace.getOwnership().getOwnedSlots(), dropped));
  }
}
