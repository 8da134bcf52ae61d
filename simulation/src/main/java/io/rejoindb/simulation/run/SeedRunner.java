package io.rejoindb.simulation.run;

import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.kernel.Violation;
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
  /** The wall time after which a seed fails. The average one takes 50 ms. */
  private static final Duration SEED_TIMEOUT = Duration.ofMinutes(2);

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
    CompletableFuture<Thread> thread = new CompletableFuture<>();
    Future<RunResult> result =
        seedThreads.submit(() -> {
          thread.complete(Thread.currentThread());
          return simulation.apply(seed);
        });
    try {
      return result.get(seedTimeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException failure) {
      return RunResult.ofUnfinishedRun(seed, failure);
    } catch (TimeoutException _) {
      String stack = Arrays.toString(thread.join().getStackTrace());
      return RunResult.ofUnfinishedRun(
          seed, new Violation("RunTerminates", "no result after " + seedTimeout + " at " + stack));
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted in seed " + seed, interruption);
    }
  }
}
