package io.rejoindb.consensus.clock;

/** Inclusive bounds on the offset of a wall clock from the leader's uptime. */
public record OffsetRange(long minMicros, long maxMicros) {
  /** Narrows this range by a later one. If they are disjoint, the clock has moved. */
  OffsetRange refine(OffsetRange later) {
    long min = Math.max(minMicros, later.minMicros);
    long max = Math.min(maxMicros, later.maxMicros);
    return min <= max ? new OffsetRange(min, max) : later;
  }

  /**
   * Returns how far this range is above {@code offsetMicros}: negative if below, 0 if around it.
   */
  long getDistanceFrom(long offsetMicros) {
    return Math.max(minMicros, Math.min(maxMicros, offsetMicros)) - offsetMicros;
  }
}
