package io.rejoindb.connection.metrics;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts latencies in buckets that are at most 12.5% wide. One thread records; any thread reads.
 */
public final class LatencyHistogram {
  private static final int MANTISSA_BITS = 3;

  /** The upper bound of a bucket whose index is a multiple of this is a power of two. */
  public static final int BUCKETS_PER_DOUBLING = 1 << MANTISSA_BITS;

  /** The last bucket also counts all latencies above its bound. */
  public static final int BUCKET_COUNT = 18 * BUCKETS_PER_DOUBLING + 2;

  private static final int FIRST_BOUND_SHIFT = 15;
  private static final int SUM_INDEX = BUCKET_COUNT;

  private final AtomicLongArray values = new AtomicLongArray(BUCKET_COUNT + 1);

  /** Returns the exclusive upper bound of a bucket: 33 µs to 9.7 s. */
  public static long getUpperBoundNanos(int bucketIndex) {
    long mantissa = BUCKETS_PER_DOUBLING + (long) (bucketIndex % BUCKETS_PER_DOUBLING);
    return mantissa << (FIRST_BOUND_SHIFT - MANTISSA_BITS + bucketIndex / BUCKETS_PER_DOUBLING);
  }

  /** Returns the count of one bucket, without those below it. */
  public long getCount(int bucketIndex) {
    return values.getOpaque(bucketIndex);
  }

  public long getSumNanos() {
    return values.getOpaque(SUM_INDEX);
  }

  public void recordLatency(long nanos) {
    addValue(computeBucketIndex(nanos), 1);
    addValue(SUM_INDEX, nanos);
  }

  public void addAll(LatencyHistogram other) {
    for (int index = 0; index < values.length(); index++) {
      addValue(index, other.values.getOpaque(index));
    }
  }

  /** Returns the positive increases over {@code earlier}, by upper bound in microseconds. */
  public Map<Long, Long> subtractCounts(LatencyHistogram earlier) {
    Map<Long, Long> countsByMicros = new HashMap<>();
    for (int index = 0; index < BUCKET_COUNT; index++) {
      long count = getCount(index) - earlier.getCount(index);
      if (count > 0) {
        countsByMicros.put(Math.ceilDiv(getUpperBoundNanos(index), 1_000), count);
      }
    }
    return countsByMicros;
  }

  private static int computeBucketIndex(long nanos) {
    if (nanos < 1L << FIRST_BOUND_SHIFT) {
      return 0;
    }
    int exponent = Long.SIZE - 1 - Long.numberOfLeadingZeros(nanos);
    int fraction = (int) (nanos >>> (exponent - MANTISSA_BITS)) - BUCKETS_PER_DOUBLING;
    return Math.min(
        1 + (exponent - FIRST_BOUND_SHIFT) * BUCKETS_PER_DOUBLING + fraction, BUCKET_COUNT - 1);
  }

  private void addValue(int index, long amount) {
    values.setOpaque(index, values.getPlain(index) + amount);
  }
}
