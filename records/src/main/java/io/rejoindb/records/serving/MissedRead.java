package io.rejoindb.records.serving;

import io.rejoindb.records.store.RowCursor;
import io.rejoindb.records.store.RowKey;
import io.rejoindb.records.store.RowRange;
import io.rejoindb.records.store.RowReader;
import io.rejoindb.records.store.ScanOrder;

/** A read of the write executor that missed the cache, for a worker to repeat. */
sealed interface MissedRead {
  void repeatRead(RowReader rows);

  record Lookup(RowKey key) implements MissedRead {
    @Override
    public void repeatRead(RowReader rows) {
      var _ = rows.getValue(key);
    }
  }

  /** The first {@code rowCount} rows of a scan. */
  record Scan(RowRange range, ScanOrder order, long rowCount) implements MissedRead {
    @Override
    public void repeatRead(RowReader rows) {
      try (RowCursor cursor = rows.openCursor(range, order)) {
        for (long count = 0; count < rowCount && cursor.advance(); count++) {
          var _ = cursor.getValue();
        }
      }
    }
  }
}
