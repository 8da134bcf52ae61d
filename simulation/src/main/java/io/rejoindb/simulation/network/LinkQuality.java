package io.rejoindb.simulation.network;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.simulation.kernel.SeededRandom;

/**
 * What happens to a message on a link that is not cut. Delays are in nanoseconds.
 *
 * @param extraDelayProbability the share of messages that take up to {@code maxExtraDelay}
 */
public record LinkQuality(
    long maxDelay,
    double lossProbability,
    double duplicationProbability,
    double extraDelayProbability,
    long maxExtraDelay) {
  public static final LinkQuality RELIABLE = new LinkQuality(MILLISECOND, 0, 0, 0, 0);

  boolean reorders() {
    return extraDelayProbability > 0;
  }

  long drawDelay(SeededRandom random) {
    long delay = random.nextLong(maxDelay / 4, maxDelay);
    return random.drawChance(extraDelayProbability)
        ? delay + random.nextLong(maxExtraDelay)
        : delay;
  }
}
