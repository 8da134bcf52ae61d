package io.rejoindb.records;

import io.rejoindb.platform.concurrent.TaskLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A loop whose tasks run, and whose time passes, only when a test says so. */
final class SteppedLoop implements TaskLoop {
  final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  private final List<Timer> timers = new ArrayList<>();
  private long nowNanos;

  private final class Timer implements ScheduledTask, Runnable {
    final long deadlineNanos;
    private final Runnable task;

    Timer(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
    }

    @Override
    public void run() {
      task.run();
    }

    @Override
    public void cancel() {
      timers.remove(this);
      tasks.remove(this);
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public ScheduledTask scheduleTask(long delayNanos, Runnable task) {
    Timer timer = new Timer(nowNanos + delayNanos, task);
    timers.add(timer);
    advanceTime(Duration.ZERO);
    return timer;
  }

  void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    timers.removeIf(timer -> timer.deadlineNanos <= nowNanos && tasks.add(timer));
  }

  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
