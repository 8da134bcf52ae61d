package io.rejoindb.records.moves;

import java.util.Arrays;

/**
 * Paces a copy by the time from sending a batch to its reply. That includes the link's queue and
 * the target's commit and apply, and so the delay that the copy causes for other requests.
 */
final class CopyWindow {
  private static final int MAX_BATCH_COUNT = 16;
  private static final long MAX_BYTES = 2 << 20;

  /** The window grows while a round takes less than this multiple of a single batch's. */
  private static final double MAX_DELAY_FACTOR = 1.5;

  // The first batches of each cycle are sent singly. journal/slot-moves.md has the alternatives.
  private static final int CYCLE_BATCH_COUNT = 256;
  private static final int SINGLE_BATCH_COUNT = 7;

  private final long[] singleRoundNanos = new long[SINGLE_BATCH_COUNT];
  private double batchCountLimit = 1;
  private long sentCount;
  private long answeredCount;
  private long byteCount;

  boolean hasCapacity() {
    return isEmpty()
        || (sentCount % CYCLE_BATCH_COUNT > SINGLE_BATCH_COUNT
            && sentCount - answeredCount < (int) batchCountLimit
            && byteCount < MAX_BYTES);
  }

  boolean isEmpty() {
    return sentCount == answeredCount;
  }

  void addBatch(long sizeBytes) {
    sentCount++;
    byteCount += sizeBytes;
  }

  void removeBatch(long sizeBytes, long roundNanos) {
    byteCount -= sizeBytes;
    int index = (int) (answeredCount++ % CYCLE_BATCH_COUNT);
    if (index < SINGLE_BATCH_COUNT) {
      singleRoundNanos[index] = roundNanos;
      return;
    }
    Arrays.sort(singleRoundNanos);
    double medianNanos = (double) singleRoundNanos[SINGLE_BATCH_COUNT / 2];
    int direction = roundNanos <= MAX_DELAY_FACTOR * medianNanos ? 1 : -1;
    batchCountLimit = Math.clamp(batchCountLimit + direction / batchCountLimit, 1, MAX_BATCH_COUNT);
  }
}
