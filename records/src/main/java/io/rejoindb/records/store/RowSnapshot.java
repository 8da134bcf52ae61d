package io.rejoindb.records.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The applied state at one moment. Reads may block on the disk. It keeps the store open. */
public final class RowSnapshot implements RowView {
  private final RowSource source;
  private final StoreLease lease;

  private final SharedSnapshot shared;
  private final long sequence;

  RowSnapshot(RowSource source, SharedSnapshot shared, StoreLease lease) {

    this.source = source;
    this.shared = shared;
    this.lease = lease;
    sequence = shared.snapshot.getSequenceNumber();
  }

  long getSequence() {
    return sequence;
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    return source.readValue(shared.options, key, sequence);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    KeyList list = KeyList.findForRange(range);
    List<RowKey> keys = list == null ? null : findCachedKeys(list);
    return keys == null
        ? source.openCursor(shared.snapshot, range, order)
        : new KeyListCursor(this, keys, range, order);
  }

  @Override
  public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
    return pin.pinSnapshot(shared::retain);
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
    try (RowCursor rows =
        source.openCursor(shared.snapshot, list.getRange(), ScanOrder.ASCENDING)) {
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
    shared.release();
    lease.close();
  }
}
