package io.rejoindb.client;

import java.util.concurrent.TimeUnit;

/**
 * Refuses calls for one connection while they arrive faster than the leader answers them. The
 * leader cannot do that itself: it stops reading, so the backlog forms in the client.
 *
 * <p>Shedding starts only when a long backlog has kept growing although answers arrived. A burst, a
 * stall and a caller with bounded concurrency therefore wait instead. See journal/overload.md.
 */
final class LoadShedder {
  static final String REASON = "was refused because calls arrive faster than the leader answers";

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(125);
  private static final int MIN_OVERLOADED_WINDOW_COUNT = 4;
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_BACKLOG_COUNT = 4_096;
  private static final int MIN_GROWTH_COUNT = 256;
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_DELAY_PASS_COUNT = 4;
  private static final int MIN_PENDING_LIMIT = 256;

  private final int capacity;
  private int pendingLimit;
  private int pendingCount;
  private int overloadedWindowCount;
  private long lastOverloadNanos;

  private long lastUpdateNanos;

  private long windowStartNanos;
  private long longestPassNanos;
  private int windowStartPendingCount;
  private long admittedCount;
  private long refusedCount;

  /** Creates a shedder for a connection that never has more than {@code capacity} pending calls. */
  LoadShedder(int capacity, long nowNanos) {
    this.capacity = capacity;
    this.pendingLimit = capacity;
    this.lastUpdateNanos = nowNanos;
    this.windowStartNanos = nowNanos;
  }

  boolean isShedding() {
    return pendingLimit < capacity;
  }

  /** Returns whether a call may be sent. A retry is never shed: it may have been applied. */
  boolean tryAdmit(int currentPendingCount, boolean isRetry) {
    pendingCount = currentPendingCount;
    if (pendingCount >= (isRetry ? capacity : pendingLimit)) {
      refusedCount++;
      return false;
    }
    admittedCount++;
    pendingCount++;
    return true;
  }

  /** Sets the limit for the next window, if the current one has ended. */
  void updateLimit(long nowNanos) {
    longestPassNanos = Math.max(longestPassNanos, nowNanos - lastUpdateNanos);
    lastUpdateNanos = nowNanos;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    long answeredCount = windowStartPendingCount + admittedCount - pendingCount;
    if (isOverloaded(answeredCount)) {
      lastOverloadNanos = nowNanos;
      if (answeredCount > 0 && ++overloadedWindowCount >= MIN_OVERLOADED_WINDOW_COUNT) {
        // A call takes several passes of the I/O thread. With a shorter delay than that, a
        // saturated
        // thread would lower the limit in every window.
        long delayNanos = Math.max(TARGET_DELAY_NANOS, MIN_DELAY_PASS_COUNT * longestPassNanos);
        long limit = Math.max(MIN_PENDING_LIMIT, answeredCount * delayNanos / elapsedNanos);
        pendingLimit = (int) Math.min(capacity, limit);
      }
    } else if (!isShedding() || nowNanos - lastOverloadNanos >= RECOVERY_NANOS) {
      overloadedWindowCount = 0;
      pendingLimit = capacity;
    }
    windowStartNanos = nowNanos;
    windowStartPendingCount = pendingCount;
    longestPassNanos = 0;
    admittedCount = 0;
    refusedCount = 0;
  }

  private boolean isOverloaded(long answeredCount) {
    long excessCount = admittedCount + refusedCount - answeredCount;
    return isShedding()
        ? refusedCount > 0
        : pendingCount > MIN_BACKLOG_COUNT
            && excessCount > Math.max(MIN_GROWTH_COUNT, answeredCount / 20);
  }
}
