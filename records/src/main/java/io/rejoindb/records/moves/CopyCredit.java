package io.rejoindb.records.moves;

import io.rejoindb.records.execution.write.WriteThrottle;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a source from writing its log faster than a copy reads it. After a batch that reached the
 * end of the log, the source may write as much as fits the next one. After any other, it may write
 * half of what that batch covered, so the lag shrinks.
 */
final class CopyCredit {
  static final int MAX_BATCH_LOG_BYTES = 1 << 20;

  /** Writes stop waiting for a target that is silent for this multiple of its slowest batch. */
  private static final int TIMEOUT_FACTOR = 2;

  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final WriteThrottle.Credit credit;
  private long timeoutNanos;

  CopyCredit(WriteThrottle.Credit credit) {
    this.credit = credit;
  }

  /** The target has taken a batch that covers {@code logBytes}, read {@code elapsedNanos} ago. */
  void recordAcknowledgement(long logBytes, boolean hasAllEntries, long elapsedNanos) {
    timeoutNanos = Math.clamp(TIMEOUT_FACTOR * elapsedNanos, timeoutNanos, MAX_TIMEOUT_NANOS);
    credit.setBalance(
        hasAllEntries
            ? MAX_BATCH_LOG_BYTES
            : Math.min(MAX_BATCH_LOG_BYTES, credit.getBalance() + logBytes / 2),
        timeoutNanos);
  }

  void cancel() {
    credit.cancel();
  }
}
