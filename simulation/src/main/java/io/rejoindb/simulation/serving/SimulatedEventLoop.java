package io.rejoindb.simulation.serving;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Ticker;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * A Netty event loop on the simulator's thread and a process's clock. It ends with that process.
 */
public final class SimulatedEventLoop extends AbstractScheduledEventExecutor implements EventLoop {
  /** The chance that other threads run between two tasks. */
  private static final double YIELD_PROBABILITY = 0.1;

  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final LoopHost threads;
  private final SeededRandom random;
  private final Ticker ticker;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isRunScheduled;
  private long timerDeadline = NO_DEADLINE;

  /** Netty's deadlines must not be negative, so its time starts well before the process's. */
  private record ProcessTicker(LoopHost threads, long initialNanoTime) implements Ticker {
    @Override
    public long nanoTime() {
      return threads.readClock() - initialNanoTime;
    }

    @Override
    public void sleep(long delay, TimeUnit unit) {
      throw new UnsupportedOperationException("a simulated thread cannot block");
    }
  }

  public SimulatedEventLoop(LoopHost threads, SeededRandom random) {
    this.threads = threads;
    this.random = random;
    ticker = new ProcessTicker(threads, threads.readClock() - TimeUnit.DAYS.toNanos(1));
  }

  @Override
  public void execute(Runnable task) {
    threads.submitFromCurrentThread(() -> {
      tasks.add(task);
      scheduleRun();
    });
  }

  private void scheduleRun() {
    if (!isRunScheduled) {
      isRunScheduled = true;
      threads.scheduleTask(() -> threads.runOnThread(this, this::runTasks));
    }
  }

  private void runTasks() {
    for (Runnable dueTask; (dueTask = pollScheduledTask()) != null; ) {
      tasks.add(dueTask);
    }
    for (Runnable task; threads.isRunning() && (task = tasks.poll()) != null; ) {
      task.run();
      if (task instanceof Future<?> future && !future.isCancelled() && future.cause() != null) {
        threads.reportFailure(future.cause());
      }
      if (random.drawChance(YIELD_PROBABILITY)) {
        break;
      }
    }
    isRunScheduled = false;
    if (!tasks.isEmpty()) {
      scheduleRun();
    }
    long deadline = nextScheduledTaskDeadlineNanos();
    // After a jump of the clock, the pending timer is overdue, and would delay all later ones.
    if (deadline >= 0 && (deadline < timerDeadline || timerDeadline < ticker.nanoTime())) {
      timerDeadline = deadline;
      threads.scheduleTimer(deadline - ticker.nanoTime(), () -> expireTimer(deadline));
    }
  }

  private void expireTimer(long deadline) {
    if (deadline == timerDeadline) {
      timerDeadline = NO_DEADLINE;
      scheduleRun();
    }
  }

  @Override
  public Ticker ticker() {
    return ticker;
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return threads.isCurrentThread(this);
  }

  @Override
  public EventLoopGroup parent() {
    return this;
  }

  @Override
  public EventLoop next() {
    return this;
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    promise.channel().unsafe().register(this, promise);
    return promise;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface requires it.
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    return register(promise);
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    return terminationFuture();
  }

  @Override
  public Future<?> terminationFuture() {
    return newPromise();
  }

  @Override
  @SuppressWarnings("deprecation") // The interface requires it.
  public void shutdown() {}

  @Override
  public boolean isShuttingDown() {
    return false;
  }

  @Override
  public boolean isShutdown() {
    return false;
  }

  @Override
  public boolean isTerminated() {
    return false;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return false;
  }
}
