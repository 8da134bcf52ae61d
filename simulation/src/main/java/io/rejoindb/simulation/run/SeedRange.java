package io.rejoindb.simulation.run;

/** The seeds from {@code firstSeed} up to, but not including, {@code endSeed}. */
public record SeedRange(long firstSeed, long endSeed) {
  public SeedRange {
    if (firstSeed < 0 || endSeed <= firstSeed) {
      throw new IllegalArgumentException(
          "expected 0 <= first seed < end seed: " + firstSeed + ".." + endSeed);
    }
  }
}
