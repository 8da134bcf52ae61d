package io.rejoindb.testbed.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The measurements of one thread in one phase, or a sum of those. Not thread-safe. */
final class Samples {
  /** 1% resolution. */
  static final int GROUP_DIGIT_COUNT = 2;

  /** 6% resolution, which keeps the time series of a long run small. */
  private static final int INTERVAL_DIGIT_COUNT = 1;

  private static final int MAX_FAILURE_REASON_COUNT = 10;

  final BucketList groups = new BucketList(GROUP_DIGIT_COUNT);
  final BucketList intervals = new BucketList(INTERVAL_DIGIT_COUNT);
  final LatencyHistogram schedulingLag = new LatencyHistogram(GROUP_DIGIT_COUNT);
  final Map<String, Long> failureCountsByReason = new TreeMap<>();
  long conditionFailedCount;

  void addFailures(String reason, long count) {
    boolean hasCapacity =
        failureCountsByReason.size() < MAX_FAILURE_REASON_COUNT
            || failureCountsByReason.containsKey(reason);
    failureCountsByReason.merge(hasCapacity ? reason : "other", count, Long::sum);
  }

  /** Adds {@code other}, whose series starts {@code intervalOffset} intervals after this one. */
  void add(Samples other, int intervalOffset) {
    groups.add(other.groups, 0);
    intervals.add(other.intervals, intervalOffset);
    schedulingLag.add(other.schedulingLag);
    other.failureCountsByReason.forEach(this::addFailures);
    conditionFailedCount += other.conditionFailedCount;
  }

  /** The requests of one group or of one time interval. */
  static final class Bucket {
    final LatencyHistogram writes;
    final LatencyHistogram reads;
    long longestStallNanos;
    long longestStallEndNanos;

    Bucket(int significantDigitCount) {
      writes = new LatencyHistogram(significantDigitCount);
      reads = new LatencyHistogram(significantDigitCount);
    }

    LatencyHistogram getHistogram(boolean isWrite) {
      return isWrite ? writes : reads;
    }

    void recordStall(long durationNanos, long endNanos) {
      if (durationNanos > longestStallNanos) {
        longestStallNanos = durationNanos;
        longestStallEndNanos = endNanos;
      }
    }

    void add(Bucket other) {
      writes.add(other.writes);
      reads.add(other.reads);
      recordStall(other.longestStallNanos, other.longestStallEndNanos);
    }
  }

  /** Buckets by index, created on first use. */
  static final class BucketList {
    private final List<@Nullable Bucket> buckets = new ArrayList<>();
    private final int significantDigitCount;

    BucketList(int significantDigitCount) {
      this.significantDigitCount = significantDigitCount;
    }

    int size() {
      return buckets.size();
    }

    Bucket get(int index) {
      while (buckets.size() <= index) {
        buckets.add(null);
      }
      Bucket bucket = buckets.get(index);
      if (bucket == null) {
        bucket = new Bucket(significantDigitCount);
        buckets.set(index, bucket);
      }
      return bucket;
    }

    void add(BucketList other, int offset) {
      for (int index = 0; index < other.size(); index++) {
        Bucket bucket = other.buckets.get(index);
        if (bucket != null) {
          get(offset + index).add(bucket);
        }
      }
    }
  }
}
