package io.rejoindb.server.frontend;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the memory that connections hold for requests and unsent replies. While it is exhausted,
 * each connection keeps to {@link #ALLOWANCE_BYTES}, so small requests are still served.
 */
final class MemoryBudget {
  /** What a connection may hold without being counted. */
  static final int ALLOWANCE_BYTES = 16 << 10;

  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean isExhausted() {
    return reservedBytes.get() > limitBytes;
  }

  long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Replaces a connection's reservation by one for {@code usedBytes}, and returns the new one. */
  long updateReservation(long oldReservation, long usedBytes) {
    long newReservation = usedBytes - usedBytes % ALLOWANCE_BYTES;
    if (newReservation != oldReservation) {
      reservedBytes.addAndGet(newReservation - oldReservation);
    }
    return newReservation;
  }
}
