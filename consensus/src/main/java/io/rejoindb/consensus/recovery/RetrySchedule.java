package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.state.Timers;

/** The timeout of a coordinator's round and the backoff after it. Both double with each failure. */
final class RetrySchedule {
  private static final int MAX_BACKOFF_EXPONENT = 5;

  private final ReplicaContext context;
  private long retryTime = Timers.LONG_AGO;
  private int failureCount;

  RetrySchedule(ReplicaContext context) {
    this.context = context;
  }

  boolean isRoundDue() {
    return context.timers.isDue(retryTime);
  }

  long getRoundTimeout() {
    return scaleByFailures(2 * context.timing.electionTimeout());
  }

  void recordFailure() {
    postponeRetry(context.drawBackoff(getMinimumBackoff()));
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
      postponeRetry(context.ports.random().nextLong(getMinimumBackoff()));
    }
  }

  private long getMinimumBackoff() {
    return scaleByFailures(context.timing.heartbeatInterval());
  }

  private long scaleByFailures(long duration) {
    return duration << Math.min(failureCount, MAX_BACKOFF_EXPONENT);
  }

  private void postponeRetry(long delay) {
    retryTime = Math.max(retryTime, context.timers.now() + delay);
    context.timers.scheduleReview(retryTime);
  }
}
