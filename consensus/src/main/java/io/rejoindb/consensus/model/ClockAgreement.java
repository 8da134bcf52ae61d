package io.rejoindb.consensus.model;

import static io.rejoindb.consensus.model.ClockReadings.toMicros;

import org.jspecify.annotations.Nullable;

/**
 * The agreed time at one reading of the leader's clocks, from which other threads extrapolate.
 *
 * @param monotonicNanos the leader's monotonic clock at that reading
 * @param wallMicros the leader's wall clock at that reading
 * @param maxAgeNanos an older agreement means that the core has stalled, or a clock has jumped
 */
public record ClockAgreement(
    long monotonicNanos,
    long wallMicros,
    long maxAgeNanos,
    long reachedMicros,
    long currentMicros) {
  private static final long MICROS_PER_MILLI = 1000;

  /** Returns the agreed time at a later reading, or null if this agreement is too old for it. */
  public @Nullable AgreedTime findTime(long nowNanos, long nowWallMicros) {
    long ageNanos = nowNanos - monotonicNanos;
    if (ClockReadings.isDiscontinuity(ageNanos, nowWallMicros - wallMicros, maxAgeNanos)) {
      return null;
    }
    return new AgreedTime(
        (reachedMicros + toMicros(ageNanos)) / MICROS_PER_MILLI,
        (currentMicros + toMicros(ageNanos)) / MICROS_PER_MILLI);
  }
}
