package io.rejoindb.server.transport;

import io.netty.channel.EventLoop;
import io.rejoindb.records.serving.TaskLoop;
import java.util.concurrent.TimeUnit;

/** An event loop as the request path sees it. Two instances for one event loop are equal. */
public record NettyTaskLoop(EventLoop eventLoop) implements TaskLoop {
  @Override
  public void execute(Runnable task) {
    eventLoop.execute(task);
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public ScheduledTask scheduleTask(long delayNanos, Runnable task) {
    var timer = eventLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }
}
