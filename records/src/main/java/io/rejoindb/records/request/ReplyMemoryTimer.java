package io.rejoindb.records.request;

import io.rejoindb.platform.concurrent.TaskLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Limits the wait of one connection's oldest request for reply memory. Confined to its loop. */
public final class ReplyMemoryTimer {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TaskLoop loop;
  private final Runnable onTimeout;
  private TaskLoop.@Nullable ScheduledTask timer;
  private @Nullable Request waitingRequest;
  private boolean hasExpired;

  public ReplyMemoryTimer(TaskLoop loop, Runnable onTimeout) {
    this.loop = loop;
    this.onTimeout = onTimeout;
  }

  /** Returns whether {@code request} has waited too long. Its first call starts the timer. */
  public boolean checkTimeout(Request request) {
    if (!request.equals(waitingRequest)) {
      cancel();
      waitingRequest = request;
      timer =
          loop.scheduleTask(
              TIMEOUT_NANOS,
              () -> {
                hasExpired = true;
                onTimeout.run();
              });
    }
    return hasExpired;
  }

  public void cancel() {
    if (timer != null) {
      timer.cancel();
    }
    timer = null;
    waitingRequest = null;
    hasExpired = false;
  }
}
