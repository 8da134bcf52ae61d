package io.rejoindb.store.overlay;

import static java.util.Objects.requireNonNull;

import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest change to each row of a {@link RowOverlay}, by key. */
final class PendingRowIndex {
  /** Rows are grouped by this many leading bytes (family and slot), to keep the trees shallow. */
  private static final int BUCKET_PREFIX_LENGTH = 3;

  private final Map<Integer, TreeMap<RowKey, PendingRow>> buckets = new HashMap<>();

  /** The keys of {@link #buckets}. Null if those have changed since the last scan of several. */
  private int @Nullable [] sortedBucketIds;

  @Nullable PendingRow findRow(RowKey key) {
    TreeMap<RowKey, PendingRow> bucket = buckets.get(getBucketId(key));
    return bucket == null ? null : bucket.get(key);
  }

  /** Returns the row that {@code row} replaces, or null. */
  @Nullable PendingRow putRow(PendingRow row) {
    RowKey key = row.change.key();
    TreeMap<RowKey, PendingRow> bucket =
        buckets.computeIfAbsent(getBucketId(key), _ -> new TreeMap<>());
    if (bucket.isEmpty()) {
      sortedBucketIds = null;
    }
    return bucket.put(key, row);
  }

  void removeRow(RowKey key) {
    Integer bucketId = getBucketId(key);
    TreeMap<RowKey, PendingRow> bucket = requireNonNull(buckets.get(bucketId));
    bucket.remove(key);
    if (bucket.isEmpty()) {
      buckets.remove(bucketId);
      sortedBucketIds = null;
    }
  }

  /** Iterates over the rows of {@code range}, without a copy. No row may change meanwhile. */
  Iterator<PendingRow> iterateRows(RowRange range, ScanOrder order) {
    if (range.isEmpty()) {
      return Collections.emptyIterator();
    }
    int firstId = getBucketId(range.start());
    int lastId = getBucketId(range.end());
    return firstId == lastId
        ? iterateBucket(firstId, range, order)
        : new BucketsIterator(range, order, findIndex(firstId), findIndex(lastId + 1));
  }

  private Iterator<PendingRow> iterateBucket(int bucketId, RowRange range, ScanOrder order) {
    TreeMap<RowKey, PendingRow> bucket = buckets.get(bucketId);
    if (bucket == null) {
      return Collections.emptyIterator();
    }
    NavigableMap<RowKey, PendingRow> rows = bucket.subMap(range.start(), true, range.end(), false);
    return (order == ScanOrder.ASCENDING ? rows : rows.descendingMap()).values().iterator();
  }

  private int[] getSortedBucketIds() {
    if (sortedBucketIds == null) {
      sortedBucketIds = buckets.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
    }
    return sortedBucketIds;
  }

  /** Returns the index of the first sorted id that is at least {@code bucketId}. */
  private int findIndex(int bucketId) {
    int index = Arrays.binarySearch(getSortedBucketIds(), bucketId);
    return index < 0 ? -index - 1 : index;
  }

  private static int getBucketId(RowKey key) {
    byte[] bytes = key.bytes();
    int id = 0;
    for (int index = 0; index < BUCKET_PREFIX_LENGTH; index++) {
      id = id << Byte.SIZE | (index < bytes.length ? bytes[index] & 0xff : 0);
    }
    return id;
  }

  private final class BucketsIterator implements Iterator<PendingRow> {
    private final int[] bucketIds = getSortedBucketIds();
    private final RowRange range;
    private final ScanOrder order;
    private int startIndex;
    private int endIndex;
    private Iterator<PendingRow> bucketRows = Collections.emptyIterator();

    BucketsIterator(RowRange range, ScanOrder order, int startIndex, int endIndex) {
      this.range = range;
      this.order = order;
      this.startIndex = startIndex;
      this.endIndex = endIndex;
    }

    @Override
    public boolean hasNext() {
      while (!bucketRows.hasNext() && startIndex < endIndex) {
        int index = order == ScanOrder.ASCENDING ? startIndex++ : --endIndex;
        bucketRows = iterateBucket(bucketIds[index], range, order);
      }
      return bucketRows.hasNext();
    }

    @Override
    public PendingRow next() {
      var _ = hasNext();
      return bucketRows.next();
    }
  }
}
