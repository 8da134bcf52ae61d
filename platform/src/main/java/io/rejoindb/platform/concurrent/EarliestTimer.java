package io.rejoindb.platform.concurrent;

import org.jspecify.annotations.Nullable;

/** A timer that keeps the earliest of the deadlines that it is given. Confined to its loop. */
public final class EarliestTimer {
  private final TaskLoop loop;
  private final Runnable onExpired;
  private TaskLoop.@Nullable ScheduledTask task;
  private long deadlineNanos;

  public EarliestTimer(TaskLoop loop, Runnable onExpired) {
    this.loop = loop;
    this.onExpired = onExpired;
  }

  public void expireBy(long latestNanos) {
    if (task == null || latestNanos - deadlineNanos < 0) {
      cancel();
      deadlineNanos = latestNanos;
      task = loop.scheduleTask(Math.max(0, latestNanos - loop.getNanos()), this::expire);
    }
  }

  public void cancel() {
    if (task != null) {
      task.cancel();
      task = null;
    }
  }

  private void expire() {
    task = null;
    onExpired.run();
  }
}
