package io.rejoindb.frontend.state;

import io.rejoindb.resp.Reply;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that a connection's writes have spent in transit, so that no attempt of a call
 * arrives after the token of another attempt has expired.
 *
 * <p>The client reports the time that has elapsed since the reply to its handshake. That began
 * after the connection was accepted, so the difference from the connection's age is at least the
 * delay of the requests behind the report. Neither side's wall clock is involved.
 */
public final class DeliveryDelay {
  /** A shorter delay is within half of any token window, so the group's need not be read. */
  private static final long MIN_CHECKED_DELAY_MILLIS = 3_000;

  private final FrontendContext context;
  private final long creationNanos;
  private boolean isReported;
  private long elapsedMillis;

  public DeliveryDelay(FrontendContext context, long creationNanos) {
    this.context = context;
    this.creationNanos = creationNanos;
  }

  /** Declares that the following requests were sent at {@code millis} or later. */
  public void recordElapsedTime(long millis) {
    isReported = true;
    elapsedMillis = millis;
  }

  /** Returns the error for a write that is decoded now, or null if it is in time. */
  public @Nullable Reply findError() {
    if (!isReported) {
      return null;
    }
    long ageNanos = context.connections().getNanos() - creationNanos;
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(ageNanos) - elapsedMillis;
    if (delayMillis < MIN_CHECKED_DELAY_MILLIS) {
      return null;
    }
    long limitMillis = context.replica().getTokenWindow().toMillis() / 2;
    return delayMillis <= limitMillis
        ? null
        : Reply.error(
            "NOTAPPLIED the write was in transit for %d ms, over half of the token window (%d ms)"
                .formatted(delayMillis, limitMillis));
  }
}
