package io.rejoindb.records;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * The threads for reads that may block on the disk. They start on demand and end when idle. Scans,
 * streamed replies and prefetches have their own, so that they cannot hold up reads by key. A
 * connection has one task at most, which idle workers may join ({@link ParallelReads}).
 */
final class ReadWorkers {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 8);

  private final ForkJoinPool lookupPool = createPool("read-worker", THREAD_COUNT);
  private final ForkJoinPool prefetchPool = createPool("prefetch-worker", 2 * THREAD_COUNT);
  private final ForkJoinPool scanPool = createPool("scan-worker", THREAD_COUNT / 2);
  private final ForkJoinPool slicePool = createPool("reply-worker", THREAD_COUNT);

  void executeSlice(Runnable task) {
    slicePool.execute(task);
  }

  void executePrefetch(Runnable task) {
    prefetchPool.execute(task);
  }

  void execute(boolean isScan, Runnable task) {
    (isScan ? scanPool : lookupPool).execute(task);
  }

  private static ForkJoinPool createPool(String threadName, int threadCount) {
    return new ForkJoinPool(
        threadCount,
        pool -> {
          ForkJoinWorkerThread thread =
              ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
          thread.setName(threadName);
          return thread;
        },
        null,
        true);
  }
}
