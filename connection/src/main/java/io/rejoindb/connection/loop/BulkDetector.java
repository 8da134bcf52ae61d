package io.rejoindb.connection.loop;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Says whether a connection has lately moved many bytes at once. Decoding and checking one large
 * request can take its loop hundreds of milliseconds, so the connection must move before that.
 */
public final class BulkDetector {
  private static final int MIN_BULK_BYTES = 64 << 10;

  /** A loop that waits for a CPU finds this much in a pass even under an ordinary load. */
  private static final int MIN_SATURATED_BULK_BYTES = 1 << 20;

  /** A stall also ends in one large pass, so only this much in one window counts as bulk. */
  private static final int MIN_WINDOW_BYTES = 1 << 20;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long BULK_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Covers the handshakes of a new connection, and the arrival of its first pipeline. */
  private static final long INITIAL_BULK_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BooleanSupplier isMachineSaturated;
  private boolean isBulk;
  private boolean isPassLarge;
  private long bulkEndNanos;
  private long windowStartNanos;

  /** The sum of the window's large passes. */
  private long windowBytes;

  public BulkDetector(boolean isBulk, long nowNanos, BooleanSupplier isMachineSaturated) {
    this.isMachineSaturated = isMachineSaturated;
    this.isBulk = isBulk;
    windowStartNanos = nowNanos;
    bulkEndNanos = nowNanos + INITIAL_BULK_DURATION_NANOS;
  }

  public boolean isBulk() {
    return isBulk;
  }

  /** Records that the current pass has at least {@code byteCount} bytes of input. */
  public void recordBytes(long byteCount) {
    isPassLarge |=
        byteCount >= MIN_BULK_BYTES
            && (byteCount >= MIN_SATURATED_BULK_BYTES || !isMachineSaturated.getAsBoolean());
    isBulk |= isPassLarge;
  }

  /** {@code byteCount} is what the pass has received and sent. */
  public void finishPass(long byteCount, long nowNanos) {
    if (byteCount >= MIN_BULK_BYTES) {
      if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
        windowStartNanos = nowNanos;
        windowBytes = 0;
      }
      windowBytes += byteCount;
      if (windowBytes >= MIN_WINDOW_BYTES) {
        recordBytes(byteCount);
      }
    }
    if (isPassLarge) {
      isPassLarge = false;
      bulkEndNanos = nowNanos + BULK_DURATION_NANOS;
    }
    isBulk &= nowNanos - bulkEndNanos < 0;
  }
}
