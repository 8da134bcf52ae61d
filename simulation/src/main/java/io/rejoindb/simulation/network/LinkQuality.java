package io.rejoindb.simulation.network;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.simulation.kernel.SeededRandom;

/**
 * What happens to a message on a link that is not cut. Delays are in nanoseconds.
 *
 * @param stragglerProbability the share of messages that take up to {@code maxStragglerDelay}
 */
public record LinkQuality(
    long maxDelay,
    double lossProbability,
    double duplicationProbability,
    double stragglerProbability,
    long maxStragglerDelay) {
  public static final LinkQuality RELIABLE = new LinkQuality(MILLISECOND, 0, 0, 0, 0);

  boolean reorders() {
    return stragglerProbability > 0;
  }

  long drawDelay(SeededRandom random) {
    long delay = random.nextLong(maxDelay / 4, maxDelay);
    return random.drawChance(stragglerProbability)
        ? delay + random.nextLong(maxStragglerDelay)
        : delay;
  }
}
