package io.rejoindb.transport;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Ticker;
import io.rejoindb.platform.concurrent.TaskLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * An event loop as the request path sees it. Two instances for one event loop are equal. Once the
 * event loop has shut down, tasks are dropped: workers may report results at any time. What a task
 * throws goes to the process's uncaught exception handler, since others may wait for the task.
 */
public record NettyTaskLoop(EventLoop eventLoop) implements TaskLoop {
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runTask(task));
    } catch (RejectedExecutionException rejection) {
      rethrowUnlessShutDown(rejection);
    }
  }

  @Override
  public long getNanos() {
    // For any event loop on a real thread, this is System.nanoTime().
    Ticker ticker = eventLoop.ticker();
    return ticker.initialNanoTime() + ticker.nanoTime();
  }

  @Override
  public ScheduledTask scheduleTask(long delayNanos, Runnable task) {
    try {
      var timer = eventLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException rejection) {
      rethrowUnlessShutDown(rejection);
      return () -> {};
    }
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
      if (handler == null) {
        throw failure;
      }
      handler.uncaughtException(Thread.currentThread(), failure);
    }
  }

  private void rethrowUnlessShutDown(RejectedExecutionException rejection) {
    if (!eventLoop.isShutdown()) {
      throw rejection;
    }
  }
}
