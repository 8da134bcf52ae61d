package io.rejoindb.topology;

import java.time.Duration;

/** Extends the timeout of an {@link ObserverRound} while the observers are too slow for it. */
final class ObserverTimeout {
  private static final int MAX_FACTOR = 16;

  private int factor = 1;

  Duration extendTimeout(Duration timeout) {
    return timeout.multipliedBy(factor);
  }

  /**
   * Records whether a round has ended without a quorum while an observer was still working on it.
   */
  void recordResult(boolean wasTooShort) {
    factor = wasTooShort ? Math.min(2 * factor, MAX_FACTOR) : 1;
  }
}
