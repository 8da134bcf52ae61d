package io.rejoindb.store.overlay;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.SnapshotPin;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The rows as they will be once every proposed entry is applied: the store, with the changes that
 * it does not hold yet on top. Confined to the write executor's thread.
 *
 * <p>A change leaves the overlay only after the store has applied it. A row that is not in the
 * overlay is thus the same in every state that the store can be in, and needs no snapshot.
 */
public final class RowOverlay implements RowReader {
  private final RowReader store;
  private final PendingRowIndex index = new PendingRowIndex();
  private final Map<Byte, PendingRow> latestFamilyDeletions = new HashMap<>();
  private final ArrayDeque<List<PendingRow>> sealedEntries = new ArrayDeque<>();
  private List<PendingRow> openEntry = new ArrayList<>();

  /** The rows of {@link #openEntry} that are discarded, but not removed yet. */
  private int discardedCount;

  private long nextOrdinal;
  private long transactionNumber;
  private long openBytes;
  private long sealedBytes;

  public RowOverlay(RowReader store) {
    this.store = store;
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    return readValue(key, index.findRow(key));
  }

  private byte @Nullable [] readValue(RowKey key, @Nullable PendingRow row) {
    long deletionOrdinal = findFamilyDeletion(key);
    if (row != null && row.ordinal > deletionOrdinal) {
      countWork(row.getSizeBytes());
      return row.change.operand();
    }
    return deletionOrdinal < 0 ? store.getValue(key) : null;
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    return mergeRows(streamRows(range, order), range, order);
  }

  private RowCursor mergeRows(Stream<PendingRow> rows, RowRange range, ScanOrder order) {
    long deletionOrdinal = findFamilyDeletion(range.start());
    Iterator<RowChange> changes =
        rows.filter(row -> visitRow(row, deletionOrdinal)).map(row -> row.change).iterator();
    return new MergingCursor(
        changes, deletionOrdinal < 0 ? store.openCursor(range, order) : null, order);
  }

  @Override
  public long getWorkBytes() {
    return store.getWorkBytes();
  }

  @Override
  public void countWork(long byteCount) {
    store.countWork(byteCount);
  }

  /**
   * Returns the rows as they were at {@code savepoint}, which must be in use, and must follow any
   * deletion of a family.
   */
  public RowReader openEarlierState(long savepoint) {
    return new RowReader() {
      @Override
      public byte @Nullable [] getValue(RowKey key) {
        return readValue(key, findChangeBefore(index.findRow(key), savepoint));
      }

      @Override
      public RowCursor openCursor(RowRange range, ScanOrder order) {
        return mergeRows(
            streamRows(range, order)
                .map(row -> findChangeBefore(row, savepoint))
                .filter(Objects::nonNull),
            range,
            order);
      }

      @Override
      public void countWork(long byteCount) {
        store.countWork(byteCount);
      }
    };
  }

  private static @Nullable PendingRow findChangeBefore(
      @Nullable PendingRow latest, long savepoint) {
    PendingRow row = latest;
    while (row != null && row.ordinal >= savepoint) {
      row = row.replaced;
    }
    return row;
  }

  /**
   * Adds the changes of the open entry of {@code other}. Its first transaction continues the
   * current one, and the others stay apart.
   */
  public void addOpenChanges(RowOverlay other) {
    other.removeDiscardedRows();
    PendingRow previous = null;
    for (PendingRow row : other.openEntry) {
      if (previous != null && previous.transactionNumber != row.transactionNumber) {
        beginTransaction();
      }
      previous = row;
      // An annotation may refer to a deletion that has been replaced.
      if (!row.isIntermediate() || row.change.tag() == EntryPayload.TAG_DELETE) {
        addChange(row.change);
      }
    }
  }

  /** Copies the changes in {@code ranges} over a snapshot, which holds all released entries. */
  @Override
  public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
    RowOverlay copy = new RowOverlay(store.pinRows(ranges, pin));
    for (RowRange range : ranges) {
      long deletionOrdinal = findFamilyDeletion(range.start());
      if (deletionOrdinal >= 0 && copy.findFamilyDeletion(range.start()) < 0) {
        byte[] family = {range.start().bytes()[0]};
        copy.addChange(RowChange.deleteRange(RowRange.ofPrefix(family)));
      }
      index
          .iterateRows(range, ScanOrder.ASCENDING)
          .forEachRemaining(row -> {
            if (row.ordinal > deletionOrdinal && copy.index.findRow(row.change.key()) == null) {
              copy.addChange(row.change);
              countWork(
                  pin.retainChange(row.ordinal, row.getSizeBytes(), PendingRow.ROW_OVERHEAD_BYTES));
            }
          });
    }
    return copy.openEntry.isEmpty() ? copy.store : copy;
  }

  /**
   * Returns whether a reply should copy {@code length} bytes of the row at {@code key} instead of
   * pinning it, and counts them if so. A pin keeps a whole pending row in memory, but later parts
   * share it, so a transaction copies at most half of each change.
   */
  public boolean tryCountCopy(RowKey key, int length) {
    PendingRow row = index.findRow(key);
    return row != null && row.tryCountCopy(transactionNumber, length);
  }

  public void putRow(RowKey key, byte[] value) {
    addChange(RowChange.put(key, value));
  }

  public void deleteRow(RowKey key) {
    addChange(RowChange.delete(key));
  }

  public void deleteFamily(RowFamily family) {
    addChange(RowChange.deleteRange(family.getRange()));
  }

  /** Frees the space of rows that no later read asks for. Views may go on showing them. */
  public void deleteUnreachableRows(RowRange range) {
    addChange(RowChange.deleteRange(range));
  }

  /** Makes the changes from here on one transaction, apart from the earlier ones. */
  public void beginTransaction() {
    transactionNumber++;
  }

  public void addAnnotation(EntryAnnotation annotation) {
    addChange(annotation.toChange());
  }

  /** Returns a value for {@link #rollBack}, valid until the entry is sealed. */
  public long createSavepoint() {
    return nextOrdinal;
  }

  /**
   * Gives {@code savepoint} up, and discards the changes of the current transaction that those made
   * since then have replaced. It keeps the changes before {@code enclosingSavepoint}, which must be
   * the latest savepoint that is still in use.
   */
  public void releaseSavepoint(long savepoint, long enclosingSavepoint) {
    for (int rowIndex = openEntry.size() - 1;
        rowIndex >= 0 && openEntry.get(rowIndex).ordinal >= savepoint;
        rowIndex--) {
      PendingRow row = openEntry.get(rowIndex);
      byte family = row.change.isRange() ? row.change.key().bytes()[0] : 0;
      if (family == RowFamily.FIELD.getPrefix() || family == RowFamily.RANK_NODE.getPrefix()) {
        discardCoveredRows(row, enclosingSavepoint);
      }
      for (PendingRow replaced;
          (replaced = row.replaced) != null
              && replaced.ordinal >= enclosingSavepoint
              && replaced.isIntermediate(); ) {
        row.replaced = replaced.replaced;
        discardRow(replaced);
      }
    }
    if (discardedCount > openEntry.size() / 2) {
      removeDiscardedRows();
    }
  }

  /** Discards the changes made since {@code savepoint}. */
  public void rollBack(long savepoint) {
    while (!openEntry.isEmpty() && openEntry.getLast().ordinal >= savepoint) {
      PendingRow row = openEntry.removeLast();
      if (row.isDiscarded()) {
        discardedCount--;
        continue;
      }
      openBytes -= row.getSizeBytes();
      PendingRow replaced = row.replaced;
      if (replaced == null) {
        removeRow(row);
      } else {
        replaced.replacingTransactionNumber = PendingRow.NO_TRANSACTION;
        insertRow(replaced);
      }
    }
  }

  /** Returns the memory that the changes of the open entry take, which exceeds its payload. */
  public long getOpenBytes() {
    return openBytes;
  }

  /** Returns the memory that the changes of sealed entries take. */
  public long getSealedBytes() {
    return sealedBytes;
  }

  /** Closes the open entry and returns its payload. */
  public byte[] sealEntry(GroupFormat format) {
    removeDiscardedRows();
    List<RowChange> changes = ChangeCoalescer.coalesceChanges(openEntry);
    openEntry.forEach(row -> row.replaced = null);
    sealedEntries.add(openEntry);
    sealedBytes += openBytes;
    openEntry = new ArrayList<>();
    openBytes = 0;
    return EntryPayload.encodeChanges(format, changes);
  }

  /** Forgets the oldest sealed entry, which the store has applied. No entry may be open. */
  public void releaseOldestEntry() {
    for (PendingRow row : sealedEntries.remove()) {
      sealedBytes -= row.getSizeBytes();
      if (!row.isReplaced()) {
        removeRow(row);
      }
    }
  }

  /** Discards the changes from {@code savepoint} on that {@code deletion} has made unreachable. */
  private void discardCoveredRows(PendingRow deletion, long savepoint) {
    RowRange range =
        new RowRange(deletion.change.key(), new RowKey(requireNonNull(deletion.change.operand())));
    for (PendingRow row : streamRows(range, ScanOrder.ASCENDING).toList()) {
      if (row.ordinal >= savepoint
          && row.ordinal < deletion.ordinal
          && row.transactionNumber == deletion.transactionNumber
          && row.replaced == null) {
        removeRow(row);
        discardRow(row);
      }
    }
  }

  private void discardRow(PendingRow row) {
    openBytes -= row.getSizeBytes();
    row.discardChange();
    discardedCount++;
  }

  private void removeDiscardedRows() {
    if (discardedCount > 0) {
      openEntry.removeIf(PendingRow::isDiscarded);
      discardedCount = 0;
    }
  }

  private Stream<PendingRow> streamRows(RowRange range, ScanOrder order) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(index.iterateRows(range, order), Spliterator.ORDERED),
        false);
  }

  /** Counts the work of a scan for {@code row}, and returns whether it follows the deletion. */
  private boolean visitRow(PendingRow row, long deletionOrdinal) {
    countWork(row.getSizeBytes());
    return row.ordinal > deletionOrdinal;
  }

  private void addChange(RowChange change) {
    PendingRow row = new PendingRow(change, nextOrdinal++, transactionNumber);
    countWork(row.getSizeBytes());
    openEntry.add(row);
    openBytes += row.getSizeBytes();
    if (change.isFamilyDeletion() || !(change.isRange() || change.isLogData())) {
      PendingRow replaced = insertRow(row);
      if (replaced != null) {
        replaced.replacingTransactionNumber = transactionNumber;
        row.replaced = replaced;
      }
    }
  }

  private @Nullable PendingRow insertRow(PendingRow row) {
    RowKey key = row.change.key();
    return row.change.isFamilyDeletion()
        ? latestFamilyDeletions.put(key.bytes()[0], row)
        : index.putRow(row);
  }

  private void removeRow(PendingRow row) {
    if (row.change.isFamilyDeletion()) {
      latestFamilyDeletions.remove(row.change.key().bytes()[0]);
    } else if (!row.change.isRange() && !row.change.isLogData()) {
      index.removeRow(row.change.key());
    }
  }

  /** Returns the ordinal of the latest pending deletion of the family of {@code key}, or -1. */
  private long findFamilyDeletion(RowKey key) {
    PendingRow deletion =
        latestFamilyDeletions.isEmpty() ? null : latestFamilyDeletions.get(key.bytes()[0]);
    return deletion == null ? -1 : deletion.ordinal;
  }
}
