package io.rejoindb.backup.live;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Paces one thread. It saves no credit for bursts beyond a tenth of a second. */
public final class RateLimiter {
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final double nanosPerUnit;
  private long nextNanos = System.nanoTime();

  public RateLimiter(long unitsPerSecond) {
    nanosPerUnit = 1e9 / unitsPerSecond;
  }

  public void waitForUnits(long unitCount) {
    long nowNanos = System.nanoTime();
    nextNanos =
        Math.max(nextNanos, nowNanos - MAX_CREDIT_NANOS) + (long) (unitCount * nanosPerUnit);
    while (nextNanos > nowNanos) {
      LockSupport.parkNanos(nextNanos - nowNanos);
      nowNanos = System.nanoTime();
    }
  }
}
