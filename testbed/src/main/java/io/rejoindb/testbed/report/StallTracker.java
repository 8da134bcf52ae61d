package io.rejoindb.testbed.report;

/**
 * Measures one group's write stalls: intervals in which a write was due and none was acknowledged.
 * Unlike the gap between acknowledgements, a stall excludes time in which the group had no writes.
 * A failed write does not end a stall.
 */
final class StallTracker {
  private int outstandingCount;
  private boolean isWaiting;
  private long waitingSinceNanos;

  synchronized void recordSend(long intendedNanos) {
    outstandingCount++;
    if (!isWaiting) {
      isWaiting = true;
      waitingSinceNanos = Math.max(waitingSinceNanos, intendedNanos);
    }
  }

  /** Returns the duration of the stall that this acknowledgement ends. */
  synchronized long recordAcknowledgement(long nowNanos) {
    long stallNanos = getCurrentStallNanos(nowNanos);
    outstandingCount--;
    isWaiting = outstandingCount > 0;
    waitingSinceNanos = Math.max(waitingSinceNanos, nowNanos);
    return stallNanos;
  }

  synchronized void recordFailure() {
    outstandingCount--;
  }

  synchronized long getCurrentStallNanos(long nowNanos) {
    return isWaiting ? Math.max(nowNanos - waitingSinceNanos, 0) : 0;
  }
}
