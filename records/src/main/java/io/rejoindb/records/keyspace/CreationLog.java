package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a key may have been created since some moment. {@code WATCH} needs that for a key
 * that is missing both then and now, which has no version to compare. Keys share counters by hash,
 * so a false positive is possible, and a false negative is not.
 */
public final class CreationLog {
  private static final int COUNTER_COUNT = 1 << 16;

  private final Consumer<Runnable> undoLog;
  private Object sessionIdentity = new Object();

  /** Allocated by the first query: no earlier creation matters. */
  private int @Nullable [] counters;

  /** The keys that a fork has created. Null in any other log. */
  private @Nullable List<RowKey> createdKeys;

  private boolean wasQueried;

  /** The state from which the log of a fork starts. */
  static final class Copy {
    private final Object sessionIdentity;
    private final int[] counters;

    private Copy(CreationLog original) {
      sessionIdentity = original.sessionIdentity;
      counters = original.getCounters().clone();
    }
  }

  CreationLog(Consumer<Runnable> undoLog) {
    this.undoLog = undoLog;
  }

  /** Returns an object that is equal for the logs whose counts can be compared. */
  public Object getSessionIdentity() {
    return sessionIdentity;
  }

  /** Returns a number that changes whenever {@code key} is created. */
  public int getCreationCount(byte[] key) {
    wasQueried = true;
    return getCounters()[getCounterIndex(RowKeys.forRecord(key))];
  }

  void recordCreation(RowKey rowKey) {
    int[] counts = counters;
    if (counts != null) {
      int index = getCounterIndex(rowKey);
      counts[index]++;
      undoLog.accept(() -> counts[index]--);
    }
    if (createdKeys != null) {
      createdKeys.add(rowKey);
    }
  }

  Copy createCopy() {
    return new Copy(this);
  }

  void adoptCopy(Copy copy) {
    sessionIdentity = copy.sessionIdentity;
    counters = copy.counters;
    createdKeys = new ArrayList<>();
  }

  /** A fork's counts are older than its snapshot, so they hold only if it has had no conflict. */
  boolean wasQueried() {
    return wasQueried;
  }

  void addCreations(CreationLog forkLog) {
    requireNonNull(forkLog.createdKeys).forEach(this::recordCreation);
  }

  private int[] getCounters() {
    if (counters == null) {
      counters = new int[COUNTER_COUNT];
    }
    return counters;
  }

  private static int getCounterIndex(RowKey rowKey) {
    return rowKey.hashCode() & (COUNTER_COUNT - 1);
  }
}
