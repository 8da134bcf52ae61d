package io.rejoindb.server.http;

import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.platform.concurrent.PooledExecutor;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Measures on demand, on at most one thread, so that a process whose disk hangs still reports its
 * status. Thread-safe.
 */
final class ResourceMonitor {
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long TIMEOUT_MILLIS = 100;

  private final Supplier<ResourceUsage> usageReader;
  private CompletableFuture<?> measurement = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> measurementOrTimeout = measurement;
  private long startNanos = System.nanoTime() - MAX_AGE_NANOS;
  private volatile Optional<ResourceUsage> latestUsage = Optional.empty();

  ResourceMonitor(Supplier<ResourceUsage> usageReader) {
    this.usageReader = usageReader;
  }

  /** Returns the previous result if a measurement fails or exceeds {@link #TIMEOUT_MILLIS}. */
  synchronized Optional<ResourceUsage> findUsage() {
    if (measurement.isDone() && System.nanoTime() - startNanos >= MAX_AGE_NANOS) {
      startNanos = System.nanoTime();
      measurement =
          CompletableFuture.runAsync(
              () -> latestUsage = Optional.of(usageReader.get()),
              PooledExecutor.createUnlimited("resource-usage"));
      measurementOrTimeout =
          measurement
              .copy()
              .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .handle((_, _) -> true);
    }
    measurementOrTimeout.join();
    return latestUsage;
  }
}
