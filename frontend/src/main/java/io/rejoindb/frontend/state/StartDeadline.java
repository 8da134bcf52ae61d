package io.rejoindb.frontend.state;

import io.rejoindb.records.request.RequestSequence;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Converts the deadlines of {@code RJ.DEADLINE} to this process's monotonic clock. The offset of
 * the clocks is the lowest that any report has shown, so a deadline is late by the shortest transit
 * time, and never early.
 */
public final class StartDeadline {
  /** The offset rises by the elapsed time divided by this, which covers the drift of any clock. */
  private static final int DRIFT_DIVISOR = 1_000;

  private final LongSupplier clock;
  private final RequestSequence sequence;
  private boolean hasReport;
  private long offsetNanos;
  private long reportNanos;

  StartDeadline(LongSupplier clock, RequestSequence sequence) {
    this.clock = clock;
    this.sequence = sequence;
  }

  /** Sets the deadline of the following requests. Both times are on the client's clock. */
  public void setDeadline(long clientMillis, long deadlineMillis) {
    long nowNanos = clock.getAsLong();
    long reportedOffsetNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(clientMillis);
    long earlierOffsetNanos = offsetNanos + (nowNanos - reportNanos) / DRIFT_DIVISOR;
    offsetNanos =
        hasReport && earlierOffsetNanos - reportedOffsetNanos < 0
            ? earlierOffsetNanos
            : reportedOffsetNanos;
    hasReport = true;
    reportNanos = nowNanos;
    long deadlineNanos = offsetNanos + TimeUnit.MILLISECONDS.toNanos(deadlineMillis);
    sequence.setDeadlineCheck(() -> clock.getAsLong() - deadlineNanos > 0);
  }
}
