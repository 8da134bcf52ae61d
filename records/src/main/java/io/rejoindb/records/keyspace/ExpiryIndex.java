package io.rejoindb.records.keyspace;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.overlay.RowOverlay;
import java.util.ArrayList;
import java.util.List;

/** The keys that expire, ordered by time. */
final class ExpiryIndex {
  private static final int MAX_BATCH_SIZE = 512;

  /** How far a search looks ahead, which bounds the tombstones that it has to skip. */
  private static final long LOOKAHEAD_MILLIS = 60_000;

  private static final byte[] LOWEST_KEY = {};

  /** The open scans, whose bounds must cover the added rows. */
  final List<SlotExpiryScan> slotScans = new ArrayList<>();

  private final RowOverlay overlay;

  /**
   * No row of a served slot is below this key, so a search does not pass the tombstones of earlier
   * ones.
   */
  private RowKey lowerBound = RowKeys.forExpiry(0, LOWEST_KEY);

  /** The lowest row that a search has passed because the group did not serve its slot. */
  private RowKey lowestSkippedKey = RowFamily.EXPIRY.getRange().end();

  ExpiryIndex(RowOverlay overlay) {
    this.overlay = overlay;
  }

  /** Returns a time before which no stored record expires. */
  long getEarliestTime() {
    return RowKeys.getExpiryTime(lowerBound);
  }

  void updateRow(RowKey recordKey, long oldTime, long newTime) {
    if (oldTime == newTime) {
      return;
    }
    byte[] key = recordKey.getSuffix(RowKeys.RECORD_KEY_OFFSET);
    if (oldTime != StoredRecord.NO_EXPIRY) {
      overlay.deleteRow(RowKeys.forExpiry(oldTime, key));
    }
    if (newTime != StoredRecord.NO_EXPIRY) {
      RowKey indexKey = RowKeys.forExpiry(newTime, key);
      overlay.putRow(indexKey, new byte[0]);
      includeKey(indexKey);
      for (int index = 0; index < slotScans.size(); index++) {
        slotScans.get(index).includeRow(indexKey, key);
      }
    }
  }

  RowKey getLowerBound() {
    return lowerBound;
  }

  static RowRange createSearchRange(RowKey startKey, long timeMillis) {
    return new RowRange(startKey, RowKeys.forExpiry(timeMillis + LOOKAHEAD_MILLIS, LOWEST_KEY));
  }

  /** Makes this the index of a fork, whose lower bound covers only the rows that it adds. */
  void ignoreStoredRows() {
    lowerBound = RowFamily.EXPIRY.getRange().end();
  }

  void includeRowsOf(ExpiryIndex forkIndex) {
    includeKey(forkIndex.lowerBound);
    slotScans.forEach(scan -> scan.includeRowsFrom(forkIndex.lowerBound));
  }

  void includeSkippedRows() {
    includeKey(lowestSkippedKey);
    lowestSkippedKey = RowFamily.EXPIRY.getRange().end();
  }

  private void includeKey(RowKey indexKey) {
    if (indexKey.compareTo(lowerBound) < 0) {
      lowerBound = indexKey;
    }
  }

  /** Returns those of the first keys that expire by {@code timeMillis} whose slots are served. */
  List<byte[]> findExpiredKeys(long timeMillis, SlotOwnership ownership) {
    List<byte[]> keys = new ArrayList<>();
    RowRange range = createSearchRange(lowerBound, timeMillis);
    try (RowCursor rows = overlay.openCursor(range, ScanOrder.ASCENDING)) {
      boolean hasRow = rows.advance();
      // The bound moves last, so that a search that misses the cache is repeated on the same range.
      RowKey firstServedKey = hasRow ? rows.getKey() : range.end();
      for (int count = 0;
          hasRow && count < MAX_BATCH_SIZE && RowKeys.getExpiryTime(rows.getKey()) <= timeMillis;
          count++) {
        byte[] key = rows.getKey().getSuffix(RowKeys.EXPIRY_KEY_OFFSET);
        if (ownership.servesSlot(HashSlots.computeSlot(key))) {
          keys.add(key);
        } else if (rows.getKey().compareTo(lowestSkippedKey) < 0) {
          lowestSkippedKey = rows.getKey();
        }
        hasRow = rows.advance();
        if (keys.isEmpty()) {
          firstServedKey = hasRow ? rows.getKey() : range.end();
        }
      }
      lowerBound = firstServedKey;
    }
    return keys;
  }
}
