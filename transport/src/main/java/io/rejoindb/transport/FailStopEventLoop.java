package io.rejoindb.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.Callable;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * An event loop that passes a timer's exception to the uncaught exception handler, which ends a
 * server process. Netty would only store it in the timer's future, and cancel a periodic timer.
 */
final class FailStopEventLoop extends SingleThreadIoEventLoop {
  FailStopEventLoop(ThreadFactory threadFactory) {
    super(null, threadFactory, PersistentEpollHandler::new);
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return super.schedule(wrapTask(task), delay, unit);
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
    return super.schedule(
        () -> {
          try {
            return task.call();
          } catch (Throwable failure) {
            reportFailure(failure);
            throw failure;
          }
        },
        delay,
        unit);
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long initialDelay, long period, TimeUnit unit) {
    return super.scheduleAtFixedRate(wrapTask(task), initialDelay, period, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long initialDelay, long delay, TimeUnit unit) {
    return super.scheduleWithFixedDelay(wrapTask(task), initialDelay, delay, unit);
  }

  private Runnable wrapTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (Throwable failure) {
        reportFailure(failure);
        throw failure;
      }
    };
  }

  private void reportFailure(Throwable failure) {
    if (!(failure instanceof RejectedExecutionException && isShuttingDown())) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
  }
}
