package io.rejoindb.testbed.load;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** A monotonic clock that starts at the wall clock's time, so that histories can be merged. */
final class HistoryClock {
  private static final long OFFSET_NANOS = measureOffsetNanos();

  private HistoryClock() {}

  /** Returns nanoseconds since the epoch. */
  static long getNanos() {
    return System.nanoTime() + OFFSET_NANOS;
  }

  /** A delay between the two readings makes the offset too small, so the largest is the best. */
  private static long measureOffsetNanos() {
    long offset = Long.MIN_VALUE;
    for (int attempt = 0; attempt < 10; attempt++) {
      long wallNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
      offset = Math.max(offset, wallNanos - System.nanoTime());
    }
    return offset;
  }
}
