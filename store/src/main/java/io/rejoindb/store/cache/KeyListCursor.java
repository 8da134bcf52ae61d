package io.rejoindb.store.cache;

import static java.util.Objects.requireNonNull;

import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scan that looks up each key of a {@link KeyList}. */
final class KeyListCursor implements RowCursor {
  private final RowReader rows;
  private final Iterator<RowKey> keys;
  private @Nullable RowKey key;
  private byte @Nullable [] value;

  /** Creates a scan of {@code range}, whose list in the state of {@code rows} is {@code keys}. */
  KeyListCursor(RowReader rows, List<RowKey> keys, RowRange range, ScanOrder order) {
    this.rows = rows;
    int start = 0;
    int end = keys.size();
    while (start < end && !range.contains(keys.get(start))) {
      start++;
    }
    while (start < end && !range.contains(keys.get(end - 1))) {
      end--;
    }
    List<RowKey> selected = keys.subList(start, end);
    this.keys = (order == ScanOrder.ASCENDING ? selected : selected.reversed()).iterator();
  }

  @Override
  public boolean advance() {
    key = keys.hasNext() ? keys.next() : null;
    value = null;
    return key != null;
  }

  @Override
  public RowKey getKey() {
    return requireNonNull(key);
  }

  @Override
  public byte[] getValue() {
    if (value == null) {
      value = requireNonNull(rows.getValue(getKey()), "a listed key has no row");
    }
    return value;
  }

  @Override
  public int getValueLength() {
    return getValue().length;
  }

  @Override
  public byte[] getValuePrefix(int length) {
    return getValue();
  }

  @Override
  public void close() {}
}
