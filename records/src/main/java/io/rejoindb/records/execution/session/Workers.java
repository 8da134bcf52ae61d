package io.rejoindb.records.execution.session;

/** Runs the tasks that must not run on a {@link TaskLoop}, at any later time and in any order. */
public interface Workers {
  /** A class of tasks with threads of its own, so that it cannot hold up another. */
  enum Pool {
    /** Reads and fetches that may wait for the disk, but do a few milliseconds of work at most. */
    SHORT_READS,
    /** Reads that may take seconds. */
    LONG_READS,
    /** Requests of the write executor that may take seconds. */
    LONG_WRITES,
    /** Slices of streamed replies. */
    REPLY_SLICES,
    /** The decoding of the change feed. */
    CHANGE_FEED
  }

  /** Runs {@code task} once, and not within this call. Any thread may call it. */
  void executeTask(Pool pool, Runnable task);
}
