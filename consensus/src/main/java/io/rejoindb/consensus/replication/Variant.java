package io.rejoindb.consensus.replication;

/** Experiment: all processes switch between the variants of X_VARIANTS every 2 s. */
public final class Variant {
  private final String[] variants = System.getenv().getOrDefault("X_VARIANTS", "0000").split(",");

  /** Returns a digit: 0 is the deferred voters, 1 the write pacing, 2 the read pacing. */
  public int getDigit(int index) {
    return Character.digit(
        variants[(int) (System.currentTimeMillis() / 2000 % variants.length)].charAt(index), 36);
  }
}
