package io.rejoindb.transfer;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Slows a transfer down while the source's log has more slow syncs than it had before. A disk that
 * was slow already is no reason: the transfer would only take longer, with the same latency.
 */
public final class TransferPacer {
  public static final int CHUNKS_PER_WINDOW = 128;
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(1).toNanos() / 4;

  /** With chunks of 256 KiB this leaves about 50 MB/s, so a transfer always finishes. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(4).toNanos();

  /** The additional share of slow syncs that a transfer may cause. */
  private static final double TOLERATED_SLOW_SHARE = 0.01;

  private final LongSupplier syncCounter;
  private final LongSupplier slowSyncCounter;
  private final double allowedSlowShare;
  private long seenSyncCount;
  private long seenSlowSyncCount;
  private long chunkCount;
  private long pauseNanos;

  public TransferPacer(LongSupplier syncCounter, LongSupplier slowSyncCounter) {
    this.syncCounter = syncCounter;
    this.slowSyncCounter = slowSyncCounter;
    this.seenSyncCount = syncCounter.getAsLong();
    this.seenSlowSyncCount = slowSyncCounter.getAsLong();
    this.allowedSlowShare =
        (double) seenSlowSyncCount / Math.max(1, seenSyncCount) + TOLERATED_SLOW_SHARE;
  }

  /** Returns the pause before the next chunk. Each window doubles or halves it. */
  public long computeNextPauseNanos() {
    if (++chunkCount % CHUNKS_PER_WINDOW == 0) {
      long syncCount = syncCounter.getAsLong();
      long slowSyncCount = slowSyncCounter.getAsLong();
      boolean delaysLog =
          slowSyncCount - seenSlowSyncCount
              > Math.ceil(allowedSlowShare * (syncCount - seenSyncCount));
      pauseNanos =
          delaysLog ? Math.clamp(2 * pauseNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS) : pauseNanos / 2;
      seenSyncCount = syncCount;
      seenSlowSyncCount = slowSyncCount;
    }
    return pauseNanos;
  }
}
