package io.rejoindb.records.keyspace;

/**
 * Measures the age of tokens during one session. Time counts only once it has passed on both the
 * leader's monotonic clock and the agreed clock, so a jump of either does not shorten the window.
 */
final class TokenClock {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private long monotonicTotalMillis;
  private long agreedTotalMillis;
  private long lastAgreedMillis = UNKNOWN;

  /** Returns by how many milliseconds tokens have aged since the previous call. */
  long advanceTime(long agreedMillis, long monotonicElapsedMillis) {
    long previousTotalMillis = Math.min(monotonicTotalMillis, agreedTotalMillis);
    if (lastAgreedMillis != UNKNOWN) {
      monotonicTotalMillis += monotonicElapsedMillis;
      agreedTotalMillis += Math.max(0, agreedMillis - lastAgreedMillis);
    }
    lastAgreedMillis = agreedMillis;
    return Math.min(monotonicTotalMillis, agreedTotalMillis) - previousTotalMillis;
  }
}
