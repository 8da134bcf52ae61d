package io.rejoindb.consensus.model;

/** Arithmetic on readings of the monotonic clock and the wall clock. */
public final class ClockReadings {
  private static final long NANOS_PER_MICRO = 1000;

  private ClockReadings() {}

  /**
   * Returns whether the time between two readings is unknown. A stall looks like a jump of both
   * clocks, and a suspended machine like a jump of the wall clock.
   */
  public static boolean isDiscontinuity(
      long elapsedNanos, long elapsedWallMicros, long maxGapNanos) {
    return elapsedNanos < 0
        || elapsedNanos > maxGapNanos
        || elapsedWallMicros > toMicros(maxGapNanos);
  }

  public static long toMicros(long nanos) {
    return nanos / NANOS_PER_MICRO;
  }
}
