package io.rejoindb.server.frontend;

import java.util.concurrent.atomic.AtomicLongArray;

/** Counts latencies in buckets whose bounds double. One thread records; any thread reads. */
public final class LatencyHistogram {
  /** The last bucket has no upper bound. */
  public static final int BUCKET_COUNT = 20;

  private static final int FIRST_BOUND_SHIFT = 15;
  private static final int SUM_INDEX = BUCKET_COUNT;

  private final AtomicLongArray values = new AtomicLongArray(BUCKET_COUNT + 1);

  LatencyHistogram() {}

  /** Returns the exclusive upper bound of a bucket other than the last: 33 µs to 8.6 s. */
  public static long getUpperBoundNanos(int bucketIndex) {
    return 1L << (FIRST_BOUND_SHIFT + bucketIndex);
  }

  /** Returns the count of one bucket, without those below it. */
  public long getCount(int bucketIndex) {
    return values.getOpaque(bucketIndex);
  }

  public long getSumNanos() {
    return values.getOpaque(SUM_INDEX);
  }

  void recordLatency(long nanos) {
    int bucketIndex = Long.SIZE - Long.numberOfLeadingZeros(nanos >>> FIRST_BOUND_SHIFT);
    addValue(Math.min(bucketIndex, BUCKET_COUNT - 1), 1);
    addValue(SUM_INDEX, nanos);
  }

  void addAll(LatencyHistogram other) {
    for (int index = 0; index < values.length(); index++) {
      addValue(index, other.values.getOpaque(index));
    }
  }

  private void addValue(int index, long amount) {
    values.setOpaque(index, values.getPlain(index) + amount);
  }
}
