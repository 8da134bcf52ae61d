package io.rejoindb.connection.session;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the decoded requests of all connections. Each is several objects that every young
 * collection copies, so hundreds of thousands would pause the process for longer than the election
 * timeout, although they fit in the memory budget.
 */
public final class RequestCountLimit {
  /** The decoded requests that a connection may hold without being counted. */
  public static final int MIN_ALLOWANCE_REQUEST_COUNT = 8;

  /**
   * What a connection may hold beyond {@link #MAX_REQUEST_COUNT}, until all hold half as much
   * again.
   */
  public static final int ALLOWANCE_REQUEST_COUNT = 256;

  public static final int MAX_REQUEST_COUNT = 32_768;

  private final AtomicInteger reservedCount = new AtomicInteger();

  /** Returns whether a connection that holds {@code requestCount} requests may decode another. */
  public boolean hasCapacity(int requestCount) {
    return requestCount < MIN_ALLOWANCE_REQUEST_COUNT
        || reservedCount.get()
            < (requestCount < ALLOWANCE_REQUEST_COUNT
                ? MAX_REQUEST_COUNT * 3 / 2
                : MAX_REQUEST_COUNT);
  }

  /** Returns whether connections are held to their allowances. */
  public boolean isReached() {
    return reservedCount.get() >= MAX_REQUEST_COUNT;
  }

  /**
   * Replaces a connection's reservation by one for {@code requestCount}, and returns the new one.
   */
  public int updateReservation(int oldReservation, int requestCount) {
    int newReservation = requestCount - requestCount % MIN_ALLOWANCE_REQUEST_COUNT;
    if (newReservation != oldReservation) {
      reservedCount.addAndGet(newReservation - oldReservation);
    }
    return newReservation;
  }
}
