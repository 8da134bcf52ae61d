package io.rejoindb.records.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/** The applied state at one moment. Reads may block on the disk. It keeps the store open. */
public final class RowSnapshot implements RowView {
  private final RowSource source;
  private final StoreLease lease;
  private final Snapshot snapshot;
  private final ReadOptions options;
  private final long sequence;

  RowSnapshot(RowSource source, StoreLease lease) {
    this.source = source;
    this.lease = lease;
    snapshot = source.database().getSnapshot();
    sequence = snapshot.getSequenceNumber();
    options = new ReadOptions().setSnapshot(snapshot);
  }

  long getSequence() {
    return sequence;
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    return source.readValue(options, key, sequence, false);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    KeyList list = KeyList.findForRange(range);
    List<RowKey> keys = list == null ? null : findCachedKeys(list);
    return keys == null
        ? source.openCursor(snapshot, range, order)
        : new KeyListCursor(this, keys, range, order);
  }

  /** Returns the keys of {@code list} if their rows are cached, or hot enough to be loaded now. */
  private @Nullable List<RowKey> findCachedKeys(KeyList list) {
    RowCache cache = source.cache();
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
    try (RowCursor rows = source.openCursor(snapshot, list.getRange(), ScanOrder.ASCENDING)) {
      while (isListable && rows.advance()) {
        keys.add(rows.getKey());
        values.add(rows.getValue());
        isListable =
            keys.size() <= KeyList.MAX_KEY_COUNT
                && values.getLast().length <= RowCache.MAX_VALUE_BYTES;
      }
    }
    byte[] encoded = isListable ? list.encodeKeys(keys) : null;
    source.cache().offerValue(list.cacheKey(), encoded, sequence, true);
    if (encoded == null) {
      return null;
    }
    for (int index = 0; index < keys.size(); index++) {
      source.cache().offerValue(keys.get(index), values.get(index), sequence, true);
    }
    return keys;
  }

  @Override
  public void close() {
    options.close();
    source.database().releaseSnapshot(snapshot);
    lease.close();
  }
}
