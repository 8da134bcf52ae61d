package io.rejoindb.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** For the actions that end calls, which nothing else would repeat. */
final class MemoryRetry {
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private MemoryRetry() {}

  /** Runs the idempotent {@code action} until it throws no {@link OutOfMemoryError}. */
  static void runUntilAllocated(Action action, @Nullable Throwable failure) {
    while (true) {
      try {
        action.reportFailure(failure);
        return;
      } catch (OutOfMemoryError heapFull) {
        LockSupport.parkNanos(DELAY_NANOS);
      }
    }
  }

  /** It takes the failure as an argument, so that it can be allocated beforehand. */
  interface Action {
    void reportFailure(@Nullable Throwable failure);
  }
}
