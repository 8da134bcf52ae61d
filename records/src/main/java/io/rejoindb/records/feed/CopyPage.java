package io.rejoindb.records.feed;

import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.RecordCursor;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.ValueType;
import io.rejoindb.records.type.registry.ValueTypes;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.state.RowView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Existing records, as they are after the entry at {@code index}.
 *
 * @param next null after the last record
 */
record CopyPage(
    LogIndex index,
    long timeMillis,
    CopyPosition start,
    List<Change> writes,
    @Nullable CopyPosition next) {
  private static final int PAGE_BYTES = 512 << 10;

  /** Includes records that have expired but are not deleted: their expiry is a later change. */
  static CopyPage readPage(
      RowView snapshot, SlotSet slots, CopyPosition start, ReplyResources memory) {
    KeyspaceReader keyspace = new KeyspaceReader(snapshot, new ReadTime(() -> null));
    keyspace.beginRequest(memory);
    List<Change> writes = new ArrayList<>();
    CopyPosition next = null;
    for (Iterator<SlotRange> ranges = slots.ranges().iterator();
        next == null && ranges.hasNext(); ) {
      SlotRange range = ranges.next();
      RowRange rows =
          new RowRange(
                  CopyPosition.ofSlot(range.first()).recordKey(),
                  CopyPosition.ofSlot(range.last() + 1).recordKey())
              .startAt(start.recordKey());
      next = rows.isEmpty() ? null : readRange(keyspace, rows, start, writes);
    }
    return new CopyPage(
        snapshot.getAppliedIndex(), keyspace.getLoggedClockMillis(), start, writes, next);
  }

  /** Adds to {@code writes}, and returns where the page ends, or null if it has room left. */
  private static @Nullable CopyPosition readRange(
      KeyspaceReader keyspace, RowRange rows, CopyPosition start, List<Change> writes) {
    try (RecordCursor records = keyspace.openCursor(rows, ScanOrder.ASCENDING)) {
      for (StoredRecord header; (header = records.readNextStoredHeader()) != null; ) {
        if (keyspace.getReadBytes() >= PAGE_BYTES) {
          return CopyPosition.ofRecord(header.rowKey());
        }
        StoredRecord record = records.readBody(header);
        byte[] key = record.getKey();
        keyspace.countReadBytes(
            (long) ChangeDecoder.CHANGE_OVERHEAD_BYTES + key.length + record.row().length);
        byte[] position =
            record.rowKey().equals(start.recordKey()) ? start.elementPosition() : new byte[0];
        ValueType.Part part =
            ValueTypes.getType(record).readPart(keyspace, record, position, PAGE_BYTES);
        writes.add(part.write());
        if (part.nextPosition() != null) {
          return new CopyPosition(record.rowKey(), part.nextPosition());
        }
      }
    }
    return null;
  }
}
