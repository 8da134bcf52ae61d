package io.rejoindb.lua.runtime;

import io.rejoindb.lua.value.Meter;

/** What an {@link Interpreter} reports its use of resources to. Any exception ends the script. */
public interface Host {
  /** Is called after every few thousand {@link Meter#countWork units of work}. */
  void countWork(long units);

  /** Is called before the script's memory may grow to {@code totalBytes}. */
  void reserveMemory(long totalBytes);
}
