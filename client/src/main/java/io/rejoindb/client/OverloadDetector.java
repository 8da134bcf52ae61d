package io.rejoindb.client;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects a backlog that keeps growing although answers arrive. Only an open loop above the
 * leader's capacity causes that: a burst stops growing, a stall has no answers, and a closed loop
 * only moves its calls from one backlog to another. See journal/overload.md. Not thread-safe.
 */
final class OverloadDetector {
  private static final int MIN_GROWING_WINDOW_COUNT = 4;
  private static final double MIN_EXCESS_PER_ANSWER = 0.05;
  private static final int MIN_SMALL_CALL_COUNT = 64;

  /** A bounded batch of large values can take seconds to submit, and longer to answer. */
  private static final int MIN_LARGE_CALL_COUNT = 4_096;

  private static final int LONG_BACKLOG_COUNT = 2_048;
  private static final int HIGH_EXCESS_COUNT = 4_096;
  private static final long RECURRENCE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SHORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LONG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** Below this, a backlog grows slowly, and a leader that is warming up may yet catch up. */
  private static final double MAX_MILD_EXCESS_PER_ANSWER = 0.5;

  private static final long MILD_EXCESS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /** A new leader is slow until the JIT has compiled its request path. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final int maxBurstCount;
  private final int minPendingCount;
  private final LongSupplier clientUnansweredCount;

  private long missedDeadlineCount;
  private long leaderChangeNanos;
  private long lastOverloadNanos;
  private long lastClientUnansweredCount;

  /** Growing windows minus others. Answers come in batches, so an overload has some of those. */
  private int growingWindowCount;

  // These start at the end of the first growing window, which may include idle time.
  private @Nullable LoadWindow growth;
  private long clientExcessCount;

  OverloadDetector(
      int maxBurstCount, boolean hasLargeCalls, LongSupplier clientUnansweredCount, long nowNanos) {
    this.maxBurstCount = maxBurstCount;
    this.minPendingCount = hasLargeCalls ? MIN_LARGE_CALL_COUNT : MIN_SMALL_CALL_COUNT;
    this.clientUnansweredCount = clientUnansweredCount;
    onLeaderChanged(nowNanos);
  }

  void recordOverload(long nowNanos) {
    lastOverloadNanos = nowNanos;
    missedDeadlineCount = 0;
  }

  /** A backlog that does not grow, as after an outage, is an overload too if it fails calls. */
  void recordMissedDeadline() {
    missedDeadlineCount++;
  }

  void onLeaderChanged(long nowNanos) {
    leaderChangeNanos = nowNanos;
    lastOverloadNanos = nowNanos - RECURRENCE_NANOS;
    growingWindowCount = 0;
  }

  /** Returns the interval of an overload if {@code window} completes one, and then starts again. */
  @Nullable LoadWindow detectOverload(LoadWindow window) {
    long clientGrowthCount = clientUnansweredCount.getAsLong() - lastClientUnansweredCount;
    lastClientUnansweredCount += clientGrowthCount;
    boolean isFailingCalls = isFailingCalls(window);
    missedDeadlineCount = 0;
    if (isFailingCalls) {
      growingWindowCount = 0;
      return window;
    }
    if (growingWindowCount == 0) {
      growth = null;
      clientExcessCount = 0;
    } else {
      growth = growth == null ? window : growth.appendWindow(window);
      clientExcessCount += clientGrowthCount;
    }
    if (!isGrowing(window) || clientGrowthCount <= window.computeExcessCount() / 2) {
      // A leader with many connections answers each in rare, large batches. Those are no recovery.
      if (window.minLatencyNanos() <= LONG_DELAY_NANOS) {
        growingWindowCount = Math.max(growingWindowCount - 1, 0);
      }
      return null;
    }
    growingWindowCount = Math.min(growingWindowCount + 1, MIN_GROWING_WINDOW_COUNT);
    if (growth == null || !isGrowing(growth) || !isOverloaded(window, growth)) {
      return null;
    }
    growingWindowCount = 0;
    return growth;
  }

  /**
   * A call also misses its deadline if its timeout is shorter than the others', or if it is retried
   * after refusals. So the answered calls must be slow too, and the misses frequent, unless that
   * latency would end even a mild excess.
   */
  private boolean isFailingCalls(LoadWindow window) {
    boolean areMissesFrequent =
        missedDeadlineCount > MIN_EXCESS_PER_ANSWER * window.answeredCount();
    return missedDeadlineCount > 0
        && window.pendingCount() > minPendingCount
        && window.minLatencyNanos()
            > (areMissesFrequent ? SHORT_DELAY_NANOS : MILD_EXCESS_DELAY_NANOS);
  }

  private static boolean isGrowing(LoadWindow window) {
    return window.computeExcessCount() > MIN_EXCESS_PER_ANSWER * window.answeredCount();
  }

  private boolean isOverloaded(LoadWindow window, LoadWindow growth) {
    if (window.pendingCount() <= minPendingCount
        || window.endNanos() - leaderChangeNanos <= WARM_UP_NANOS) {
      return false;
    }
    if (clientExcessCount > maxBurstCount && window.pendingCount() > LONG_BACKLOG_COUNT) {
      return true;
    }
    boolean isExcessHigh = clientExcessCount > HIGH_EXCESS_COUNT;
    boolean isRecurring = window.endNanos() - lastOverloadNanos < RECURRENCE_NANOS;
    long maxDelayNanos = isExcessHigh || isRecurring ? SHORT_DELAY_NANOS : LONG_DELAY_NANOS;
    if (!isRecurring
        && growth.computeExcessCount() < MAX_MILD_EXCESS_PER_ANSWER * growth.answeredCount()) {
      maxDelayNanos = MILD_EXCESS_DELAY_NANOS;
    }
    return growingWindowCount == MIN_GROWING_WINDOW_COUNT
        && window.minLatencyNanos() > maxDelayNanos;
  }
}
