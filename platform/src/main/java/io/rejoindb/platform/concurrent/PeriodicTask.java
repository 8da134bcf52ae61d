package io.rejoindb.platform.concurrent;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Repeats a task that may block, independently of every other thread's work. It holds a thread only
 * while it runs. What it throws goes to the uncaught exception handler.
 */
public final class PeriodicTask implements AutoCloseable {
  private final PooledExecutor executor;
  private final Duration interval;
  private final Runnable task;

  private PeriodicTask(String threadName, Duration interval, Runnable task) {
    this.executor = new PooledExecutor(threadName, 1);
    this.interval = interval;
    this.task = task;
  }

  /** Runs {@code task} after {@code interval}, and again {@code interval} after each run's end. */
  public static PeriodicTask start(String threadName, Duration interval, Runnable task) {
    PeriodicTask periodicTask = new PeriodicTask(threadName, interval, task);
    periodicTask.scheduleRun();
    return periodicTask;
  }

  /** Starts no further run, and does not wait for the current one. */
  @Override
  public void close() {
    var _ = executor.shutDown();
  }

  private void scheduleRun() {
    CompletableFuture.delayedExecutor(interval.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
        .execute(this::submitRun);
  }

  private void submitRun() {
    try {
      executor.execute(this::runTask);
    } catch (OutOfMemoryError threadCreationFailure) {
      scheduleRun();
    }
  }

  private void runTask() {
    try {
      task.run();
    } finally {
      scheduleRun();
    }
  }
}
