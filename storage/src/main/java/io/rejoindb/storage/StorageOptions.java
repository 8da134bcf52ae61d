package io.rejoindb.storage;

import io.rejoindb.storage.log.LogOptions;

/**
 * The sizes of a volume, in bytes.
 *
 * <p>Compaction keeps as much log as the store is large, since beyond that an image is the cheaper
 * way to catch up, within the two retention bounds.
 *
 * @param minRetainedBytes the log that is kept even beside a small store
 * @param maxRetainedBytes the log that is kept beside a large store
 * @param maxPinnedBytes the most log that is kept for a peer that is catching up, or for a stopped
 *     archiver
 * @param maxUnflushedBytes the log after the store's flushed index at which a flush is requested.
 *     It bounds what a restart reads and replays.
 * @param imageChunkBytes the unit of an image transfer
 */
public record StorageOptions(
    LogOptions log,
    long minRetainedBytes,
    long maxRetainedBytes,
    long maxPinnedBytes,
    long maxUnflushedBytes,
    int imageChunkBytes) {
  public static final StorageOptions DEFAULT =
      new StorageOptions(LogOptions.DEFAULT, 32L << 20, 1L << 30, 16L << 30, 512L << 20, 256 << 10);

  /** Returns a copy that keeps at least {@code byteCount} of log. */
  public StorageOptions withRetentionOfAtLeast(long byteCount) {
    return new StorageOptions(
        log,
        Math.max(minRetainedBytes, byteCount),
        Math.max(maxRetainedBytes, byteCount),
        Math.max(maxPinnedBytes, byteCount),
        maxUnflushedBytes,
        imageChunkBytes);
  }

  /**
   * Returns the space that an image of {@code imageBytes} must leave free for the log and flushes.
   */
  public long computeReserveBytes(long imageBytes) {
    return Math.clamp(imageBytes / 16, 4L * log.minSegmentBytes(), 8L * log.maxSegmentBytes());
  }
}
