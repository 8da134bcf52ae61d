package io.rejoindb.records.type.list;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.store.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The hash codes of the values that a request has passed in one list, so that its later searches
 * read only the candidates. Redisson's delayed queue searches its whole backlog 100 times in one
 * script.
 *
 * <p>They are valid for one version of the record, so any other change and any rollback discards
 * them.
 */
final class ValueHashCache {
  /** Bounds the cache at 8 MiB. Elements beyond it are read by each search. */
  private static final int MAX_HASH_COUNT = 1 << 21;

  /** A search that ends within this many elements does not use the cache. */
  private static final int UNCACHED_COUNT = 128;

  private static final byte[] NO_VALUE = {};

  private @Nullable RowKey recordKey;
  private long version;
  private boolean isDescending;

  /** By the distance from the end at which the search starts. */
  private int[] hashes = new int[0];

  private int hashCount;

  /**
   * Returns the next distance from {@code startOffset} on with {@code value}, or {@code
   * range.count()}.
   */
  static long findNextOffset(
      CollectionReader list, RankRange range, byte[] value, long startOffset) {
    long offset = startOffset;
    for (; offset < range.count(); offset++) {
      if (offset >= UNCACHED_COUNT && offset < MAX_HASH_COUNT) {
        offset = getCache(list).findCandidate(list, range, value, (int) offset);
      }
      if (offset < range.count() && list.hasValue(list.getNameAt(range.getRank(offset)), value)) {
        return offset;
      }
    }
    return range.count();
  }

  /**
   * Keeps the cache valid after {@code list} has been saved without the ascending {@code offsets}.
   */
  static void recordRemovals(CollectionReader list, RankRange range, long[] offsets) {
    ValueHashCache cache = getCache(list);
    if (offsets.length == 0 || !cache.isValidFor(list, range)) {
      return;
    }
    int keptCount = 0;
    for (int index = 0, removedCount = 0; index < cache.hashCount; removedCount++) {
      int endIndex =
          removedCount < offsets.length
              ? (int) Math.min(offsets[removedCount], cache.hashCount)
              : cache.hashCount;
      System.arraycopy(cache.hashes, index, cache.hashes, keptCount, endIndex - index);
      keptCount += endIndex - index;
      index = endIndex + 1;
    }
    list.getKeyspace().countWork(keptCount);
    cache.hashCount = keptCount;
    cache.version = list.getKeyspace().getVersion(requireNonNull(list.getRecord()).getKey());
  }

  private static ValueHashCache getCache(CollectionReader list) {
    return list.getKeyspace().getRequestCache(ValueHashCache.class, ValueHashCache::new);
  }

  /**
   * Returns the first index from {@code startIndex} on that may have {@code value}, or one beyond
   * the range or the cache.
   */
  private int findCandidate(CollectionReader list, RankRange range, byte[] value, int startIndex) {
    if (!isValidFor(list, range)) {
      StoredRecord record = requireNonNull(list.getRecord());
      recordKey = record.rowKey();
      version = record.getVersion();
      isDescending = range.isDescending();
      hashCount = 0;
    }
    int expectedHash = computeHash(value);
    int endIndex = (int) Math.min(range.count(), MAX_HASH_COUNT);
    int index = startIndex;
    for (; index < endIndex; index++) {
      while (index >= hashCount) {
        addNextHash(list, range);
      }
      if (hashes[index] == expectedHash) {
        break;
      }
    }
    list.getKeyspace().countWork((long) value.length + index - startIndex);
    return index;
  }

  private boolean isValidFor(CollectionReader list, RankRange range) {
    StoredRecord record = requireNonNull(list.getRecord());
    return record.getVersion() == version
        && range.isDescending() == isDescending
        && record.rowKey().equals(recordKey);
  }

  private void addNextHash(CollectionReader list, RankRange range) {
    if (hashCount == hashes.length) {
      int capacity = Math.max(UNCACHED_COUNT, 2 * hashCount);
      list.getKeyspace().reserveMemory((long) capacity * Integer.BYTES);
      hashes = Arrays.copyOf(hashes, capacity);
    }
    byte[] position = list.getNameAt(range.getRank(hashCount));
    hashes[hashCount] = computeHash(requireNonNull(list.findRow(position)));
    hashCount++;
  }

  /** The row of a large value may be empty, and its chunks are read only for a candidate. */
  private static int computeHash(byte[] value) {
    return Arrays.hashCode(ChunkedValue.isLarge(value.length) ? NO_VALUE : value);
  }
}
