package io.rejoindb.records.moves;

import io.rejoindb.records.execution.write.WriteThrottle;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a source from writing its log faster than a copy reads it. After a batch that reached the
 * end of the log, the source may write as much as the target can take in one short batch. After any
 * other, it may write half of what that batch covered, so the lag shrinks.
 */
final class CopyCredit {
  static final int MAX_BATCH_LOG_BYTES = 1 << 20;

  /** Writes stop waiting for a target that is silent for this multiple of its slowest batch. */
  private static final int TIMEOUT_FACTOR = 2;

  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A batch that takes longer lowers the balance. A freeze needs a batch that is about as short.
   */
  private static final long TARGET_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Fewer writes would not make a batch of this size faster, since the scan fills most of it. */
  private static final long SMALL_BATCH_BYTES = 192 << 10;

  private static final long MIN_MAX_BALANCE = 64 << 10;

  private final WriteThrottle.Credit credit;
  private long timeoutNanos;
  private long maxBalance = MAX_BATCH_LOG_BYTES;

  CopyCredit(WriteThrottle.Credit credit) {
    this.credit = credit;
  }

  /**
   * The target has taken a batch of {@code sizeBytes} that covers {@code logBytes}, and was read
   * {@code elapsedNanos} ago.
   */
  void recordAcknowledgement(
      long logBytes, long sizeBytes, boolean hasAllEntries, long elapsedNanos) {
    timeoutNanos = Math.clamp(TIMEOUT_FACTOR * elapsedNanos, timeoutNanos, MAX_TIMEOUT_NANOS);
    boolean isTooLarge = elapsedNanos > TARGET_BATCH_NANOS && sizeBytes > SMALL_BATCH_BYTES;
    maxBalance =
        Math.clamp(
            isTooLarge ? maxBalance / 2 : maxBalance + maxBalance / 4,
            MIN_MAX_BALANCE,
            MAX_BATCH_LOG_BYTES);
    credit.setBalance(
        hasAllEntries ? maxBalance : Math.min(maxBalance, credit.getBalance() + logBytes / 2),
        timeoutNanos);
  }

  void cancel() {
    credit.cancel();
  }
}
