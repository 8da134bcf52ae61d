package io.rejoindb.server.volume;

import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies a volume's files periodically, so that damage to idle data is found. Thread-safe. */
final class VolumeScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(VolumeScrubber.class);

  /** The pause after a file, as a multiple of the time that it took. */
  private static final int PAUSE_FACTOR = 49;

  /** The first pass and a repeated one wait for about this fraction of the interval. */
  private static final int SHORT_DELAY_DIVISOR = 24;

  private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(50);

  /** One pass over a volume. */
  interface Pass {
    /** Polls {@code isCancelled}, which may pause, between files. */
    void verifyFiles(BooleanSupplier isCancelled) throws IOException;
  }

  private final StorageSupervisor supervisor;
  private final Pass pass;
  private final PooledExecutor executor = new PooledExecutor("volume-scrubber", 1);
  private volatile CompletableFuture<Boolean> timer = new CompletableFuture<>();
  private volatile BooleanSupplier isReplaceable = () -> false;

  /** Confined to {@link #executor}. */
  private long pauseEndNanos;

  VolumeScrubber(StorageSupervisor supervisor, Pass pass) {
    this.supervisor = supervisor;
    this.pass = pass;
  }

  /**
   * Starts the passes. The first is early, for processes that restart within {@code interval}.
   *
   * @param isReplaceable whether corrupt data can be replaced now. If not, the volume may be the
   *     last copy, so a pass is postponed and its result is ignored.
   */
  void start(Duration interval, BooleanSupplier isReplaceable) {
    this.isReplaceable = isReplaceable;
    schedulePass(drawShortDelay(interval), interval);
  }

  /** Waits for the file that is being read. The storage has stopped. */
  void close() {
    executor.close();
    timer.cancel(false);
  }

  /** Is random, so that members that start together do not read at the same time. */
  private static Duration drawShortDelay(Duration interval) {
    long maxMillis = interval.toMillis() / SHORT_DELAY_DIVISOR;
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(maxMillis / 2, maxMillis + 1));
  }

  private void schedulePass(Duration delay, Duration interval) {
    timer =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, delay.toMillis(), TimeUnit.MILLISECONDS);
    var _ = timer.thenRunAsync(() -> supervisor.run(() -> runPass(interval)), executor);
  }

  private void runPass(Duration interval) throws IOException {
    pauseEndNanos = System.nanoTime();
    try {
      if (isReplaceable.getAsBoolean()) {
        pass.verifyFiles(this::pauseUnlessStopped);
        schedulePass(interval, interval);
        return;
      }
    } catch (DiskFullException | ImageUnavailableException _) {
      // The pass is repeated.
    } catch (CorruptDataException corrupt) {
      if (isReplaceable.getAsBoolean()) {
        throw corrupt;
      }
      LOGGER.warn("Keeping corrupt data while the group has no leader: {}", corrupt.getMessage());
    }
    schedulePass(drawShortDelay(interval), interval);
  }

  /** Returns whether the storage has stopped. */
  private boolean pauseUnlessStopped() {
    long nowNanos = System.nanoTime();
    long deadlineNanos = nowNanos + PAUSE_FACTOR * (nowNanos - pauseEndNanos);
    for (; !supervisor.isStopped() && nowNanos - deadlineNanos < 0; nowNanos = System.nanoTime()) {
      LockSupport.parkNanos(Math.min(deadlineNanos - nowNanos, STOP_POLL_INTERVAL.toNanos()));
    }
    pauseEndNanos = nowNanos;
    return supervisor.isStopped();
  }
}
