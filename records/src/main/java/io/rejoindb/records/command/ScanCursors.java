package io.rejoindb.records.command;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.RecordCursor;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.util.LinkedHashMap;

/**
 * Maps between {@code SCAN} cursors and row keys, with no state that a failover could lose.
 *
 * <p>Clients need a cursor to be a number, so it cannot hold a key. It holds a slot and, if a page
 * ended inside that slot, a fingerprint of the next key. The key is found again in a small table of
 * recent cursors, or else by searching the slot. If it has been deleted, the slot starts over,
 * which only repeats keys, as {@code SCAN} may.
 */
final class ScanCursors {
  static final long AMBIGUOUS_CURSOR = -1;

  /** With 14 bits for the slot, a cursor is below 2^53, so it survives JavaScript's numbers. */
  private static final int FINGERPRINT_BITS = 39;

  private static final long FINGERPRINT_MASK = (1L << FINGERPRINT_BITS) - 1;
  private static final int MAX_RECENT_COUNT = 1024;

  /** Only a cache: a cursor is a function of its key, so this is valid for any store. */
  private final LinkedHashMap<Long, RowKey> recentKeys = new LinkedHashMap<>();

  /**
   * Returns the cursor at which {@code record} comes next, or {@link #AMBIGUOUS_CURSOR} if a recent
   * one of another key is equal. It is never 0 after the first page.
   */
  long createCursor(StoredRecord record, boolean isFirstInSlot) {
    if (isFirstInSlot) {
      return createCursor(record.getSlot());
    }
    long cursor = computeCursor(record);
    synchronized (recentKeys) {
      RowKey earlierKey = recentKeys.putIfAbsent(cursor, record.rowKey());
      if (earlierKey != null && !earlierKey.equals(record.rowKey())) {
        return AMBIGUOUS_CURSOR;
      }
      if (recentKeys.size() > MAX_RECENT_COUNT) {
        recentKeys.pollFirstEntry();
      }
    }
    return cursor;
  }

  /** Returns the cursor at the start of {@code slot}. */
  static long createCursor(int slot) {
    return (long) slot << FINGERPRINT_BITS;
  }

  /** Returns the slot count for a cursor beyond the last slot. */
  static int getSlot(long cursor) {
    return (int) Math.min(cursor >>> FINGERPRINT_BITS, HashSlots.SLOT_COUNT);
  }

  /** Returns the row key at which the scan continues. */
  RowKey findStart(KeyspaceReader keyspace, long cursor) {
    int slot = getSlot(cursor);
    RowKey slotStart = RowKeys.forRecord(slot, new byte[0]);
    if ((cursor & FINGERPRINT_MASK) == 0) {
      return slotStart;
    }
    synchronized (recentKeys) {
      RowKey recentKey = recentKeys.get(cursor);
      if (recentKey != null) {
        return recentKey;
      }
    }
    RowRange slotRange = RowRange.ofPrefix(slotStart.bytes());
    try (RecordCursor records = keyspace.openCursor(slotRange, ScanOrder.ASCENDING)) {
      for (StoredRecord record; (record = records.readNextStoredHeader()) != null; ) {
        if (computeCursor(record) == cursor) {
          return record.rowKey();
        }
      }
    }
    return slotStart;
  }

  private static long computeCursor(StoredRecord record) {
    long fingerprint = Fingerprints.compute(record.rowKey().bytes()) & FINGERPRINT_MASK;
    return (long) record.getSlot() << FINGERPRINT_BITS | Math.max(1, fingerprint);
  }
}
