package io.rejoindb.records.store;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GroupFormat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows as they will be once every proposed entry is applied: the store, with the changes that
 * it does not hold yet on top. Confined to the write executor's thread.
 *
 * <p>A change leaves the overlay only after the store has applied it. A row that is not in the
 * overlay is thus the same in every state that the store can be in, and needs no snapshot.
 */
public final class RowOverlay implements RowReader {
  /** Rows are grouped by this many leading bytes (family and slot), to keep the trees shallow. */
  private static final int BUCKET_PREFIX_LENGTH = 3;

  private final RowReader store;
  private final Map<Integer, TreeMap<RowKey, PendingRow>> buckets = new HashMap<>();
  private final Map<Byte, PendingRow> latestFamilyDeletions = new HashMap<>();
  private final ArrayDeque<List<PendingRow>> sealedEntries = new ArrayDeque<>();
  private List<PendingRow> openEntry = new ArrayList<>();
  private long nextOrdinal;
  private long transactionNumber;
  private long openBytes;
  private long sealedBytes;

  public RowOverlay(RowReader store) {
    this.store = store;
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    TreeMap<RowKey, PendingRow> bucket = buckets.get(getBucketId(key));
    PendingRow row = bucket == null ? null : bucket.get(key);
    long deletionOrdinal = findFamilyDeletion(key);
    if (row != null && row.ordinal > deletionOrdinal) {
      countWork(row.getSizeBytes());
      return row.change.operand();
    }
    return deletionOrdinal < 0 ? store.getValue(key) : null;
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    long deletionOrdinal = findFamilyDeletion(range.start());
    NavigableMap<RowKey, PendingRow> rows = findRows(range);
    Iterator<RowChange> changes =
        (order == ScanOrder.ASCENDING ? rows : rows.descendingMap())
            .values().stream()
                .filter(row -> row.ordinal > deletionOrdinal)
                .map(this::visitRow)
                .iterator();
    return new MergingCursor(
        changes, deletionOrdinal < 0 ? store.openCursor(range, order) : null, order);
  }

  @Override
  public void countWork(long byteCount) {
    store.countWork(byteCount);
  }

  /** Adds the changes of the open entry of {@code other}. */
  public void addOpenChanges(RowOverlay other) {
    for (PendingRow row : other.openEntry) {
      // An annotation may refer to a deletion that has been replaced.
      if (!row.isReplaced() || row.change.tag() == EntryPayload.TAG_DELETE) {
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
      for (PendingRow row : findRows(range).values()) {
        if (row.ordinal > deletionOrdinal) {
          copy.addChange(row.change);
        }
      }
    }
    countWork(copy.openBytes);
    pin.addRetainedBytes(copy.openBytes);
    return copy.openEntry.isEmpty() ? copy.store : copy;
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
  public int createSavepoint() {
    return openEntry.size();
  }

  /** Discards the changes made since {@code savepoint}. */
  public void rollBack(int savepoint) {
    while (openEntry.size() > savepoint) {
      PendingRow row = openEntry.removeLast();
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
    List<RowChange> changes = ChangeCoalescer.coalesceChanges(openEntry);
    if (!format.isAtLeast(GroupFormat.SLOT_TAGS)) {
      changes.removeIf(RowChange::isLogData);
    }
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

  private RowChange visitRow(PendingRow row) {
    countWork(row.getSizeBytes());
    return row.change;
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
        : buckets.computeIfAbsent(getBucketId(key), _ -> new TreeMap<>()).put(key, row);
  }

  private void removeRow(PendingRow row) {
    if (row.change.isFamilyDeletion()) {
      latestFamilyDeletions.remove(row.change.key().bytes()[0]);
    } else if (!row.change.isRange() && !row.change.isLogData()) {
      Integer bucketId = getBucketId(row.change.key());
      TreeMap<RowKey, PendingRow> bucket = requireNonNull(buckets.get(bucketId));
      bucket.remove(row.change.key());
      if (bucket.isEmpty()) {
        buckets.remove(bucketId);
      }
    }
  }

  /** Returns the ordinal of the latest pending deletion of the family of {@code key}, or -1. */
  private long findFamilyDeletion(RowKey key) {
    PendingRow deletion = latestFamilyDeletions.get(key.bytes()[0]);
    return deletion == null ? -1 : deletion.ordinal;
  }

  private NavigableMap<RowKey, PendingRow> findRows(RowRange range) {
    TreeMap<RowKey, PendingRow> rows = new TreeMap<>();
    if (range.isEmpty()) {
      return rows;
    }
    int firstId = getBucketId(range.start());
    int lastId = getBucketId(range.end());
    if (firstId == lastId) {
      return buckets.getOrDefault(firstId, rows).subMap(range.start(), true, range.end(), false);
    }
    buckets.forEach((id, bucket) -> {
      if (id >= firstId && id <= lastId) {
        rows.putAll(bucket.subMap(range.start(), range.end()));
      }
    });
    return rows;
  }

  private static int getBucketId(RowKey key) {
    byte[] bytes = key.bytes();
    int id = 0;
    for (int index = 0; index < BUCKET_PREFIX_LENGTH; index++) {
      id = id << Byte.SIZE | (index < bytes.length ? bytes[index] & 0xff : 0);
    }
    return id;
  }
}
