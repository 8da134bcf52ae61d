package io.rejoindb.records;

import io.rejoindb.platform.concurrent.TaskLoop;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A loop on a thread of its own, which discards the tasks that arrive after it has closed. */
final class ThreadLoop implements TaskLoop, AutoCloseable {
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public ScheduledTask scheduleTask(long delayNanos, Runnable task) {
    var timer = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
