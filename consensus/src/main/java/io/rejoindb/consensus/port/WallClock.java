package io.rejoindb.consensus.port;

/** The process's wall clock, which may be wrong and may jump. No timeout depends on it. */
@FunctionalInterface
public interface WallClock {
  /** Returns the time in Unix microseconds. */
  long getMicros();
}
