package io.rejoindb.records.store;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the snapshot from which one reply is streamed. A client that does not read cannot keep the
 * store from closing: the pinned rows are read only under a lease, which each slice takes anew.
 */
public final class SnapshotPin {
  private final Set<Long> retainedOrdinals = new HashSet<>();
  private @Nullable PinnedRows snapshot;

  private long retainedBytes;

  /** Returns a lease under which the pinned rows can be read, or null if the store has closed. */
  public @Nullable StoreLease tryLease() {
    return snapshot == null ? null : snapshot.tryLease();
  }

  /** Returns the heap of the unapplied changes that were pinned since the last call. */
  public long takeRetainedBytes() {
    long bytes = retainedBytes;
    retainedBytes = 0;
    return bytes;
  }

  /** Releases the snapshot. No slice may be in progress. */
  public void release() {
    if (snapshot != null) {
      snapshot.release();
      snapshot = null;
    }
  }

  /** Returns the pinned snapshot, which the first call gets from {@code opener}. */
  RowReader pinSnapshot(Supplier<PinnedRows> opener) {
    if (snapshot == null) {
      snapshot = opener.get();
    }
    return snapshot;
  }

  /** Counts a copy of {@code row}, and returns its size. All copies share the key and the value. */
  long retainRow(PendingRow row) {
    long bytes =
        retainedOrdinals.add(row.ordinal) ? row.getSizeBytes() : PendingRow.ROW_OVERHEAD_BYTES;
    retainedBytes += bytes;
    return bytes;
  }
}
