package io.rejoindb.consensus.leader;

import io.rejoindb.consensus.model.Timing;
import java.time.Duration;
import java.util.stream.LongStream;

/**
 * Infers from uptimes which members a rolling restart has reached: those after the longest gap
 * between two starts. That needs neither the order nor the pace of the restarts. If no gap stands
 * out, it has reached all of them.
 */
public final class RestartOrder {
  /** Uptimes above this many warm-up times count as equal: an hour by default. */
  private static final int MAX_UPTIME_FACTOR = 360;

  /** A rolling restart that pauses for this many warm-up times has ended. */
  private static final int MAX_PAUSE_FACTOR = 6;

  /** Starts that are closer than this count as simultaneous. */
  private static final long UPTIME_RESOLUTION = Duration.ofSeconds(2).toNanos();

  /**
   * Of gaps that are equal within this factor, the latest counts: those members surely restarted.
   */
  private static final double GAP_MARGIN = 1.25;

  /** The gaps within one rolling restart differ by at most this factor. */
  private static final int PACE_MARGIN = 3;

  private final long maxRestartedUptime;
  private final boolean rollInProgress;

  /** Takes the {@code uptimes} of a group's running data members, in nanoseconds. */
  public RestartOrder(LongStream uptimes, Timing timing) {
    long maxUptime = MAX_UPTIME_FACTOR * timing.warmUpTime();
    long[] sorted = uptimes.map(uptime -> Math.min(uptime, maxUptime)).sorted().toArray();
    long longestGap = 0;
    long shortestGap = maxUptime;
    long boundary = Long.MIN_VALUE;
    for (int i = 1; i < sorted.length; i++) {
      shortestGap = Math.min(shortestGap, sorted[i] - sorted[i - 1]);
      if (sorted[i] - sorted[i - 1]
          > Math.max(UPTIME_RESOLUTION, (long) (GAP_MARGIN * longestGap))) {
        longestGap = sorted[i] - sorted[i - 1];
        boundary = sorted[i - 1];
      }
    }
    boolean isPaceEven = sorted.length > 2 && longestGap <= PACE_MARGIN * shortestGap;
    maxRestartedUptime = isPaceEven ? Long.MAX_VALUE : boundary;
    // The starts of a cold start are closer than a warm-up time.
    rollInProgress = longestGap > timing.warmUpTime() && sorted[0] < getMaxPause(timing);
  }

  /** Returns the time without a restart after which a rolling restart counts as ended. */
  public static long getMaxPause(Timing timing) {
    return MAX_PAUSE_FACTOR * timing.warmUpTime();
  }

  public boolean hasRestarted(long uptime) {
    return uptime <= maxRestartedUptime;
  }

  public boolean isRollInProgress() {
    return rollInProgress;
  }
}
