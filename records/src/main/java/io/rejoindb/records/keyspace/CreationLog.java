package io.rejoindb.records.keyspace;

import io.rejoindb.records.store.RowKey;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a key may have been created since some moment. {@code WATCH} needs that for a key
 * that is missing both then and now, which has no version to compare. Keys share counters by hash,
 * so a false positive is possible, and a false negative is not.
 */
public final class CreationLog {
  private static final int COUNTER_COUNT = 1 << 16;

  /** Allocated by the first query: no earlier creation matters. */
  private int @Nullable [] counters;

  private final Consumer<Runnable> undoLog;

  CreationLog(Consumer<Runnable> undoLog) {
    this.undoLog = undoLog;
  }

  /** Returns a number that changes whenever {@code key} is created. */
  public int getCreationCount(byte[] key) {
    if (counters == null) {
      counters = new int[COUNTER_COUNT];
    }
    return counters[getCounterIndex(RowKeys.forRecord(key))];
  }

  void recordCreation(RowKey rowKey) {
    int[] counts = counters;
    if (counts != null) {
      int index = getCounterIndex(rowKey);
      counts[index]++;
      undoLog.accept(() -> counts[index]--);
    }
  }

  private static int getCounterIndex(RowKey rowKey) {
    return rowKey.hashCode() & (COUNTER_COUNT - 1);
  }
}
