package io.rejoindb.simulation.run;

import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Trace;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The seeds from {@code firstSeed} up to, but not including, {@code endSeed}. */
public record SeedRange(long firstSeed, long endSeed) {
  public SeedRange {
    if (firstSeed < 0 || endSeed <= firstSeed) {
      throw new IllegalArgumentException(
          "expected 0 <= first seed < end seed: " + firstSeed + ".." + endSeed);
    }
  }

  /** Runs every seed. Runs share nothing, so their results do not depend on {@code threadCount}. */
  public Summary runAll(int threadCount) {
    Summary summary = new Summary();
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    Runnable worker =
        () -> {
          for (long seed; (seed = nextSeed.getAndIncrement()) < endSeed; ) {
            summary.add(SeededRun.run(seed, Trace.Output.NONE, Checkers.Scope.ALL));
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return summary;
  }
}
