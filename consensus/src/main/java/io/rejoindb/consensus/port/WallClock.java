package io.rejoindb.consensus.port;

/** The process's wall clock, which may be wrong and may jump. No timeout depends on it. */
@FunctionalInterface
public interface WallClock {
  /** Returns the time in Unix microseconds. */
  long getMicros();

  /**
   * Returns for how long the machine has been suspended, which the monotonic clock omits. Only the
   * differences count. It may read a file, so it is called only after a discontinuity.
   */
  default long readSuspendedMicros() {
    return 0;
  }
}
