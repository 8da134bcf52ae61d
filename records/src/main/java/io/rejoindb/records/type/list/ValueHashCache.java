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

  /** By the distance from the end at which the search starts, plus {@link #firstIndex}. */
  private int[] hashes = new int[0];

  private int firstIndex;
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
    // Only the codes before a removal move, so the work is bounded by that of its search.
    int removedCount = 0;
    for (int index = offsets.length - 1; index >= 0; index--) {
      if (offsets[index] < cache.hashCount) {
        removedCount++;
        int start = cache.firstIndex + (index == 0 ? 0 : (int) offsets[index - 1] + 1);
        int length = cache.firstIndex + (int) offsets[index] - start;
        System.arraycopy(cache.hashes, start, cache.hashes, start + removedCount, length);
      }
    }
    cache.firstIndex += removedCount;
    cache.hashCount -= removedCount;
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
      firstIndex = 0;
      hashCount = 0;
    }
    int expectedHash = computeHash(value);
    int endIndex = (int) Math.min(range.count(), MAX_HASH_COUNT);
    int index = startIndex;
    for (; index < endIndex; index++) {
      while (index >= hashCount) {
        addNextHash(list, range);
      }
      if (hashes[firstIndex + index] == expectedHash) {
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
    if (firstIndex + hashCount == hashes.length) {
      int capacity = Math.clamp(2L * hashCount, UNCACHED_COUNT, MAX_HASH_COUNT);
      list.getKeyspace().reserveMemory((long) capacity * Integer.BYTES);
      hashes = Arrays.copyOfRange(hashes, firstIndex, firstIndex + capacity);
      firstIndex = 0;
    }
    byte[] position = list.getNameAt(range.getRank(hashCount));
    hashes[firstIndex + hashCount] = computeHash(requireNonNull(list.findRow(position)));
    hashCount++;
  }

  /** The row of a large value may be empty, and its chunks are read only for a candidate. */
  private static int computeHash(byte[] value) {
    return Arrays.hashCode(ChunkedValue.isLarge(value.length) ? NO_VALUE : value);
  }
}
