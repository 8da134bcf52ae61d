package io.rejoindb.records;

import io.rejoindb.platform.concurrent.TaskLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A loop that runs its tasks on another loop, where they wake no thread, for as long as they take
 * little of its time. Beyond that they run on a thread of their own. They never run concurrently,
 * and each sees the effects of the earlier ones.
 */
final class OffloadingLoop implements TaskLoop {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_BUSY_NANOS_PER_WINDOW = WINDOW_NANOS / 10;
  private static final long MIN_OFFLOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final TaskLoop sharedLoop;
  private final Executor ownThread;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** Whoever sets it owns the fields below, until the run that it starts has ended. */
  private final AtomicBoolean isRunning = new AtomicBoolean();

  private long windowStartNanos;
  private long busyNanos;
  private long offloadEndNanos;

  OffloadingLoop(TaskLoop sharedLoop, Executor ownThread) {
    this.sharedLoop = sharedLoop;
    this.ownThread = ownThread;
    windowStartNanos = sharedLoop.getNanos();
    offloadEndNanos = windowStartNanos;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    startRun();
  }

  @Override
  public long getNanos() {
    return sharedLoop.getNanos();
  }

  @Override
  public ScheduledTask scheduleTask(long delayNanos, Runnable task) {
    // The task may be cancelled after the shared loop has passed it on.
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable guardedTask =
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        };
    ScheduledTask timer = sharedLoop.scheduleTask(delayNanos, () -> execute(guardedTask));
    return () -> {
      isCancelled.set(true);
      sharedLoop.execute(timer::cancel);
    };
  }

  @Override
  public void expectLongTasks() {
    offloadEndNanos = getNanos() + MIN_OFFLOAD_NANOS;
  }

  private void startRun() {
    if (!isRunning.get() && isRunning.compareAndSet(false, true)) {
      if (isOffloaded(getNanos())) {
        ownThread.execute(() -> runTasks(true));
      } else {
        sharedLoop.execute(() -> runTasks(false));
      }
    }
  }

  private void runTasks(boolean isOnOwnThread) {
    try {
      long nowNanos = getNanos();
      for (Runnable task;
          (isOnOwnThread || !isOffloaded(nowNanos)) && (task = tasks.poll()) != null; ) {
        long startNanos = nowNanos;
        task.run();
        nowNanos = getNanos();
        recordBusyTime(startNanos, nowNanos);
      }
    } finally {
      isRunning.set(false);
      if (!tasks.isEmpty()) {
        startRun();
      }
    }
  }

  private boolean isOffloaded(long nowNanos) {
    return offloadEndNanos - nowNanos > 0;
  }

  private void recordBusyTime(long startNanos, long endNanos) {
    if (startNanos - windowStartNanos > WINDOW_NANOS) {
      windowStartNanos = startNanos;
      busyNanos = 0;
    }
    busyNanos += endNanos - startNanos;
    if (busyNanos > MAX_BUSY_NANOS_PER_WINDOW) {
      offloadEndNanos = endNanos + MIN_OFFLOAD_NANOS;
    }
  }
}
