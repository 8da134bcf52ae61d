package io.rejoindb.records.moves;

/**
 * Paces a copy by the time from sending a batch to its reply. That includes the link's queue and
 * the target's commit and apply, and so the delay that the copy causes for other requests.
 */
final class CopyWindow {
  private static final int MAX_BATCH_COUNT = 16;
  private static final long MAX_BYTES = 2 << 20;

  /** The window grows while a round takes less than this multiple of the shortest. */
  private static final int MAX_DELAY_FACTOR = 2;

  private double batchCountLimit = 1;
  private long shortestRoundNanos = Long.MAX_VALUE / MAX_DELAY_FACTOR;
  private int batchCount;
  private long byteCount;

  boolean hasCapacity() {
    return batchCount + 1 <= batchCountLimit && byteCount < MAX_BYTES;
  }

  boolean isEmpty() {
    return batchCount == 0;
  }

  void addBatch(long sizeBytes) {
    batchCount++;
    byteCount += sizeBytes;
  }

  void removeBatch(long sizeBytes, long roundNanos) {
    batchCount--;
    byteCount -= sizeBytes;
    shortestRoundNanos = Math.min(shortestRoundNanos, roundNanos);
    int direction = roundNanos <= MAX_DELAY_FACTOR * shortestRoundNanos ? 1 : -1;
    batchCountLimit = Math.clamp(batchCountLimit + direction / batchCountLimit, 1, MAX_BATCH_COUNT);
  }
}
