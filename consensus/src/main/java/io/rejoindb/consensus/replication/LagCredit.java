package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.Timers;
import java.time.Duration;

/**
 * The bytes that a leader may still commit while one follower exceeds the maximum lag. The follower
 * earns fewer than it acknowledges, so its lag shrinks.
 *
 * <p>The balance is enforced only while the follower acknowledges at the <em>minimum rate</em> of
 * one sample per {@link #MAX_SAMPLE_DURATION}: an eighth of the maximum lag per second. A slower
 * follower counts as faulty, and does not set the group's throughput.
 */
final class LagCredit {
  private static final double CREDIT_PER_ACKNOWLEDGED_BYTE = 0.75;
  private static final int SAMPLES_PER_MAX_LAG = 4;
  private static final long MAX_SAMPLE_DURATION = Duration.ofSeconds(2).toNanos();

  private final Timers timers;
  private final long maxLagByteCount;
  private long balance;
  private long sampleByteCount;
  private long sampleStartTime = Timers.MIN_TIME;
  private long lastSampleDuration = Timers.NEVER;

  LagCredit(Timers timers, Timing timing) {
    this.timers = timers;
    this.maxLagByteCount = timing.maxLagByteCount();
  }

  /** Returns the nanoseconds that {@code byteCount} bytes take at the minimum rate. */
  static long getDurationAtMinRate(Timing timing, long byteCount) {
    double sampleCount = (double) byteCount * SAMPLES_PER_MAX_LAG / timing.maxLagByteCount();
    return (long) (Math.min(sampleCount, 1) * MAX_SAMPLE_DURATION);
  }

  boolean isExhausted(int minRateFactor) {
    return balance < 0 && meetsRate(minRateFactor);
  }

  void recordAcknowledgement(long byteCount) {
    if (sampleStartTime == Timers.MIN_TIME) {
      startSample(Timers.NEVER);
    }
    balance =
        Math.min(balance + (long) (CREDIT_PER_ACKNOWLEDGED_BYTE * byteCount), maxLagByteCount);
    sampleByteCount += byteCount;
    if (sampleByteCount > maxLagByteCount / SAMPLES_PER_MAX_LAG) {
      startSample(timers.now() - sampleStartTime);
    }
  }

  void recordCommit(long byteCount, int minRateFactor) {
    balance = meetsRate(minRateFactor) ? balance - byteCount : Math.max(0, balance - byteCount);
  }

  /** A follower within the maximum lag is assumed to meet the minimum rate when it exceeds it. */
  void recordLagWithinMax() {
    balance = 0;
    startSample(0);
  }

  private void startSample(long previousDuration) {
    lastSampleDuration = previousDuration;
    sampleStartTime = timers.now();
    sampleByteCount = 0;
  }

  private boolean meetsRate(int minRateFactor) {
    return Math.max(lastSampleDuration, timers.now() - sampleStartTime)
        <= MAX_SAMPLE_DURATION / minRateFactor;
  }
}
