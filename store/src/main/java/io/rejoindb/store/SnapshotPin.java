package io.rejoindb.store;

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
  private final Set<Long> partOrdinals = new HashSet<>();
  private @Nullable PinnedRows snapshot;

  private long retainedBytes;

  /** Returns a lease under which the pinned rows can be read, or null if the store has closed. */
  public @Nullable StoreLease tryLease() {
    return snapshot == null ? null : snapshot.tryLease();
  }

  /** Starts a part of the reply, and forgets the rows of one that was not completed. */
  public void beginPart() {
    partOrdinals.clear();
    retainedBytes = 0;
  }

  /** Returns the heap of the unapplied changes that the current part has pinned. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Lets later parts share the rows of the current one, whose memory is reserved now. */
  public void completePart() {
    retainedOrdinals.addAll(partOrdinals);
  }

  /** Releases the snapshot. No slice may be in progress. */
  public void release() {
    if (snapshot != null) {
      snapshot.release();
      snapshot = null;
    }
  }

  /** Returns the pinned snapshot, which the first call gets from {@code opener}. */
  public RowReader pinSnapshot(Supplier<PinnedRows> opener) {
    if (snapshot == null) {
      snapshot = opener.get();
    }
    return snapshot;
  }

  /**
   * Counts a copy of the unapplied change with {@code ordinal}, and returns its size: {@code
   * firstBytes} for the first copy, and {@code furtherBytes} for each that shares its content.
   */
  public long retainChange(long ordinal, long firstBytes, long furtherBytes) {
    long bytes =
        !retainedOrdinals.contains(ordinal) && partOrdinals.add(ordinal)
            ? firstBytes
            : furtherBytes;
    retainedBytes += bytes;
    return bytes;
  }
}
