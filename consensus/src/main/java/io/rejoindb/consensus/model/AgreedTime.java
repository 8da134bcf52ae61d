package io.rejoindb.consensus.model;

/**
 * Two bounds on the time, in Unix milliseconds. They are within a round trip of each other while a
 * majority of the data seats is reachable and has correct clocks.
 *
 * @param reachedMillis a majority of the clocks has reached this time; keys expire by it
 * @param currentMillis a majority of the clocks has not passed this time; a time to live is
 *     measured from it
 */
public record AgreedTime(long reachedMillis, long currentMillis) {
  /** Bounds that are further apart mean that the clocks disagree. */
  public static final long TOLERANCE_MILLIS = 1000;

  /** Returns the time of a group whose clocks all show {@code timeMillis}. */
  public static AgreedTime ofMillis(long timeMillis) {
    return new AgreedTime(timeMillis, timeMillis);
  }

  public boolean isExact() {
    return currentMillis - reachedMillis <= TOLERANCE_MILLIS;
  }
}
