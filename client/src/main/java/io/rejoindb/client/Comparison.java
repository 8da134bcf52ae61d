package io.rejoindb.client;

/**
 * An operator in a {@link Condition}. {@link #EQ} and {@link #NE} compare bytes. The others compare
 * decimal numbers, and are false if the stored value is not a number.
 */
public enum Comparison {
  EQ,
  NE,
  LT,
  LE,
  GT,
  GE
}
