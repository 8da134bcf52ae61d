package io.rejoindb.store.cache;

import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state at {@code sequence}, as far as it is cached. Reads throw {@link CacheMissException}.
 */
public record CachedRows(RowCache cache, long sequence) implements RowReader {
  @Override
  public byte @Nullable [] getValue(RowKey key) {
    VersionRing.Version version = cache.findVersion(key, sequence);
    if (version == null) {
      throw new CacheMissException();
    }
    return version.value();
  }

  @Override
  public boolean isInMemory(RowKey key) {
    return cache.containsKey(key);
  }

  @Override
  public void prefetchRows(List<RowKey> keys) {
    cache.prefetchRows(keys);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    KeyList list = KeyList.findForRange(range);
    VersionRing.Version keys = list == null ? null : cache.findVersion(list.cacheKey(), sequence);
    if (list == null || keys == null || keys.value() == null) {
      throw new CacheMissException();
    }
    return new KeyListCursor(this, list.decodeKeys(keys.value()), range, order);
  }
}
