package io.rejoindb.records.reply;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import org.jspecify.annotations.Nullable;

/** Reads elements from the rows of one range, in ascending order, with no cursor between slices. */
public abstract class RowScanReader extends ElementReader {
  private RowRange remainingRange;
  private @Nullable RowCursor cursor;
  private @Nullable RowKey currentKey;
  private boolean isRowConsumed;

  protected RowScanReader(RowRange range) {
    remainingRange = range;
  }

  /** Returns a cursor at the first row that is not consumed, which must exist. */
  protected final RowCursor seekRow(KeyspaceReader keyspace) {
    if (cursor == null) {
      cursor = keyspace.getRows().openCursor(remainingRange, ScanOrder.ASCENDING);
    } else if (!isRowConsumed) {
      return cursor;
    }
    if (!cursor.advance()) {
      throw new IllegalStateException("a range has fewer rows than its reply has announced");
    }
    currentKey = cursor.getKey();
    isRowConsumed = false;
    return cursor;
  }

  /** Returns the key of the row that {@link #seekRow} has found. */
  protected final RowKey getRowKey() {
    return requireNonNull(currentKey);
  }

  protected final void consumeRow() {
    isRowConsumed = true;
  }

  @Override
  protected final void suspend() {
    if (currentKey != null) {
      remainingRange =
          remainingRange.startAt(isRowConsumed ? currentKey.getSuccessor() : currentKey);
      currentKey = null;
    }
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }
}
