package io.rejoindb.store.memory;

import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.entry.RowChange;
import io.rejoindb.store.overlay.MergingCursor;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows of a map that does not change. */
public record SortedRows(NavigableMap<RowKey, byte[]> rows) implements RowReader {
  @Override
  public byte @Nullable [] getValue(RowKey key) {
    return rows.get(key);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    NavigableMap<RowKey, byte[]> selected =
        range.isEmpty() ? new TreeMap<>() : rows.subMap(range.start(), true, range.end(), false);
    Iterator<RowChange> puts =
        (order == ScanOrder.ASCENDING ? selected : selected.descendingMap())
            .entrySet().stream().map(row -> RowChange.put(row.getKey(), row.getValue())).iterator();
    return new MergingCursor(puts, null, order);
  }
}
