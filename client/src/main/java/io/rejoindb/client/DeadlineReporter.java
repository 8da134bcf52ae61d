package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells one connection's server by when the following calls must start. */
final class DeadlineReporter {
  /**
   * A report also serves calls with later deadlines, up to their remaining time divided by this.
   */
  private static final int TOLERANCE_DIVISOR = 16;

  private final long originNanos;
  private boolean isSupported = true;
  private boolean hasReported;
  private long reportedNanos;

  DeadlineReporter(long originNanos) {
    this.originNanos = originNanos;
  }

  /** Returns the latest deadline that {@link #createReportIfDue} has reported. */
  long getReportedNanos() {
    return reportedNanos;
  }

  /** Returns the request that must precede a call with {@code deadlineNanos}, or null. */
  @Nullable Request createReportIfDue(long deadlineNanos, long nowNanos) {
    long slackNanos = deadlineNanos - reportedNanos;
    if (!isSupported
        || (hasReported
            && slackNanos >= 0
            && slackNanos <= (deadlineNanos - nowNanos) / TOLERANCE_DIVISOR)) {
      return null;
    }
    hasReported = true;
    reportedNanos = deadlineNanos;
    return Request.createInternal(
        Arguments.encodeAll("RJ.DEADLINE", formatTime(nowNanos), formatTime(deadlineNanos)),
        reply -> isSupported = !(reply instanceof Reply.SimpleError));
  }

  private String formatTime(long nanos) {
    return Long.toString(TimeUnit.NANOSECONDS.toMillis(nanos - originNanos));
  }
}
