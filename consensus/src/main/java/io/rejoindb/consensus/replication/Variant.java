package io.rejoindb.consensus.replication;

/** Experiment: all processes switch between the variants of X_VARIANTS every second. */
public final class Variant {
  private final String[] variants = System.getenv().getOrDefault("X_VARIANTS", "0000").split(",");

  /** Returns a digit: 0 is the spare voter (off, gated or forced), 1 the read pacing. */
  public int getDigit(int index) {
    return Character.digit(
        variants[(int) (System.currentTimeMillis() / 1000 % variants.length)].charAt(index), 36);
  }
}
