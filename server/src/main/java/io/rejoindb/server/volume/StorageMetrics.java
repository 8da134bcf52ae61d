package io.rejoindb.server.volume;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Counters of one volume, for monitoring and for pacing image transfers. Thread-safe. */
public final class StorageMetrics {
  /** An append that takes longer is counted as slow. */
  public static final Duration SLOW_SYNC_THRESHOLD = Duration.ofMillis(10);

  private final LongAdder syncCount = new LongAdder();
  private final LongAdder syncNanos = new LongAdder();
  private final LongAdder slowSyncCount = new LongAdder();

  /** Returns the number of batches that were written and synced. */
  public long getSyncCount() {
    return syncCount.sum();
  }

  /** Returns the total time that those batches took. */
  public long getSyncNanos() {
    return syncNanos.sum();
  }

  public long getSlowSyncCount() {
    return slowSyncCount.sum();
  }

  /** Runs and times one write with its sync. */
  void measureSync(StorageSupervisor.Operation write) throws IOException {
    long startNanos = System.nanoTime();
    write.run();
    long elapsedNanos = System.nanoTime() - startNanos;
    syncCount.increment();
    syncNanos.add(elapsedNanos);
    if (elapsedNanos > SLOW_SYNC_THRESHOLD.toNanos()) {
      slowSyncCount.increment();
    }
  }
}
