package io.rejoindb.records.execution.write;

import io.rejoindb.records.keyspace.RemoteRowChanges;
import io.rejoindb.store.RowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Knows which rows other groups have committed for this session's writes. A granted <em>permit</em>
 * says that its row exists, and that no removal which has been decided so far can delete it.
 * Confined to the executor's loop.
 */
public interface RowPermits {
  /** A permit that has been requested, but not granted. */
  interface PendingPermit {
    /** Returns when it was requested, or since when its group had been silent by then. */
    long getWaitStartNanos();

    /** Runs {@code listener} in a later task, once the permit is granted or revoked. */
    void addListener(Runnable listener);
  }

  /** Requests the missing permits of {@code rows}, and returns the oldest pending one, if any. */
  @Nullable PendingPermit requestPermits(List<RowKey> rows);

  /** Like {@link #requestPermits}, for a request whose turn has not come. */
  void prefetchPermits(List<RowKey> rows);

  /** Takes the changes of a request that has just been executed with all its permits. */
  void recordChanges(RemoteRowChanges changes);
}
