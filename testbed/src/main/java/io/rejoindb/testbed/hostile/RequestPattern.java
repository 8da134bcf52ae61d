package io.rejoindb.testbed.hostile;

/** What a connection sends. {@link PipelineGenerator} draws the sizes. */
public enum RequestPattern {
  PIPELINED_READS,
  READS_BEHIND_WRITES,
  LARGE_MGET,
  LARGE_HASH,
  RANGE_PAGES,
  MANY_ARGUMENTS,
  LARGE_WATCH_SET,
  LARGE_WRITES,
  /** A transaction that reads a value between changes to it. */
  LARGE_TRANSACTION,
  /** A transaction of tens of thousands of small commands. */
  LONG_TRANSACTION,
  /** A large reply of {@code RJ.ONCE}, which cannot be streamed, and its replays. */
  TOKEN_REPLAYS,
  LARGE_ECHOES,
  /** Small commands that each create a large value. */
  CREATED_VALUES,
  /** A transaction that reads little, but computes for long. */
  SLOW_TRANSACTION,
  /** Thousands of keys that expire at once. */
  MASS_EXPIRY
}
