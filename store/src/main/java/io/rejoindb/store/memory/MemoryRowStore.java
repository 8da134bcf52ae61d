package io.rejoindb.store.memory;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.PinnedRows;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.SnapshotPin;
import io.rejoindb.store.StoreLease;
import io.rejoindb.store.cache.CachedRows;
import io.rejoindb.store.cache.CachedScans;
import io.rejoindb.store.cache.RowCache;
import io.rejoindb.store.cache.VersionRing;
import io.rejoindb.store.entry.ChangeReader;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import io.rejoindb.store.state.AppliedStateRow;
import io.rejoindb.store.state.RowStore;
import io.rejoindb.store.state.RowView;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows in a sorted map, for hosts that must be deterministic. It has no file and no native code,
 * and only one thread may use it.
 */
public final class MemoryRowStore implements RowStore {
  private static final long CACHE_BYTES = 3L * VersionRing.CHUNK_BYTES;

  /** Its sequence numbers are log indexes. */
  private final RowCache cache = new RowCache(CACHE_BYTES);

  private boolean usesCache;
  private Runnable beforeRead = () -> {};
  private BooleanSupplier isMiss;
  private NavigableMap<RowKey, byte[]> rows = new TreeMap<>();
  private LogIndex appliedIndex;
  private long digest;
  private int openViewCount;
  private boolean isClosed;

  /** Whether a view refers to {@link #rows}, which the next change must therefore copy. */
  private boolean isShared;

  /**
   * Creates a store with a copy of {@code rows}, and no row cache.
   *
   * @param isMiss decides for each read that must not block whether it needs the disk
   */
  public MemoryRowStore(Map<RowKey, byte[]> rows, LogIndex appliedIndex, BooleanSupplier isMiss) {
    this.appliedIndex = appliedIndex;
    this.isMiss = isMiss;
    rows.forEach(this::putRow);
  }

  /** Returns the rows of a store in {@code format} that has no records. */
  public static Map<RowKey, byte[]> createEmptyRows(GroupFormat format) {
    return Map.of(AppliedStateRow.KEY, new byte[] {(byte) format.number()});
  }

  /**
   * Makes later sessions read through the row cache, as they do on RocksDB.
   *
   * @param beforeRead runs before each read, and may apply entries as another thread would
   * @param isMiss replaces the constructor's, and decides only for rows that are not in the row
   *     cache
   */
  public void useRowCache(Runnable beforeRead, BooleanSupplier isMiss) {
    this.beforeRead = beforeRead;
    this.isMiss = isMiss;
    usesCache = true;
  }

  /**
   * Applies the next committed entry.
   *
   * @throws IOException if its format is unknown
   */
  public void applyEntry(LogEntry entry) throws IOException {
    appliedIndex = entry.index();
    if (entry instanceof DataEntry data
        && data.payload().length > 0
        && EntryPayload.readKind(data.payload()) != EntryPayload.KIND_DIGEST_MARKER) {
      rows = isShared ? new TreeMap<>(rows) : rows;
      isShared = false;
      applyChanges(data.payload());
      GroupFormat format = EntryPayload.readHighestFormat(List.of(entry));
      if (!getFormat().isAtLeast(format)) {
        createEmptyRows(format)
            .forEach((key, value) ->
                applyChanges(
                    EntryPayload.encodeChanges(format, List.of(RowChange.put(key, value)))));
      }
    }
  }

  /** Returns the present rows, which later entries do not change. */
  public NavigableMap<RowKey, byte[]> getRows() {
    isShared = true;
    return Collections.unmodifiableNavigableMap(rows);
  }

  /** Returns a reader of {@link #getRows}, which has no effect on the store. */
  public RowReader getLatestRows() {
    return new SortedRows(getRows());
  }

  public GroupFormat getFormat() {
    return AppliedStateRow.decodeFormat(rows.get(AppliedStateRow.KEY));
  }

  /** Returns a hash of all rows. */
  public long getDigest() {
    return digest;
  }

  /** Returns the number of views and pinned snapshots that have not been closed. */
  public int getOpenViewCount() {
    return openViewCount;
  }

  /** Refuses further views and leases. */
  public void close() {
    isClosed = true;
  }

  @Override
  public boolean isClosing() {
    return isClosed;
  }

  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public LogIndex getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public void retainCache() {
    cache.reset(usesCache);
  }

  /** Only one session at a time may use the cache. */
  @Override
  public void releaseCache() {
    cache.reset(false);
  }

  @Override
  public RowReader getCachedRows() {
    return usesCache
        ? new HookedRows(new CachedRows(cache, appliedIndex.value()), beforeRead)
        : new HookedRows(getLatestRows(), this::checkHit);
  }

  @Override
  public @Nullable RowView tryOpenResidentRows() {
    return isClosed ? null : new ResidentView();
  }

  @Override
  public @Nullable RowView tryOpenSnapshot() {
    return isClosed ? null : new SnapshotView(getLatestRows(), appliedIndex.value());
  }

  private void applyChanges(byte[] payload) {
    cache.beginWrite(new ChangeReader(payload, EntryPayload.CHANGES_OFFSET), appliedIndex.value());
    ChangeReader changes = new ChangeReader(payload, EntryPayload.CHANGES_OFFSET);
    while (changes.advance()) {
      RowKey key = changes.getHeader().key();
      switch (changes.getHeader().tag()) {
        case EntryPayload.TAG_PUT -> putRow(key, changes.copyOperand());
        case EntryPayload.TAG_DELETE -> digest -= hashRow(key, rows.remove(key));
        default -> deleteRows(rows.subMap(key, new RowKey(changes.copyOperand())));
      }
    }
  }

  private void putRow(RowKey key, byte[] value) {
    digest += hashRow(key, value) - hashRow(key, rows.put(key, value));
  }

  private void deleteRows(Map<RowKey, byte[]> range) {
    range.forEach((key, value) -> digest -= hashRow(key, value));
    range.clear();
  }

  private static long hashRow(RowKey key, byte @Nullable [] value) {
    return value == null ? 0 : (2L * key.hashCode() + 1) * (2L * RowKey.computeHash(value) + 1);
  }

  private void checkHit() {
    beforeRead.run();
    if (isMiss.getAsBoolean()) {
      throw new CacheMissException();
    }
  }

  private abstract class CountedView implements RowView {
    private boolean isViewClosed;

    CountedView() {
      openViewCount++;
    }

    final void checkOpen() {
      if (isViewClosed) {
        throw new IllegalStateException("a view of the rows is used after it was closed");
      }
    }

    @Override
    public final void close() {
      checkOpen();
      isViewClosed = true;
      openViewCount--;
    }
  }

  private final class ResidentView extends CountedView {
    @Override
    public byte @Nullable [] getValue(RowKey key) {
      checkOpen();
      return cache.readThrough(key, appliedIndex.value(), this::readStoredValue);
    }

    private byte @Nullable [] readStoredValue(RowKey key) {
      checkHit();
      return rows.get(key);
    }

    @Override
    public RowCursor openCursor(RowRange range, ScanOrder order) {
      checkOpen();
      return new HookedRows(getLatestRows(), MemoryRowStore.this::checkHit)
          .openCursor(range, order);
    }

    @Override
    public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
      return pin.pinSnapshot(() -> new SnapshotView(getLatestRows(), appliedIndex.value()));
    }
  }

  private final class SnapshotView extends CountedView implements PinnedRows {
    private final RowReader snapshot;
    private final RowReader storedRows;
    private final long sequence;

    SnapshotView(RowReader snapshot, long sequence) {
      this.snapshot = snapshot;
      this.sequence = sequence;
      storedRows = new HookedRows(snapshot, beforeRead);
    }

    @Override
    public LogIndex getAppliedIndex() {
      return new LogIndex(sequence);
    }

    @Override
    public byte @Nullable [] getValue(RowKey key) {
      checkOpen();
      return cache.readThrough(key, sequence, storedRows::getValue);
    }

    @Override
    public RowCursor openCursor(RowRange range, ScanOrder order) {
      checkOpen();
      return new CachedScans(cache, sequence, this, storedRows::openCursor)
          .openCursor(range, order);
    }

    @Override
    public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
      return pin.pinSnapshot(() -> new SnapshotView(snapshot, sequence));
    }

    @Override
    public @Nullable StoreLease tryLease() {
      return isClosed ? null : () -> {};
    }

    @Override
    public void release() {
      close();
    }
  }
}
