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

  private static final long ROW_OVERHEAD_BYTES = 128;

  private final RowReader store;
  private final Map<Integer, TreeMap<RowKey, PendingRow>> buckets = new HashMap<>();
  private final ArrayDeque<PendingRow> familyDeletions = new ArrayDeque<>();
  private final ArrayDeque<List<PendingRow>> sealedEntries = new ArrayDeque<>();
  private List<PendingRow> openEntry = new ArrayList<>();
  private long nextOrdinal;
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
      if (!row.isReplaced) {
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
      if (deletionOrdinal >= 0) {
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
        replaced.isReplaced = false;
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

  /** Closes the open entry and returns its payload, with only the last change to each row. */
  public byte[] sealEntry(GroupFormat format) {
    List<RowChange> changes = new ArrayList<>(openEntry.size());
    for (PendingRow row : openEntry) {
      row.replaced = null;
      if (!row.isReplaced) {
        changes.add(row.change);
      }
    }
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
      if (!row.isReplaced) {
        removeRow(row);
      }
    }
  }

  private RowChange visitRow(PendingRow row) {
    countWork(row.getSizeBytes());
    return row.change;
  }

  private void addChange(RowChange change) {
    PendingRow row = new PendingRow(change, nextOrdinal++);
    countWork(row.getSizeBytes());
    openEntry.add(row);
    openBytes += row.getSizeBytes();
    if (change.isFamilyDeletion()) {
      familyDeletions.addFirst(row);
    } else if (!change.isRange()) {
      PendingRow replaced = insertRow(row);
      if (replaced != null) {
        replaced.isReplaced = true;
        row.replaced = replaced;
      }
    }
  }

  private @Nullable PendingRow insertRow(PendingRow row) {
    RowKey key = row.change.key();
    return buckets.computeIfAbsent(getBucketId(key), _ -> new TreeMap<>()).put(key, row);
  }

  private void removeRow(PendingRow row) {
    if (row.change.isFamilyDeletion()) {
      familyDeletions.removeLastOccurrence(row);
    } else if (!row.change.isRange()) {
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
    if (!familyDeletions.isEmpty()) {
      for (PendingRow deletion : familyDeletions) {
        if (deletion.change.key().bytes()[0] == key.bytes()[0]) {
          return deletion.ordinal;
        }
      }
    }
    return -1;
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

  private static final class PendingRow {
    final RowChange change;
    final long ordinal;

    /** The earlier change to the same row, kept for a rollback until the entry is sealed. */
    @Nullable PendingRow replaced;

    boolean isReplaced;

    PendingRow(RowChange change, long ordinal) {
      this.change = change;
      this.ordinal = ordinal;
    }

    long getSizeBytes() {
      return ROW_OVERHEAD_BYTES + change.getEncodedSize();
    }
  }
}
