package io.rejoindb.records.store;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the snapshot from which one reply is streamed. A client that does not read cannot keep the
 * store from closing: the pinned rows are read only under a lease, which each slice takes anew.
 */
public final class SnapshotPin {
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

  void addRetainedBytes(long bytes) {
    retainedBytes += bytes;
  }
}
