package io.rejoindb.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Counts the calls of one I/O thread, group and {@link TrafficClass}, from their admission to their
 * completion, whichever queue they are in. Methods run on the I/O thread unless they say otherwise.
 */
final class Backlog {
  private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

  private final LongAdder clientUnansweredCount;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final LongAdder refusedCount = new LongAdder();

  private long windowStartNanos;
  private int windowStartPendingCount;
  private long completedCount;
  private long answeredCount;
  private long minLatencyNanos = Long.MAX_VALUE;

  /** {@code clientUnansweredCount} is shared by all backlogs of a client. */
  Backlog(LongAdder clientUnansweredCount, long nowNanos) {
    this.clientUnansweredCount = clientUnansweredCount;
    this.windowStartNanos = nowNanos;
  }

  /** Thread-safe. */
  int getPendingCount() {
    return pendingCount.get();
  }

  /** Thread-safe. Adds a call unless {@code limit} calls are pending. */
  boolean tryAddCall(int limit) {
    for (int count = pendingCount.get(); count < limit; count = pendingCount.get()) {
      if (pendingCount.compareAndSet(count, count + 1)) {
        clientUnansweredCount.increment();
        return true;
      }
    }
    return false;
  }

  /** Thread-safe. Counts a call that fails without having been added. */
  void recordRefusal() {
    refusedCount.increment();
    clientUnansweredCount.increment();
  }

  /** Counts a final reply, also if its call has timed out. */
  void recordAnswer(long latencyNanos) {
    answeredCount++;
    clientUnansweredCount.decrement();
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
  }

  /** Counts a call that the leader has refused for good. A closed loop replaces it by another. */
  void recordRejection() {
    clientUnansweredCount.decrement();
  }

  void removeCall() {
    completedCount++;
    pendingCount.decrementAndGet();
  }

  /** Ends the current window, or returns null while it is too short or has no answer. */
  @Nullable LoadWindow pollWindow(long nowNanos) {
    if (nowNanos - windowStartNanos < MIN_WINDOW_NANOS || answeredCount == 0) {
      return null;
    }
    int endPendingCount = pendingCount.get();
    LoadWindow window =
        new LoadWindow(
            windowStartNanos,
            nowNanos,
            endPendingCount - windowStartPendingCount + completedCount,
            refusedCount.sumThenReset(),
            answeredCount,
            endPendingCount,
            minLatencyNanos);
    windowStartNanos = nowNanos;
    windowStartPendingCount = endPendingCount;
    completedCount = 0;
    answeredCount = 0;
    minLatencyNanos = Long.MAX_VALUE;
    return window;
  }
}
