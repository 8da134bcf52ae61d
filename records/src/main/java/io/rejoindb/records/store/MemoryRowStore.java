package io.rejoindb.records.store;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows in a sorted map, for hosts that must be deterministic. It has no file and no native code,
 * and only one thread may use it.
 */
public final class MemoryRowStore implements RowStore {
  private final BooleanSupplier isMiss;
  private NavigableMap<RowKey, byte[]> rows;
  private LogIndex appliedIndex;

  /** Whether a view refers to {@link #rows}, which the next change must therefore copy. */
  private boolean isShared;

  /**
   * Creates a store with a copy of {@code rows}.
   *
   * @param isMiss decides for each read that must not block whether it misses the cache
   */
  public MemoryRowStore(Map<RowKey, byte[]> rows, LogIndex appliedIndex, BooleanSupplier isMiss) {
    this.rows = new TreeMap<>(rows);
    this.appliedIndex = appliedIndex;
    this.isMiss = isMiss;
  }

  /** Returns the rows of a store in {@code format} that has no records. */
  public static Map<RowKey, byte[]> createEmptyRows(GroupFormat format) {
    return Map.of(AppliedStateRow.KEY, new byte[] {(byte) format.number()});
  }

  /**
   * Applies the next committed entry.
   *
   * @throws IOException if its format is unknown
   */
  public void applyEntry(LogEntry entry) throws IOException {
    if (entry instanceof DataEntry data
        && data.payload().length > 0
        && EntryPayload.readKind(data.payload()) != EntryPayload.KIND_DIGEST_MARKER) {
      rows = isShared ? new TreeMap<>(rows) : rows;
      isShared = false;
      GroupFormat format = AppliedStateRow.decodeFormat(rows.get(AppliedStateRow.KEY));
      rows.putAll(createEmptyRows(format.max(EntryPayload.readHighestFormat(List.of(entry)))));
      ChangeReader changes = new ChangeReader(data.payload(), EntryPayload.CHANGES_OFFSET);
      while (changes.advance()) {
        RowKey key = changes.getHeader().key();
        switch (changes.getHeader().tag()) {
          case EntryPayload.TAG_PUT -> rows.put(key, changes.copyOperand());
          case EntryPayload.TAG_DELETE -> rows.remove(key);
          default -> rows.subMap(key, new RowKey(changes.copyOperand())).clear();
        }
      }
    }
    appliedIndex = entry.index();
  }

  /** Returns the present rows, which later entries do not change. */
  public NavigableMap<RowKey, byte[]> getRows() {
    isShared = true;
    return Collections.unmodifiableNavigableMap(rows);
  }

  @Override
  public LogIndex getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public void retainCache() {}

  @Override
  public void releaseCache() {}

  @Override
  public RowReader getCachedRows() {
    return tryOpenResidentRows();
  }

  @Override
  public RowView tryOpenResidentRows() {
    return new MapView(this, () -> rows, isMiss);
  }

  @Override
  public RowView tryOpenSnapshot() {
    NavigableMap<RowKey, byte[]> snapshot = getRows();
    return new MapView(this, () -> snapshot, () -> false);
  }

  private record MapView(
      MemoryRowStore store, Supplier<NavigableMap<RowKey, byte[]>> rows, BooleanSupplier isMiss)
      implements RowView, PinnedRows {
    @Override
    public byte @Nullable [] getValue(RowKey key) {
      checkHit();
      return rows.get().get(key);
    }

    @Override
    public RowCursor openCursor(RowRange range, ScanOrder order) {
      NavigableMap<RowKey, byte[]> selected =
          range.isEmpty()
              ? new TreeMap<>()
              : rows.get().subMap(range.start(), true, range.end(), false);
      Iterator<RowChange> puts =
          (order == ScanOrder.ASCENDING ? selected : selected.descendingMap())
              .entrySet().stream()
                  .map(row -> RowChange.put(row.getKey(), row.getValue()))
                  .iterator();
      return new ForwardingCursor(new MergingCursor(puts, null, order)) {
        @Override
        public boolean advance() {
          checkHit();
          return super.advance();
        }
      };
    }

    @Override
    public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
      NavigableMap<RowKey, byte[]> snapshot = rows.get();
      store.isShared = true;
      return pin.pinSnapshot(() -> new MapView(store, () -> snapshot, () -> false));
    }

    @Override
    public StoreLease tryLease() {
      return () -> {};
    }

    @Override
    public void release() {}

    @Override
    public void close() {}

    private void checkHit() {
      if (isMiss.getAsBoolean()) {
        throw new CacheMissException();
      }
    }
  }
}
