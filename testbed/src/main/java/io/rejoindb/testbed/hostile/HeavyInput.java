package io.rejoindb.testbed.hostile;

/** Legal traffic that gives a leader long work. {@link HeavyInputRunner} sends it. */
public enum HeavyInput {
  /** No traffic, for comparison. */
  NOTHING,
  /** Ten connections read values of 1 MB at 500 KB/s. */
  SLOW_READERS,
  /** An {@code RJ.TXN} of 200 {@code LCS} commands of the maximum size. */
  SLOW_TRANSACTION,
  /** A pipeline of 30 {@code SETRANGE} commands that each create 8 MiB. */
  CREATED_VALUES,
  /** Ranges over 200,000 deleted rows, each after an insert before them. */
  DELETED_ROWS,
  /** {@code HSET}, {@code HGETALL} and a {@code COPY} that is too large, on a million fields. */
  LARGE_HASH,
  /** A transaction that deletes 3,000 large hashes and repeats {@code FLUSHALL} 20,000 times. */
  RANGE_DELETIONS,
  /** A million keys expire at once, while four connections repeat {@code SCAN}. */
  MASS_EXPIRY,
  /** {@link HostileTraffic} with its default options. */
  GENERATOR
}
