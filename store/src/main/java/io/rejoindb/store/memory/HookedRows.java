package io.rejoindb.store.memory;

import io.rejoindb.store.ForwardingCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import org.jspecify.annotations.Nullable;

/** Runs {@code beforeRead}, which may throw, before each lookup and each step of a cursor. */
record HookedRows(RowReader rows, Runnable beforeRead) implements RowReader {
  @Override
  public byte @Nullable [] getValue(RowKey key) {
    beforeRead.run();
    return rows.getValue(key);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    return new ForwardingCursor(rows.openCursor(range, order)) {
      @Override
      public boolean advance() {
        beforeRead.run();
        return super.advance();
      }
    };
  }
}
