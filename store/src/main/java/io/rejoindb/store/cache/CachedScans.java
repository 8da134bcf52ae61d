package io.rejoindb.store.cache;

import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The scans of a snapshot at {@code sequence}, which use and fill the {@link KeyList}s of the
 * cache.
 *
 * @param snapshot looks rows up
 * @param storedScans opens a cursor that bypasses the cache
 */
public record CachedScans(
    RowCache cache,
    long sequence,
    RowReader snapshot,
    BiFunction<RowRange, ScanOrder, RowCursor> storedScans) {
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    KeyList list = KeyList.findForRange(range);
    List<RowKey> keys = list == null ? null : findCachedKeys(list);
    return keys == null
        ? storedScans.apply(range, order)
        : new KeyListCursor(snapshot, keys, range, order);
  }

  /** Returns the keys of {@code list} if their rows are cached, or hot enough to be loaded now. */
  private @Nullable List<RowKey> findCachedKeys(KeyList list) {
    VersionRing.Version cached = cache.findVersion(list.cacheKey(), sequence);
    if (cached != null) {
      List<RowKey> keys = cached.value() == null ? null : list.decodeKeys(cached.value());
      if (keys == null || keys.stream().allMatch(cache::containsKey)) {
        return keys;
      }
    }
    return cache.shouldLoad(list) ? loadRows(list) : null;
  }

  /** Caches {@code list} and its rows. Returns its keys, or null if they cannot be listed. */
  private @Nullable List<RowKey> loadRows(KeyList list) {
    List<RowKey> keys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    boolean isListable = true;
    try (RowCursor rows = storedScans.apply(list.getRange(), ScanOrder.ASCENDING)) {
      while (isListable && rows.advance()) {
        keys.add(rows.getKey());
        isListable =
            keys.size() <= KeyList.MAX_KEY_COUNT
                && rows.getValueLength() <= RowCache.MAX_VALUE_BYTES;
        if (isListable) {
          values.add(rows.getValue());
        }
      }
    }
    byte[] encoded = isListable ? list.encodeKeys(keys) : null;
    cache.offerValue(list.cacheKey(), encoded, sequence, true);
    if (encoded == null) {
      return null;
    }
    cache.offerValues(keys, values, sequence);
    return keys;
  }
}
