package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;

/** The timeout of a coordinator's round and the backoff after it. Both double with each failure. */
final class RetrySchedule {
  private static final int MAX_BACKOFF_EXPONENT = 5;

  private final Timers timers;
  private final Timing timing;
  private final Timer retryTimer;
  private int failureCount;

  RetrySchedule(Timers timers) {
    this.timers = timers;
    this.retryTimer = timers.createTimer();
    this.timing = timers.getTiming();
  }

  boolean isRoundDue() {
    return !retryTimer.isRunning();
  }

  long getRoundTimeout() {
    return scaleByFailures(2 * timing.electionTimeout());
  }

  void recordFailure() {
    retryTimer.extend(timers.drawBackoff(getMinimumBackoff()));
    failureCount++;
  }

  void resetFailureCount() {
    failureCount = 0;
  }

  /**
   * Processes of one name may not see each other's reports, so each takes itself for the first. All
   * stop yielding at the same moment, which may be long after their backoffs have ended.
   */
  void staggerRetry() {
    if (failureCount > 0) {
      retryTimer.extend(timers.drawBackoff(getMinimumBackoff()) - getMinimumBackoff());
    }
  }

  private long getMinimumBackoff() {
    return scaleByFailures(timing.heartbeatInterval());
  }

  private long scaleByFailures(long duration) {
    return duration << Math.min(failureCount, MAX_BACKOFF_EXPONENT);
  }
}
