package io.rejoindb.records.serving;

/** Runs the tasks that must not run on a {@link TaskLoop}, at any later time and in any order. */
public interface Workers {
  /** A class of tasks with threads of its own, so that it cannot hold up another. */
  enum Pool {
    /** Tasks that may wait for the disk, but whose work is bounded. */
    BOUNDED,
    /** Tasks that may take seconds. */
    UNBOUNDED
  }

  /** Runs {@code task} once, and not within this call. Any thread may call it. */
  void executeTask(Pool pool, Runnable task);
}
