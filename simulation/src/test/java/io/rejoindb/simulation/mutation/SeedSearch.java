package io.rejoindb.simulation.mutation;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Tries seeds in ascending order, and starts none after a match. With {@code anyMatch} on a
 * parallel stream, every thread would finish its share of the range, which costs hundreds of runs.
 */
final class SeedSearch {
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  private SeedSearch() {}

  /** Returns whether a seed below {@code seedCount} satisfies {@code condition}. */
  static boolean hasMatch(int seedCount, LongPredicate condition) {
    AtomicLong nextSeed = new AtomicLong();
    AtomicBoolean hasMatch = new AtomicBoolean();
    IntStream.range(0, THREAD_COUNT)
        .parallel()
        .forEach(_ -> {
          for (long seed; !hasMatch.get() && (seed = nextSeed.getAndIncrement()) < seedCount; ) {
            if (condition.test(seed)) {
              hasMatch.set(true);
            }
          }
        });
    return hasMatch.get();
  }
}
