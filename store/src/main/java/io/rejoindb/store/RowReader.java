package io.rejoindb.store;

import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One consistent state of the rows. Methods throw {@link StoreException} if the store fails. */
public interface RowReader {
  /** Returns the value of a row, which the caller must not modify, or null if there is none. */
  byte @Nullable [] getValue(RowKey key);

  /**
   * Like {@link #getValue(RowKey)}. A reader of the disk passes the length of a value that is
   * larger than a chunk to {@code lengthCheck}, which may throw, before it copies the value to the
   * heap.
   */
  default byte @Nullable [] getValue(RowKey key, IntConsumer lengthCheck) {
    return getValue(key);
  }

  /** Returns whether {@link #getValue} would probably throw no {@link CacheMissException}. */
  default boolean isInMemory(RowKey key) {
    try {
      var _ = getValue(key);
      return true;
    } catch (CacheMissException _) {
      return false;
    }
  }

  /** Loads the cached rows of {@code keys} into the CPU's caches, so that their misses overlap. */
  default void prefetchRows(List<RowKey> keys) {}

  /** Starts a scan of a range within one family. No row may be written until it is closed. */
  RowCursor openCursor(RowRange range, ScanOrder order);

  /**
   * Counts work that takes about as long as copying {@code byteCount} bytes. A reader with a limit
   * on work throws an unchecked exception, which aborts the request.
   */
  default void countWork(long byteCount) {}

  /** Returns the work so far, with that of reads, or 0 if this reader does not measure it. */
  default long getWorkBytes() {
    return 0;
  }

  /**
   * Puts a row that this reader has returned into the cache, if it has one, even if that is full.
   */
  default void admitRow(RowKey key, byte[] value) {}

  /**
   * Returns a reader in which the rows of {@code ranges} stay as they are now, until {@code pin} is
   * released. Any thread may read it under a lease of {@code pin}.
   *
   * @param ranges ranges, each within one family
   * @throws CacheMissException if this reader has no state that lasts
   */
  default RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
    throw new CacheMissException();
  }
}
