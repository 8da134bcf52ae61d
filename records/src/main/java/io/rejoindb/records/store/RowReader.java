package io.rejoindb.records.store;

import org.jspecify.annotations.Nullable;

/** One consistent state of the rows. Methods throw {@link StoreException} if the store fails. */
public interface RowReader {
  /** Returns the value of a row, which the caller must not modify, or null if there is none. */
  byte @Nullable [] getValue(RowKey key);

  /** Starts a scan of a range within one family. No row may be written until it is closed. */
  RowCursor openCursor(RowRange range, ScanOrder order);

  /**
   * Counts work that takes about as long as copying {@code byteCount} bytes. A reader with a limit
   * on work throws an unchecked exception, which aborts the request.
   */
  default void countWork(long byteCount) {}
}
