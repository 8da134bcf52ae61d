package io.rejoindb.platform.memory;

/**
 * What a connection holds memory for. Data passes through the uses in this order, and never needs
 * more of an earlier use to leave a later one, so waits for memory cannot form a cycle.
 */
public enum MemoryUse {
  /** Received bytes that are not decoded yet. */
  INPUT(2 << 10, 64 << 20),
  /** Partial and queued requests, {@code MULTI} queues and {@code WATCH} sets. */
  REQUESTS(8 << 10, 8 << 20),
  /** The subscriptions of a connection that has too many for {@link #REQUESTS}. */
  SUBSCRIPTIONS(0, Integer.MAX_VALUE),
  /** Replies that are being built, or wait to be encoded. */
  REPLIES(4 << 10, 16 << 20),
  /** Encoded replies that the socket has not taken. */
  OUTPUT(8 << 10, 32 << 20);

  private final int allowanceBytes;
  private final int maxOptionalBytes;

  MemoryUse(int allowanceBytes, int maxOptionalBytes) {
    this.allowanceBytes = allowanceBytes;
    this.maxOptionalBytes = maxOptionalBytes;
  }

  /** Returns what is set aside for every connection, and so is available at any load. */
  public int getAllowanceBytes() {
    return allowanceBytes;
  }

  /** Returns the size beyond which {@link Reservation#tryResize} lets no account grow. */
  int getMaxOptionalBytes() {
    return maxOptionalBytes;
  }
}
