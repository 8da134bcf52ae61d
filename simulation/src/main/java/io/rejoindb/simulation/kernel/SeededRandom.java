package io.rejoindb.simulation.kernel;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of randomness in a run. */
public final class SeededRandom implements RandomGenerator {
  private final SplittableRandom source;

  public SeededRandom(long seed) {
    source = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return source.nextLong();
  }

  /** Returns an independent generator, whose use does not shift the draws of this one. */
  public SeededRandom fork() {
    return new SeededRandom(nextLong());
  }

  /** Returns true with the given probability. */
  public boolean drawChance(double probability) {
    return probability > 0 && source.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(source.nextInt(elements.size()));
  }

  /** Draws from {@code [minimum, maximum]} so that each order of magnitude is equally likely. */
  public long drawLogUniform(long minimum, long maximum) {
    return (long) (minimum * StrictMath.pow((double) maximum / minimum, source.nextDouble()));
  }

  /** Draws the interval between two events of a Poisson process. */
  public long drawExponential(long mean) {
    return (long) (-mean * StrictMath.log(1 - source.nextDouble()));
  }
}
