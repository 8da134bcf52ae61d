package io.rejoindb.consensus.clock;

import io.rejoindb.consensus.model.AgreedTime;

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

  OffsetRange shiftBy(long micros) {
    return new OffsetRange(minMicros + micros, maxMicros + micros);
  }

  OffsetRange extendTo(OffsetRange other) {
    return new OffsetRange(
        Math.min(minMicros, other.minMicros), Math.max(maxMicros, other.maxMicros));
  }

  /** Returns the gap between the two ranges, or 0 if they overlap. */
  long getGapTo(OffsetRange other) {
    return Math.max(0, Math.max(minMicros - other.maxMicros, other.minMicros - maxMicros));
  }

  /** Returns whether the bounds are as close as those of an exact {@link AgreedTime}. */
  public boolean isExact() {
    return maxMicros - minMicros <= SteadyClocks.TOLERANCE_MICROS;
  }
}
