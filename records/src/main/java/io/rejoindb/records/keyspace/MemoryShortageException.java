package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.RecordLimits;

/** The budget has no room for a reply now. The request is rolled back, and executed again later. */
public final class MemoryShortageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The whole need is unknown, so each attempt asks for this multiple of the last one's. */
  private static final int GROWTH_FACTOR = 4;

  private final long requestedBytes;

  MemoryShortageException(long requestedBytes) {
    super("no memory is left for the reply", null, false, false);
    this.requestedBytes = requestedBytes;
  }

  /** Returns what to reserve before the next attempt. */
  public long getRetryBytes() {
    return Math.max(
        requestedBytes, Math.min(GROWTH_FACTOR * requestedBytes, RecordLimits.MAX_HELD_BYTES));
  }
}
