package io.rejoindb.consensus.model;

import java.time.Duration;

/**
 * What a data member has recently measured, in nanoseconds.
 *
 * @param syncNanos from the submission of a write to its completion, or the age of a long apply
 *     backlog
 * @param roundTripNanos to the median peer
 * @param retransmissionNanos the mean delay that the packet loss to the median peer adds to a
 *     request
 * @param schedulingNanos how late the core's timer fires
 * @param contentionPercent the core thread's time in a run queue, in percent of its time on a CPU,
 *     but at least 100
 */
public record Latencies(
    long syncNanos,
    long roundTripNanos,
    long retransmissionNanos,
    long schedulingNanos,
    int contentionPercent) {
  /** A request and its reply each wait for Linux's minimum retransmission timeout if lost. */
  private static final long NANOS_PER_LOSS = Duration.ofMillis(2 * 200).toNanos();

  /** No request waits for the leader's sync. It only stands for the disk that cache misses read. */
  private static final int SYNC_DIVISOR = 4;

  public static long convertLossRate(double lossRate) {
    return (long) (lossRate * NANOS_PER_LOSS);
  }

  /**
   * Returns the latency that this member would add to a request as the leader. A request waits for
   * the core twice, and the round trip includes one of those waits.
   */
  public long estimateLeaderLatency() {
    return syncNanos / SYNC_DIVISOR + roundTripNanos + retransmissionNanos + schedulingNanos;
  }

  /** Describes the largest part of {@link #estimateLeaderLatency}. */
  public String describeLargestPart() {
    long networkNanos = Math.max(roundTripNanos, retransmissionNanos);
    if (schedulingNanos >= Math.max(networkNanos, syncNanos / SYNC_DIVISOR)) {
      return "it waits " + formatMillis(schedulingNanos) + " for a CPU";
    }
    if (syncNanos / SYNC_DIVISOR >= networkNanos) {
      return "its syncs take " + formatMillis(syncNanos);
    }
    return roundTripNanos == networkNanos
        ? "its round trips take " + formatMillis(roundTripNanos)
        : "its connections lose "
            + Math.ceilDiv(100 * retransmissionNanos, NANOS_PER_LOSS)
            + "% of their packets";
  }

  private static String formatMillis(long nanos) {
    return Duration.ofNanos(nanos).toMillis() + " ms";
  }
}
