package io.rejoindb.client;

import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Limits one I/O thread to about 1,000 repeated probes a second. While a site of 2,000 replicas is
 * down, it would otherwise open twenty times as many connections.
 */
final class ProbeBudget {
  private static final long NANOS_PER_PROBE = TimeUnit.MILLISECONDS.toNanos(1);

  private int waitingCount;

  /** Counts one more waiting probe, and returns its least pause. */
  long beginPause(Random random) {
    return random.nextLong(2 * NANOS_PER_PROBE * ++waitingCount);
  }

  void endPause() {
    waitingCount--;
  }
}
