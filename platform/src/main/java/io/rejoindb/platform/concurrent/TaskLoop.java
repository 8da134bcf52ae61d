package io.rejoindb.platform.concurrent;

import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, and keeps their time. Any thread may submit a task. It never runs
 * within the submitting call, and the tasks that one thread passes to {@link #execute} run in their
 * order.
 */
public interface TaskLoop extends Executor {
  /** A task that waits for its time. */
  interface ScheduledTask {
    /** Keeps the task from running. Only the loop may call it. */
    void cancel();
  }

  /** Returns the monotonic time. */
  long getNanos();

  /** Runs {@code task} after {@code delayNanos}. With 0, it runs after the loop's pending I/O. */
  ScheduledTask scheduleTask(long delayNanos, Runnable task);

  /** Announces that the next tasks may take long. Only the loop may call it. */
  default void expectLongTasks() {}
}
