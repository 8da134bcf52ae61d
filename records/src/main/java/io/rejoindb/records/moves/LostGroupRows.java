package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.store.RowFamily;
import io.rejoindb.records.store.RowKey;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * For each generation of epochs that this group has started, the groups without which it did so.
 * Earlier builds ignore these rows. Only a task may read or write them.
 */
final class LostGroupRows {
  static final LostGroupRows EMPTY = new LostGroupRows(Map.of());

  private final Map<Long, BitSet> groupIdsByGeneration;

  private LostGroupRows(Map<Long, BitSet> groupIdsByGeneration) {
    this.groupIdsByGeneration = groupIdsByGeneration;
  }

  static LostGroupRows readRows(KeyspaceWriter keyspace) {
    long lastGeneration =
        SlotAssignment.getGeneration(keyspace.getOwnership().getHighestEpoch(SlotSet.ALL));
    Map<Long, BitSet> groupIdsByGeneration = new HashMap<>();
    for (long generation = 1; generation <= lastGeneration; generation++) {
      byte[] row = SlotRows.readRow(keyspace, createKey(generation));
      if (row != null) {
        groupIdsByGeneration.put(generation, BitSet.valueOf(row));
      }
    }
    return new LostGroupRows(groupIdsByGeneration);
  }

  static void writeRow(KeyspaceWriter keyspace, long epoch, Collection<GroupId> skippedGroups) {
    BitSet groupIds = new BitSet();
    skippedGroups.forEach(group -> groupIds.set(group.value()));
    SlotRows.insertRow(
        keyspace, createKey(SlotAssignment.getGeneration(epoch)), groupIds.toByteArray());
  }

  /**
   * Returns whether {@code owner}, with an {@code epoch} below {@code ownEpoch}, must have its
   * slots from a sibling of this group's history. It is no returned lost group if it has answered
   * every step between the two epochs.
   */
  boolean isFromSiblingHistory(GroupId owner, long epoch, long ownEpoch) {
    return epoch < ownEpoch
        && SlotAssignment.followsConfirmation(epoch)
        && LongStream.rangeClosed(
                SlotAssignment.getGeneration(epoch) + 1, SlotAssignment.getGeneration(ownEpoch))
            .allMatch(generation -> {
              BitSet groupIds = groupIdsByGeneration.get(generation);
              return groupIds != null && !groupIds.get(owner.value());
            });
  }

  private static RowKey createKey(long generation) {
    return RowKey.of(
        RowFamily.METADATA.allocateKey(1 + Long.BYTES).put((byte) 'l').putLong(generation));
  }
}
