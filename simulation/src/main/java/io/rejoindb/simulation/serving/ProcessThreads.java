package io.rejoindb.simulation.serving;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import org.jspecify.annotations.Nullable;

/** Decides when the event loops and the workers of one process run. */
final class ProcessThreads implements Workers, LoopHost {
  private static final long MAX_WAKE_UP_DELAY = 50 * MICROSECOND;
  private static final long MAX_STALL = 60 * MILLISECOND;

  /** Passes on a worker between two readings of the clock, so that its reads count as slow. */
  private static final long MAX_WORKER_STEP = 100 * MICROSECOND;

  private final Environment environment;
  private final ReplicaProcess process;
  private final SeededRandom random;
  private final double stallProbability;

  /** The event loop or the {@link Worker} that is running, or null for any other thread. */
  private @Nullable Object currentThread;

  private static final class Worker {
    long elapsedTime;
  }

  ProcessThreads(
      Environment environment,
      ReplicaProcess process,
      SeededRandom random,
      double stallProbability) {
    this.environment = environment;
    this.process = process;
    this.random = random;
    this.stallProbability = stallProbability;
  }

  SimulatedEventLoop createEventLoop() {
    return new SimulatedEventLoop(this, random);
  }

  @Override
  public void executeTask(Pool pool, Runnable task) {
    environment.counters().increment(pool);
    scheduleTask(() -> runOnThread(new Worker(), task));
  }

  @Override
  public boolean isRunning() {
    return process.isRunning();
  }

  @Override
  public void scheduleTimer(long delay, Runnable task) {
    process.schedule(delay, task);
  }

  @Override
  public void scheduleTask(Runnable task) {
    process.schedule(
        random.nextLong(random.drawChance(stallProbability) ? MAX_STALL : MAX_WAKE_UP_DELAY), task);
  }

  /** Runs {@code submission} now, or on a worker only after the time that its task has taken. */
  @Override
  public void submitFromCurrentThread(Runnable submission) {
    if (currentThread instanceof Worker) {
      scheduleTask(submission);
    } else {
      submission.run();
    }
  }

  @Override
  public void runOnThread(@Nullable Object thread, Runnable task) {
    Object previousThread = currentThread;
    currentThread = thread;
    task.run();
    currentThread = previousThread;
  }

  @Override
  public boolean isCurrentThread(Object thread) {
    return thread.equals(currentThread);
  }

  @Override
  public long readClock() {
    if (currentThread instanceof Worker worker) {
      worker.elapsedTime += random.nextLong(MAX_WORKER_STEP);
      return process.readClock() + worker.elapsedTime;
    }
    return process.readClock();
  }

  ChannelHandler createFailureHandler() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        reportFailure(cause);
      }
    };
  }

  @Override
  public void reportFailure(Throwable failure) {
    environment.loop().throwLater(failure);
  }
}
