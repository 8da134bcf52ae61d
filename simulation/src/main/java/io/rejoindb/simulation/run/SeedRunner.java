package io.rejoindb.simulation.run;

import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.kernel.Violation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Runs seeds in parallel, and gives each one that it starts a result, also if it never returns.
 * Runs share nothing, so their results do not depend on the number of threads.
 */
public final class SeedRunner {
  /** A seed fails after this CPU time, or if it is blocked. The average one takes 100 ms. */
  private static final Duration SEED_TIMEOUT = Duration.ofMinutes(2);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record SeedThread(Thread thread, long startCpuNanos) {
    long readUsedCpuNanos() {
      return THREADS.getThreadCpuTime(thread.threadId()) - startCpuNanos;
    }
  }

  private final int threadCount;
  private final Duration seedTimeout;
  private final LongFunction<RunResult> simulation;

  public SeedRunner(int threadCount, LongFunction<RunProfile> profileBySeed) {
    this(
        threadCount,
        SEED_TIMEOUT,
        seed ->
            SeededRun.run(seed, profileBySeed.apply(seed), Trace.Output.NONE, Checkers.Scope.ALL));
  }

  SeedRunner(int threadCount, Duration seedTimeout, LongFunction<RunResult> simulation) {
    this.threadCount = threadCount;
    this.seedTimeout = seedTimeout;
    this.simulation = simulation;
  }

  /**
   * Starts the seeds of {@code range} in order, until {@code duration} has passed, and waits for
   * them. {@code onResult} runs on several threads.
   */
  public void runSeeds(SeedRange range, Duration duration, Consumer<RunResult> onResult) {
    long startNanos = System.nanoTime();
    AtomicLong nextSeed = new AtomicLong(range.firstSeed());
    // A thread in an endless loop cannot be stopped, so nothing waits for this pool.
    ExecutorService seedThreads =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    Runnable worker =
        () -> {
          long seed;
          while (duration.minusNanos(System.nanoTime() - startNanos).isPositive()
              && (seed = nextSeed.getAndIncrement()) < range.endSeed()) {
            onResult.accept(runSeed(seed, seedThreads));
          }
        };
    try (ExecutorService workers = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, workers))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      seedThreads.shutdown();
    }
  }

  private RunResult runSeed(long seed, ExecutorService seedThreads) {
    CompletableFuture<SeedThread> thread = new CompletableFuture<>();
    Future<RunResult> result =
        seedThreads.submit(() -> {
          thread.complete(
              new SeedThread(Thread.currentThread(), THREADS.getCurrentThreadCpuTime()));
          return simulation.apply(seed);
        });
    try {
      return waitForResult(result, thread.join());
    } catch (ExecutionException failure) {
      return RunResult.ofUnfinishedRun(seed, failure);
    } catch (TimeoutException _) {
      String stack = Arrays.toString(thread.join().thread().getStackTrace());
      return RunResult.ofUnfinishedRun(
          seed, new Violation("RunTerminates", "no result after " + seedTimeout + " at " + stack));
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted in seed " + seed, interruption);
    }
  }

  /** Extends the timeout only for a thread that has been running, but got too little CPU time. */
  private RunResult waitForResult(Future<RunResult> result, SeedThread seedThread)
      throws ExecutionException, InterruptedException, TimeoutException {
    long previousCpuNanos = 0;
    while (true) {
      try {
        return result.get(seedTimeout.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException timeout) {
        long cpuNanos = seedThread.readUsedCpuNanos();
        boolean isStarved =
            seedThread.thread().getState() == Thread.State.RUNNABLE
                && cpuNanos > previousCpuNanos
                && cpuNanos < seedTimeout.toNanos();
        if (!isStarved && !result.isDone()) {
          throw timeout;
        }
        previousCpuNanos = cpuNanos;
      }
    }
  }
}
