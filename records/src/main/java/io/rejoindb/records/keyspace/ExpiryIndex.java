package io.rejoindb.records.keyspace;

import io.rejoindb.records.store.RowCursor;
import io.rejoindb.records.store.RowFamily;
import io.rejoindb.records.store.RowKey;
import io.rejoindb.records.store.RowOverlay;
import io.rejoindb.records.store.RowRange;
import io.rejoindb.records.store.ScanOrder;
import java.util.ArrayList;
import java.util.List;

/** The keys that expire, ordered by time. */
final class ExpiryIndex {
  private static final int MAX_BATCH_SIZE = 512;

  /** How far a search looks ahead, which bounds the tombstones that it has to skip. */
  private static final long LOOKAHEAD_MILLIS = 60_000;

  private static final byte[] LOWEST_KEY = {};

  private final RowOverlay overlay;

  /** No row is below this key, so a search does not pass the tombstones of earlier ones. */
  private RowKey lowerBound = RowKeys.forExpiry(0, LOWEST_KEY);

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
    }
  }

  /** Makes this the index of a fork, whose lower bound covers only the rows that it adds. */
  void ignoreStoredRows() {
    lowerBound = RowFamily.EXPIRY.getRange().end();
  }

  void includeRowsOf(ExpiryIndex forkIndex) {
    includeKey(forkIndex.lowerBound);
  }

  private void includeKey(RowKey indexKey) {
    if (indexKey.compareTo(lowerBound) < 0) {
      lowerBound = indexKey;
    }
  }

  /** Returns the first keys that expire at or before {@code timeMillis}. */
  List<byte[]> findExpiredKeys(long timeMillis) {
    List<byte[]> keys = new ArrayList<>();
    RowRange range =
        new RowRange(lowerBound, RowKeys.forExpiry(timeMillis + LOOKAHEAD_MILLIS, LOWEST_KEY));
    try (RowCursor rows = overlay.openCursor(range, ScanOrder.ASCENDING)) {
      boolean hasRow = rows.advance();
      lowerBound = hasRow ? rows.getKey() : range.end();
      while (hasRow
          && keys.size() < MAX_BATCH_SIZE
          && RowKeys.getExpiryTime(rows.getKey()) <= timeMillis) {
        keys.add(rows.getKey().getSuffix(RowKeys.EXPIRY_KEY_OFFSET));
        hasRow = rows.advance();
      }
    }
    return keys;
  }
}
