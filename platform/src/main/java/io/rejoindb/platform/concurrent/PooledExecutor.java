package io.rejoindb.platform.concurrent;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts tasks in order, a limited number at a time, on threads that all instances share. A process
 * therefore has only as many of those as it has recently needed at once. An instance never waits
 * for another's tasks. Callers bound what they queue. Thread-safe.
 */
public final class PooledExecutor implements Executor, AutoCloseable {
  private static final long KEEP_ALIVE_SECONDS = 5;

  /** It reuses the thread that became idle last, so the others time out. One always remains. */
  private static final Executor THREADS =
      new ThreadPoolExecutor(
          1,
          Integer.MAX_VALUE,
          KEEP_ALIVE_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("pooled").daemon().factory());

  private final String threadName;
  private final int maxRunningCount;
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private int runningCount;
  private boolean isShutDown;

  /** A thread has {@code threadName} from the start of a task until it serves another instance. */
  public PooledExecutor(String threadName, int maxRunningCount) {
    this.threadName = threadName;
    this.maxRunningCount = maxRunningCount;
  }

  /** Creates an executor that starts each task at once. */
  public static PooledExecutor createUnlimited(String threadName) {
    return new PooledExecutor(threadName, Integer.MAX_VALUE);
  }

  /**
   * Drops {@code task} after {@link #shutDown}. What it throws goes to the uncaught exception
   * handler.
   */
  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      if (isShutDown) {
        return;
      }
      if (runningCount == maxRunningCount) {
        waitingTasks.add(task);
        return;
      }
      runningCount++;
    }
    try {
      THREADS.execute(() -> runTasks(task));
    } catch (OutOfMemoryError threadCreationFailure) {
      synchronized (this) {
        runningCount--;
        completeIfTerminated();
      }
      throw threadCreationFailure;
    }
  }

  /** Accepts no further task. The result completes once the accepted ones have ended. */
  public synchronized CompletableFuture<Void> shutDown() {
    isShutDown = true;
    completeIfTerminated();
    return termination;
  }

  /** Shuts down, and waits for the accepted tasks. */
  @Override
  public void close() {
    shutDown().join();
  }

  private void runTasks(Runnable firstTask) {
    Thread thread = Thread.currentThread();
    if (!thread.getName().equals(threadName)) {
      thread.setName(threadName);
    }
    for (Runnable task = firstTask; task != null; task = takeNextTask()) {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
      }
    }
  }

  /** Returns null, and counts the caller as no longer running, if no task waits. */
  private synchronized @Nullable Runnable takeNextTask() {
    Runnable task = waitingTasks.poll();
    if (task == null) {
      runningCount--;
      completeIfTerminated();
    }
    return task;
  }

  private void completeIfTerminated() {
    if (isShutDown && runningCount == 0) {
      termination.complete(null);
    }
  }
}
