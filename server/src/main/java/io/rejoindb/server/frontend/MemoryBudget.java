package io.rejoindb.server.frontend;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the memory that connections hold for requests and unsent replies. While it is exhausted,
 * each connection keeps to {@link #ALLOWANCE_BYTES}, so small requests are still served.
 *
 * <p>It also counts decoded requests. Each is several objects that every young collection copies,
 * so hundreds of thousands would pause the process for longer than the election timeout.
 */
final class MemoryBudget {
  /** What a connection may hold without being counted. */
  static final int ALLOWANCE_BYTES = 16 << 10;

  /** The decoded requests that a connection may hold without being counted. */
  static final int ALLOWANCE_REQUEST_COUNT = 256;

  static final int MAX_REQUEST_COUNT = 32_768;

  private final long limitBytes;
  private final AtomicInteger reservedRequestCount = new AtomicInteger();
  private final AtomicLong reservedBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean isExhausted() {
    return reservedBytes.get() > limitBytes;
  }

  /** Returns whether a connection that holds {@code requestCount} requests may decode another. */
  boolean hasRequestCapacity(int requestCount) {
    return requestCount < ALLOWANCE_REQUEST_COUNT || reservedRequestCount.get() < MAX_REQUEST_COUNT;
  }

  /** Like {@link #updateReservation}, for a connection's {@code requestCount} decoded requests. */
  int updateRequestReservation(int oldReservation, int requestCount) {
    int newReservation = requestCount - requestCount % ALLOWANCE_REQUEST_COUNT;
    if (newReservation != oldReservation) {
      reservedRequestCount.addAndGet(newReservation - oldReservation);
    }
    return newReservation;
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
