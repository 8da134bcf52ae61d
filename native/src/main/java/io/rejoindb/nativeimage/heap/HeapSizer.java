package io.rejoindb.nativeimage.heap;

/**
 * Sizes eden by the allocation rate. A pause depends on the requests in flight, not on the size of
 * eden, so a busy process needs a large one, while an average replica is served by the smallest.
 * The collector calls this class, which must therefore not allocate.
 */
final class HeapSizer {
  static final long MIN_EDEN_BYTES = 4 << 20;

  /** A burst of large requests can make most of eden survive, and the pause must copy that. */
  static final long MAX_EDEN_BYTES = 128 << 20;

  private static final long TARGET_INTERVAL_NANOS = 250_000_000;

  /** A larger eden that has not filled in this time is collected anyway, to free its memory. */
  private static final long QUIET_INTERVAL_NANOS = 5_000_000_000L;

  private static final long MIN_OLD_GROWTH_BYTES = 8 << 20;

  /**
   * What a busy process promotes may all be live, as when thousands of clients connect. So its old
   * generation may grow by this multiple of what its eden has grown, up to the limit below.
   */
  private static final int BUSY_GROWTH_FACTOR = 8;

  private static final long MAX_BUSY_GROWTH_BYTES = 256 << 20;

  private long edenBytes = MIN_EDEN_BYTES;

  /** The largest size of eden since the last complete collection. */
  private long peakEdenBytes = MIN_EDEN_BYTES;

  private long lastCollectionNanos;
  private long liveBytes;
  private long previousOldBytes;
  private boolean isCompleteCollectionDue;

  long getEdenBytes() {
    return edenBytes;
  }

  boolean isCompleteCollectionDue() {
    return isCompleteCollectionDue;
  }

  boolean hasBecomeQuiet(long nowNanos) {
    return edenBytes > MIN_EDEN_BYTES && nowNanos - lastCollectionNanos > QUIET_INTERVAL_NANOS;
  }

  /** {@code maxEdenBytes} is what the heap's limit and {@code -Xmn} leave for eden. */
  void recordYoungCollection(long nowNanos, long oldBytes, long maxEdenBytes) {
    boolean isQuiet = hasBecomeQuiet(nowNanos);
    double growth = (double) TARGET_INTERVAL_NANOS / Math.max(1, nowNanos - lastCollectionNanos);
    long targetBytes = isQuiet ? 0 : (long) (edenBytes * Math.max(0.5, Math.min(4, growth)));
    long limitBytes = Math.min(MAX_EDEN_BYTES, maxEdenBytes);
    edenBytes = Math.max(MIN_EDEN_BYTES, Math.min(targetBytes, limitBytes));
    lastCollectionNanos = nowNanos;
    peakEdenBytes = Math.max(peakEdenBytes, edenBytes);
    isCompleteCollectionDue = isQuiet || oldBytes > liveBytes + computeAllowedGrowth(maxEdenBytes);
  }

  /**
   * Follows {@link #recordYoungCollection}. A collection copies what is live before it frees
   * anything, so the complete one must start while {@code maxHeapBytes} still has room for that
   * copy, and eden must leave room for its survivors.
   */
  void reserveRoomForCopies(long oldBytes, long maxHeapBytes) {
    long freeBytes = maxHeapBytes - oldBytes;
    // Large arrays are live but not copied, so they must not shrink eden to its minimum.
    long roomBytes = Math.min(freeBytes / 2, Math.max(freeBytes - liveBytes, maxHeapBytes / 16));
    edenBytes = Math.max(MIN_EDEN_BYTES, Math.min(edenBytes, roomBytes));
    // What the next young collection promotes is both in the old generation and in its copy.
    long promotedBytes = Math.max(0, oldBytes - previousOldBytes);
    previousOldBytes = oldBytes;
    // With less growth between them, complete collections take half of a busy leader's time.
    isCompleteCollectionDue |=
        oldBytes + liveBytes + 2 * promotedBytes > maxHeapBytes
            && oldBytes > liveBytes + Math.max(MIN_OLD_GROWTH_BYTES, liveBytes / 2);
  }

  private long computeAllowedGrowth(long maxEdenBytes) {
    long busyGrowthBytes = Math.min(computeBusyGrowth(peakEdenBytes), maxEdenBytes);
    return Math.max(
        Math.max(MIN_OLD_GROWTH_BYTES, edenBytes), Math.max(busyGrowthBytes, liveBytes / 2));
  }

  private static long computeBusyGrowth(long edenBytes) {
    return Math.min(BUSY_GROWTH_FACTOR * (edenBytes - MIN_EDEN_BYTES), MAX_BUSY_GROWTH_BYTES);
  }

  /**
   * Returns the free memory to keep beyond that for eden: what the old generation of a busy process
   * will take again before its next complete collection. New pages would have to be zeroed.
   *
   * @param freeBytes the heap's limit less {@code oldBytes}
   */
  long computeSpareBytes(long oldBytes, long freeBytes) {
    long growthBytes = liveBytes + computeBusyGrowth(edenBytes) - Math.max(liveBytes, oldBytes);
    return Math.max(0, Math.min(growthBytes, freeBytes - 2 * edenBytes));
  }

  void recordCompleteCollection(long oldBytes) {
    liveBytes = oldBytes;
    previousOldBytes = oldBytes;
    peakEdenBytes = edenBytes;
    isCompleteCollectionDue = false;
  }
}
