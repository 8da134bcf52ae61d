package io.rejoindb.consensus.model;

/** Arithmetic on readings of the monotonic clock and the wall clock. */
public final class ClockReadings {
  /**
   * By how much the two clocks may differ about one interval. A smaller difference is usually a
   * preemption between the two readings.
   */
  public static final long MAX_DIVERGENCE_MICROS = 10_000;

  private static final long NANOS_PER_MICRO = 1000;

  private ClockReadings() {}

  /**
   * Returns whether the time between two readings is unknown. A stall looks like a jump of both
   * clocks, and a suspended machine like a jump of the wall clock. If only one has jumped, it is
   * unknown which.
   */
  public static boolean isDiscontinuity(
      long elapsedNanos, long elapsedWallMicros, long maxGapNanos) {
    return elapsedNanos < 0
        || elapsedNanos > maxGapNanos
        || Math.abs(elapsedWallMicros - toMicros(elapsedNanos)) > MAX_DIVERGENCE_MICROS;
  }

  public static long toNanos(long micros) {
    return micros * NANOS_PER_MICRO;
  }

  public static long toMicros(long nanos) {
    return nanos / NANOS_PER_MICRO;
  }
}
