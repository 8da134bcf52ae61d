package io.rejoindb.records.execution.write;

import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import org.jspecify.annotations.Nullable;

/** A read of the write executor that missed the cache, for a worker to repeat. */
sealed interface MissedRead {
  /** Reads the least with which the executor gets past the miss. */
  void repeatRead(RowReader rows);

  /** Reads the rows that the executor will probably need next. */
  default void readAhead(RowReader rows) {}

  record Lookup(RowKey key) implements MissedRead {
    @Override
    public void repeatRead(RowReader rows) {
      var _ = rows.getValue(key);
    }
  }

  /**
   * The first {@code rowCount} rows of a scan.
   *
   * @param valueKey the key of the last row if only its value was missing, and otherwise null
   */
  record Scan(RowRange range, ScanOrder order, long rowCount, @Nullable RowKey valueKey)
      implements MissedRead {
    /** Each fetch of one scan reads this many times the rows that the last attempt needed. */
    private static final int GROWTH_FACTOR = 4;

    @Override
    public void repeatRead(RowReader rows) {
      if (valueKey == null) {
        scanRows(rows, rowCount);
      } else {
        var _ = rows.getValue(valueKey);
      }
    }

    @Override
    public void readAhead(RowReader rows) {
      // The dry run decides how far a scan that has only just begun goes.
      if (rowCount > 1 || valueKey != null) {
        scanRows(rows, GROWTH_FACTOR * rowCount);
      }
    }

    private void scanRows(RowReader rows, long maxRowCount) {
      try (RowCursor cursor = rows.openCursor(range, order)) {
        for (long count = 0; count < maxRowCount && cursor.advance(); count++) {
          if (valueKey != null) {
            var _ = cursor.getValue();
          }
        }
      }
    }
  }
}
