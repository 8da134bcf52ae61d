package io.rejoindb.records.moves;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.ReportedDisputeRow;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Passes the reported disputes from one leader to the next through the {@link ReportedDisputeRow}.
 * An inherited dispute needs no hint, and lasts until its group's report or a resolution ends it.
 */
final class InheritedDisputes {
  /** The disputes of earlier leaders that have not ended. */
  final Map<GroupId, SlotSet> slotsByGroup = new TreeMap<>();

  private final MoveContext context;
  private Map<GroupId, SlotSet> loggedSlotsByGroup;

  InheritedDisputes(MoveContext context) {
    this.context = context;
    KeyspaceWriter keyspace = context.writer.getKeyspace();
    loggedSlotsByGroup = keyspace.getInitialReportedDisputes();
    // A confirmation or a restore determines the disputes of a new history.
    if (!keyspace.startsHistory()) {
      slotsByGroup.putAll(loggedSlotsByGroup);
    }
  }

  /** Logs the inherited disputes and {@code reportedSlotsByGroup}, and returns all their slots. */
  SlotSet logDisputes(Map<GroupId, BitSet> reportedSlotsByGroup) {
    slotsByGroup.replaceAll(
        (_, slots) -> slots.intersect(context.getCommittedOwnership().getOwnedSlots()));
    slotsByGroup.values().removeIf(SlotSet::isEmpty);
    slotsByGroup.keySet().removeIf(context.port::isRemoved);
    Map<GroupId, SlotSet> current = new TreeMap<>(slotsByGroup);
    reportedSlotsByGroup.forEach(
        (group, slots) -> current.merge(group, SlotSet.ofBits(slots), SlotSet::union));
    current.values().removeIf(SlotSet::isEmpty);
    if (!current.equals(loggedSlotsByGroup)
        && context.writer.getKeyspace().getFormat().isAtLeast(GroupFormat.SLOT_TAGS)) {
      loggedSlotsByGroup = current;
      // Tasks of different queues have no order, so each writes the latest value.
      context
          .writer
          .openQueue()
          .addTask(keyspace -> {
            ReportedDisputeRow.writeRow(keyspace, loggedSlotsByGroup);
            context.runAfterCommit(() -> {});
          });
    }
    return current.values().stream().reduce(SlotSet.EMPTY, SlotSet::union);
  }
}
