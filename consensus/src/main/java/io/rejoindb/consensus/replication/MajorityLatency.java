package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.state.Timers;

/**
 * The moving average of the time that a majority of the data seats takes to acknowledge a log index
 * or a read round. Hedge delays are derived from it. The time of a whole quorum would not do: it
 * includes the hedge delay, which would then grow until it never expired.
 */
public final class MajorityLatency {
  private static final int SMOOTHING_DIVISOR = 8;

  /** Bounds a sample relative to the average, so that one pause does not turn hedging off. */
  private static final int MAX_SAMPLE_FACTOR = 4;

  private final long maxLatency;
  private long latency;
  private long lastSentValue;
  private long sampledValue;
  private long sampleStartTime = Timers.NEVER;

  /** Creates an average that starts at {@code initialLatency}. Times are in nanoseconds. */
  public MajorityLatency(long initialLatency, long maxLatency) {
    this.latency = Math.min(initialLatency, maxLatency);
    this.maxLatency = maxLatency;
  }

  public long getLatency() {
    return latency;
  }

  /**
   * Notes that {@code sentValue} has been sent, and {@code acknowledgedValue} acknowledged by a
   * majority. One value at a time is sampled, and only from the call that first reports it as sent.
   */
  public void recordProgress(long sentValue, long acknowledgedValue, long now) {
    if (sampleStartTime != Timers.NEVER && acknowledgedValue >= sampledValue) {
      long maxSample = Math.min(maxLatency, MAX_SAMPLE_FACTOR * latency);
      latency += (Math.min(now - sampleStartTime, maxSample) - latency) / SMOOTHING_DIVISOR;
      sampleStartTime = Timers.NEVER;
    }
    if (sampleStartTime == Timers.NEVER && sentValue > Math.max(lastSentValue, acknowledgedValue)) {
      sampledValue = sentValue;
      sampleStartTime = now;
    }
    lastSentValue = sentValue;
  }
}
