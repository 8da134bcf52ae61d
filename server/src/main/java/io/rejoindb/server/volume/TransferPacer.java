package io.rejoindb.server.volume;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Slows a transfer down while it delays the log's syncs on the source. A transfer has one chunk in
 * flight, so transfers that share a disk or a link also share it evenly.
 */
final class TransferPacer {
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  /** With chunks of 1 MiB this leaves about 30 MB/s, so a transfer always finishes. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(32).toNanos();

  private final LongSupplier slowSyncCounter;
  private long seenSlowSyncCount;
  private long pauseNanos;

  TransferPacer(LongSupplier slowSyncCounter) {
    this.slowSyncCounter = slowSyncCounter;
    this.seenSlowSyncCount = slowSyncCounter.getAsLong();
  }

  /**
   * Returns the pause before the next chunk: doubled after a slow sync, else a sixteenth shorter.
   */
  long computeNextPauseNanos() {
    long slowSyncCount = slowSyncCounter.getAsLong();
    pauseNanos =
        slowSyncCount > seenSlowSyncCount
            ? Math.clamp(2 * pauseNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS)
            : pauseNanos * 15 / 16;
    seenSlowSyncCount = slowSyncCount;
    return pauseNanos;
  }
}
