package io.rejoindb.records.keyspace;

import io.rejoindb.config.SlotSet;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Finds the expired keys of some served slots. It passes the keys of other slots, also those that
 * expire later, so it gets ahead of the logged clock however many of them are due.
 */
public final class SlotExpiryScan {
  private static final int MAX_ROW_COUNT = 512;
  private static final int MAX_SKIPPED_ROW_COUNT = 1 << 18;

  private final KeyspaceWriter keyspace;
  private final SlotSet slots;

  /** No expiry row of {@link #slots} is below this key. */
  private RowKey lowerBound;

  /** Each write updates the scan until {@link #close}. */
  public SlotExpiryScan(KeyspaceWriter keyspace, SlotSet slots) {
    this.keyspace = keyspace;
    this.slots = slots;
    lowerBound = keyspace.expiryIndex.getLowerBound();
    keyspace.expiryIndex.slotScans.add(this);
  }

  public void close() {
    keyspace.expiryIndex.slotScans.remove(this);
  }

  /** Returns false if no record of the slots has expired by the logged clock. */
  public boolean mayHaveExpiredKeys() {
    RowKey servedBound = keyspace.expiryIndex.getLowerBound();
    if (servedBound.compareTo(lowerBound) > 0) {
      lowerBound = servedBound;
    }
    return RowKeys.getExpiryTime(lowerBound) <= keyspace.getLoggedClockMillis();
  }

  /** Returns those of the next keys of the slots that expire by {@code timeMillis}. */
  public List<byte[]> findExpiredKeys(long timeMillis) {
    List<byte[]> keys = new ArrayList<>();
    RowRange range = ExpiryIndex.createSearchRange(lowerBound, timeMillis);
    RowKey firstKey = range.end();
    try (RowCursor rows = keyspace.overlay.openCursor(range, ScanOrder.ASCENDING)) {
      for (int count = 1; rows.advance(); count++) {
        byte[] key = rows.getKey().getSuffix(RowKeys.EXPIRY_KEY_OFFSET);
        boolean isSelected = slots.contains(HashSlots.computeSlot(key));
        boolean isLast = count == MAX_ROW_COUNT;
        if (keys.isEmpty() && (isSelected || isLast)) {
          firstKey = rows.getKey();
        }
        if (isLast || (isSelected && RowKeys.getExpiryTime(rows.getKey()) > timeMillis)) {
          break;
        }
        if (isSelected) {
          keys.add(key);
        }
      }
    }
    lowerBound = firstKey;
    return keys;
  }

  /**
   * Starts to pass many rows of other slots at once. Returns the reader for a snapshot that
   * includes the open entry; {@link #finishSkip} takes its result.
   */
  public Function<RowReader, RowKey> startSkip() {
    RowRange range = ExpiryIndex.createSearchRange(lowerBound, keyspace.getLoggedClockMillis());
    // Until finishSkip, the bound covers only the rows that are added.
    lowerBound = range.end();
    return snapshot -> {
      try (RowCursor rows = snapshot.openCursor(range, ScanOrder.ASCENDING)) {
        for (int count = 1; rows.advance(); count++) {
          byte[] key = rows.getKey().getSuffix(RowKeys.EXPIRY_KEY_OFFSET);
          if (count == MAX_SKIPPED_ROW_COUNT || slots.contains(HashSlots.computeSlot(key))) {
            return rows.getKey();
          }
        }
        return range.end();
      }
    };
  }

  public void finishSkip(RowKey firstKey) {
    includeRowsFrom(firstKey);
  }

  /** Takes the new expiry row {@code indexKey} of the record {@code key} into account. */
  void includeRow(RowKey indexKey, byte[] key) {
    if (indexKey.compareTo(lowerBound) < 0 && slots.contains(HashSlots.computeSlot(key))) {
      lowerBound = indexKey;
    }
  }

  /** Takes new expiry rows of any slot from {@code indexKey} on into account. */
  void includeRowsFrom(RowKey indexKey) {
    if (indexKey.compareTo(lowerBound) < 0) {
      lowerBound = indexKey;
    }
  }
}
