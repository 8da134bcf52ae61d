package io.rejoindb.testbed.cluster;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A transfer rate that several connections share. Thread-safe. */
final class Bandwidth {
  /** Unused time stays available for this long, so that late wake-ups do not lower the rate. */
  private static final Duration MAX_BURST = Duration.ofMillis(10);

  private final long bytesPerSecond;
  private long idleFromNanos = System.nanoTime();

  Bandwidth(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Blocks until {@code byteCount} bytes, and those of earlier calls, have been transferred. */
  void awaitTransfer(int byteCount) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(reserveTime(byteCount));
  }

  private synchronized long reserveTime(int byteCount) {
    long nowNanos = System.nanoTime();
    long delayNanos =
        Math.max(idleFromNanos - nowNanos, -MAX_BURST.toNanos())
            + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    idleFromNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
