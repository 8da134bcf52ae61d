package io.rejoindb.testbed.history;

/**
 * The arguments and the result of an operation. Result fields are zero unless the outcome is {@link
 * Outcome#OK}.
 *
 * <p>A <em>register</em> is one key that is overwritten and read. A <em>partition</em> is a header
 * record and up to {@link #ROW_COUNT} rows under one hash tag. Every value that is written carries
 * a unique {@link WriteIds write id}.
 */
public sealed interface Action {
  /** The number of rows of a partition, not counting its header. */
  int ROW_COUNT = 16;

  /** The {@code expectedRevision} of a transaction without a condition. */
  long UNCONDITIONAL = -1;

  /** Returns whether the action is a request to change data. */
  default boolean isWrite() {
    return this instanceof Put || this instanceof Transaction;
  }

  /** Returns whether the action addresses a register, as opposed to a partition. */
  default boolean isOnRegister() {
    return this instanceof Put || this instanceof Get;
  }

  /** Returns whether the action is part of the final read of everything that was written. */
  default boolean isReadBack() {
    return false;
  }

  /** Overwrites a register. */
  record Put(long writeId) implements Action {}

  /**
   * Reads a register.
   *
   * @param writeId of the value returned, or {@link WriteIds#ABSENT}
   */
  record Get(long writeId, boolean isReadBack) implements Action {}

  /**
   * Atomically increments the revision counter in a partition's header, writes the header's body,
   * and writes and deletes rows.
   *
   * @param expectedRevision the revision that the partition must have, or {@link #UNCONDITIONAL}.
   *     It is 0 (the partition does not exist) or a revision that was observed before the
   *     invocation, so a failed condition implies a higher revision.
   * @param putRows bit mask of the rows that are written
   * @param deletedRows bit mask of the rows that are deleted, disjoint from {@code putRows}
   * @param revision the result of the increment
   */
  record Transaction(
      long writeId, long expectedRevision, int putRows, int deletedRows, long revision)
      implements Action {}

  /**
   * Reads a partition's header and its first {@code rowWriteIds.length} rows in one request.
   *
   * @param revision the header's counter; 0 if the header is absent
   * @param version the server's version of the header; 0 if the header is absent
   * @param writeId of the header's body, or {@link WriteIds#ABSENT}
   * @param rowWriteIds for each row that the page covers, its write id or {@link WriteIds#ABSENT}
   */
  record Page(long revision, long version, long writeId, long[] rowWriteIds, boolean isReadBack)
      implements Action {}
}
