package io.rejoindb.records.type.collection;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.CollectionHeader;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.entry.EntryAnnotation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes a collection. {@link #save} completes the change, and must precede that of another
 * record.
 *
 * <p>A collection starts packed, as one row, and gets a row for each element once it outgrows the
 * bounds below. An update therefore writes one element and its path in the rank tree, or at most
 * {@value #MAX_PACKED_BYTES} bytes.
 */
public final class CollectionEditor extends CollectionReader {
  private static final int MAX_PACKED_BYTES = 2048;
  private static final int MAX_PACKED_COUNT = 128;

  /** Bounds the log entry that deletes a collection. Further large values stay in one row each. */
  public static final int MAX_CHUNK_COUNT = 1 << 16;

  /** Removing more elements one by one comes near the limit on written bytes. */
  private static final int MAX_INDIVIDUAL_REMOVAL_COUNT = 32 << 10;

  private final KeyspaceWriter writer;
  private final RowKey rowKey;
  private final @Nullable RankOrder rankOrder;
  private int packedBytes;
  private long removedCount;
  private boolean isModified;

  /** All element rows of a collection that this editor has unpacked. No other needs a lookup. */
  private @Nullable Set<RowKey> createdKeys;

  CollectionEditor(
      CollectionType type, KeyspaceWriter writer, RowKey rowKey, @Nullable StoredRecord record) {
    super(type, writer, record, /* isEditor= */ true);
    this.writer = writer;
    this.rowKey = rowKey;
    rankOrder = type.getRankOrder();
    if (record != null && record.isPacked()) {
      packedBytes = record.getLength();
    } else if (record != null && rankOrder != null) {
      removedCount = record.getCollectionHeader().removedCount();
    }
  }

  /** Sets an element, and returns whether it is new. */
  public boolean putElement(byte[] name, byte[] value) {
    type.checkElement(writer, name);
    RecordLimits.checkValueLength(value.length);
    isModified = true;
    if (keys == null && (ChunkedValue.isLarge(value.length) || LongNames.isLong(name))) {
      unpackElements();
    }
    byte[] oldRow = keys == null ? putPackedElement(name, value) : putElementRow(keys, name, value);
    updateRank(name, oldRow, value);
    if (packedBytes > MAX_PACKED_BYTES || packedElements.size() > MAX_PACKED_COUNT) {
      unpackElements();
    }
    return oldRow == null;
  }

  /** Removes an element, and returns whether it existed. */
  public boolean removeElement(byte[] name) {
    byte[] oldValue;
    if (keys == null) {
      int index = findPackedElement(name);
      if (index < 0) {
        return false;
      }
      oldValue = packedElements.get(index).value();
      packedBytes -= PackedElements.getEncodedSize(packedElements.remove(index));
    } else {
      RowKey elementKey = createElementKey(name);
      byte[] oldRow = writer.getRows().getValue(elementKey);
      if (oldRow == null) {
        return false;
      }
      oldValue = getRowValue(elementKey, oldRow);
      if (LongNames.isLong(name)) {
        writer.addAnnotation(new EntryAnnotation(EntryAnnotation.Kind.REMOVED_NAME, 0, name));
      }
      deleteChunks(elementKey, oldRow);
      writer.deleteRow(elementKey);
      elementRowCount--;
      removedCount++;
    }
    updateRank(name, oldValue, null);
    isModified = true;
    return true;
  }

  /**
   * Removes {@code count} elements from {@code startRank} on, continuing with rank 0 after the
   * last. If that is most of a large collection, it writes the others anew instead.
   */
  public void removeRanks(long startRank, long count) {
    long elementCount = getElementCount();
    if (count == elementCount
        || (count > MAX_INDIVIDUAL_REMOVAL_COUNT && count > elementCount / 2)) {
      rewriteWithoutRanks(startRank, count);
      return;
    }
    for (long index = 0; index < count; index++) {
      removeElement(getNameAt(startRank < getElementCount() ? startRank : 0));
    }
  }

  /** Like {@link #removeRanks}, but only the remaining elements count as read and written. */
  public void rewriteWithoutRanks(long startRank, long count) {
    List<HashField> keptElements = new ArrayList<>();
    long keptBytes = 0;
    for (long rank = startRank + count; rank < startRank + getElementCount(); rank++) {
      HashField element = readRank(rank % getElementCount());
      keptElements.add(element);
      keptBytes += element.name().length + element.value().length;
      // Reading what cannot be written would use up the request's limit on read bytes.
      writer.checkRoomFor(keptBytes);
    }
    clear();
    keptElements.forEach(element -> putElement(element.name(), element.value()));
  }

  /** Removes all elements, but keeps the expiry time. */
  public void clear() {
    isModified |= record != null;
    if (keys != null) {
      writer.getRecords().deleteElementRows(createHeader(keys), keys);
    }
    packedElements.clear();
    packedBytes = 0;
    keys = null;
    ranks = null;
    chunkCount = 0;
  }

  /** Writes the record with a new version, or deletes it if it has no element left. */
  public void save() {
    if (!isModified) {
      return;
    }
    if (keys != null && ranks != null) {
      checkInvariant(ranks.getKeyCount() == elementRowCount, "each element has one rank", rowKey);
      ranks.writeNodes(keys, writer::putRow, writer::deleteRow);
    }
    long expiryTime = record == null ? StoredRecord.NO_EXPIRY : record.getExpiryTime();
    if (isEmpty()) {
      if (record != null) {
        writer.getRecords().deleteRecordRow(record);
      }
    } else if (keys == null) {
      byte[] row = PackedElements.allocateRow(packedElements, packedBytes);
      writer.getRecords().putAllocatedRow(rowKey, record, type.packedEncoding, expiryTime, row);
    } else {
      writer
          .getRecords()
          .putRecordRow(rowKey, record, type.rowEncoding, expiryTime, createHeader(keys).encode());
    }
  }

  private CollectionHeader createHeader(ElementKeys elementKeys) {
    long nodeIdLimit = ranks == null ? 0 : ranks.getNodeIdLimit();
    return new CollectionHeader(
        elementKeys.id(), elementRowCount, chunkCount, nodeIdLimit, removedCount);
  }

  /** Returns the previous value, or null. */
  private byte @Nullable [] putPackedElement(byte[] name, byte[] value) {
    HashField element = new HashField(name, value);
    packedBytes += PackedElements.getEncodedSize(element);
    int index = findPackedElement(name);
    if (index < 0) {
      packedElements.add(element);
      return null;
    }
    HashField replaced = packedElements.set(index, element);
    packedBytes -= PackedElements.getEncodedSize(replaced);
    return replaced.value();
  }

  /** Returns the previous result of {@link #findRow}. */
  private byte @Nullable [] putElementRow(ElementKeys elementKeys, byte[] name, byte[] value) {
    RowKey elementKey = createElementKey(name);
    byte[] oldRow =
        (createdKeys != null && createdKeys.add(elementKey)) || isKnownAbsent(name)
            ? null
            : writer.getRows().getValue(elementKey);
    byte[] oldValue = oldRow == null ? null : getRowValue(elementKey, oldRow);
    if (oldRow == null) {
      elementRowCount++;
    } else {
      deleteChunks(elementKey, oldRow);
    }
    byte[] storedValue = LongNames.toStoredValue(name, value);
    if (ChunkedValue.isLarge(storedValue.length)
        && chunkCount + ChunkedValue.countChunks(storedValue.length) <= MAX_CHUNK_COUNT) {
      ChunkedValue chunked = writer.getChunks().writeValue(elementKeys.slot(), storedValue);
      chunkCount += chunked.getChunkCount();
      writer.putRow(ElementKeys.forChunkReference(elementKey), chunked.encode());
      writer.putRow(elementKey, NO_VALUE);
    } else {
      // A long name and its value together must not make a row much larger than any other.
      RecordLimits.checkValueLength(Math.max(0, storedValue.length - ChunkedValue.CHUNK_BYTES));
      writer.putRow(elementKey, storedValue);
    }
    return oldValue;
  }

  /** The rank tree is usually cached, whereas the lookup of a missing row goes to the disk. */
  private boolean isKnownAbsent(byte[] name) {
    return ranks != null
        && rankOrder != null
        && rankOrder.ignoresValues()
        && !ranks.containsKey(rankOrder.createRankKey(name, NO_VALUE));
  }

  private void deleteChunks(RowKey elementKey, byte[] row) {
    ChunkedValue chunked = findChunkedValue(elementKey, row);
    if (chunked != null) {
      writer.getChunks().deleteValue(chunked);
      writer.deleteRow(ElementKeys.forChunkReference(elementKey));
      chunkCount -= chunked.getChunkCount();
    }
  }

  private void updateRank(byte[] name, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
    if (ranks == null || rankOrder == null) {
      return;
    }
    byte[] oldKey = oldValue == null ? null : rankOrder.findRankKey(this, name, oldValue);
    byte[] newKey = newValue == null ? null : rankOrder.findRankKey(this, name, newValue);
    if (Arrays.equals(oldKey, newKey)) {
      return;
    }
    if (oldKey != null) {
      ranks.removeKey(oldKey);
    }
    if (newKey != null) {
      ranks.insertKey(newKey);
    }
    writer.checkRoomFor(ranks.getUnwrittenBytes());
  }

  private void unpackElements() {
    ranks = rankOrder == null ? null : getRanks();
    ElementKeys newKeys =
        new ElementKeys(
            RowKeys.getSlot(rowKey), writer.getRecords().allocateValueId(), type.rowLayout);
    createdKeys = new HashSet<>();
    for (HashField element : packedElements) {
      RowKey elementKey = newKeys.forElement(element.name());
      createdKeys.add(elementKey);
      writer.putRow(elementKey, element.value());
    }
    keys = newKeys;
    elementRowCount = packedElements.size();
    removedCount = 0;
    packedElements.clear();
    packedBytes = 0;
  }
}
