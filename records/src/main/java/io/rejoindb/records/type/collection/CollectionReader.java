package io.rejoindb.records.type.collection;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.CollectionHeader;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.rank.RankTree;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.resp.feed.PackedFields;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.ScanOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a collection, whether its elements are packed in its record or in rows of their own. */
public class CollectionReader {
  /** The position that precedes every element. */
  static final byte[] START = {};

  static final byte[] NO_VALUE = {};

  final CollectionType type;
  final KeyspaceReader keyspace;
  final @Nullable StoredRecord record;

  /** Empty unless the collection is packed. Outside an editor it is a view of the record. */
  final List<HashField> packedElements;

  /** Null if the collection is packed. */
  @Nullable ElementKeys keys;

  long elementRowCount;

  /** The number of chunks of all elements. */
  int chunkCount;

  /** For a packed collection, it is built in memory on first use. */
  @Nullable RankTree ranks;

  /** Some elements, and the position that follows them, which is null at the end. */
  public record Page(List<HashField> elements, byte @Nullable [] nextPosition) {}

  CollectionReader(
      CollectionType type,
      KeyspaceReader keyspace,
      @Nullable StoredRecord record,
      boolean isEditor) {
    this.type = type;
    this.keyspace = keyspace;
    this.record = record;
    if (record != null && record.isPacked()) {
      packedElements =
          isEditor
              ? PackedElements.decodeElements(record.wrapBody())
              : new PackedFields(record.row(), StoredRecord.HEADER_SIZE);
      return;
    }
    packedElements = new ArrayList<>();
    if (record != null) {
      CollectionHeader header = record.getCollectionHeader();
      keys = record.getElementKeys();
      elementRowCount = header.elementCount();
      chunkCount = header.chunkCount();
      ranks =
          header.hasRankTree()
              ? RankTree.open(keyspace.getRows(), keys, header.nodeIdLimit())
              : null;
    }
  }

  public final KeyspaceReader getKeyspace() {
    return keyspace;
  }

  /** Returns the record as it was when the collection was opened, or null if there was none. */
  public final @Nullable StoredRecord getRecord() {
    return record;
  }

  public final long getElementCount() {
    return keys == null ? packedElements.size() : elementRowCount;
  }

  public final boolean isEmpty() {
    return getElementCount() == 0;
  }

  /** Counts {@code byteCount} bytes that the request keeps in memory. */
  public final void countHeldBytes(long byteCount) {
    keyspace.countReadBytes(byteCount);
  }

  public final boolean hasElement(byte[] name) {
    // A packed collection has no row whose lookup would count as work.
    keyspace.countWork(packedElements.size());
    return keys == null
        ? findPackedElement(name) >= 0
        : keyspace.getRows().getValue(createElementKey(name)) != null;
  }

  /** Returns the value of the element {@code name}, or null if there is none. */
  public final byte @Nullable [] getValue(byte[] name) {
    StoredElement element = findStoredElement(name);
    return element == null ? findPackedValue(name) : loadValue(element);
  }

  /** Like {@link #getValue}, for a caller that does not keep the value. */
  public final byte @Nullable [] readTemporaryValue(byte[] name) {
    StoredElement element = findStoredElement(name);
    if (element == null) {
      return findPackedValue(name);
    }
    if (ChunkedValue.isLarge(element.getValueLength())) {
      keyspace.reserveMemory(element.getValueLength());
    }
    return element.readValue(keyspace);
  }

  /** Like {@link #readTemporaryValue}, but a value in chunks may be returned as an empty one. */
  public final byte @Nullable [] findRow(byte[] name) {
    if (keys == null) {
      return findPackedValue(name);
    }
    RowKey key = createElementKey(name);
    byte[] row = keyspace.getRows().getValue(key);
    return row == null ? null : getRowValue(key, row);
  }

  /** Returns the length of the value of the element {@code name}, or -1 if there is none. */
  public final int getValueLength(byte[] name) {
    StoredElement element = findStoredElement(name);
    if (element != null) {
      return element.getValueLength();
    }
    byte[] value = findPackedValue(name);
    return value == null ? -1 : value.length;
  }

  /** Returns whether the element {@code name} exists and has the value {@code expected}. */
  public final boolean hasValue(byte[] name, byte[] expected) {
    StoredElement element = findStoredElement(name);
    return element == null
        ? Arrays.equals(findPackedValue(name), expected)
        : element.getValueLength() == expected.length
            && Arrays.equals(element.readValue(keyspace), expected);
  }

  /** Returns the element {@code name}, or null if it is missing or the collection is packed. */
  public final @Nullable StoredElement findStoredElement(byte[] name) {
    return keys == null ? null : findElementAt(createElementKey(name));
  }

  /** Returns the value of the element {@code name}, or null unless it is packed. */
  public final byte @Nullable [] findPackedValue(byte[] name) {
    int index = findPackedElement(name);
    return index < 0 ? null : packedElements.get(index).value();
  }

  /** Returns the tree of a type with a {@link RankOrder}. Only an editor may change it. */
  public final RankTree getRanks() {
    if (ranks == null) {
      RankOrder order = requireNonNull(type.getRankOrder());
      List<byte[]> rankKeys = new ArrayList<>(packedElements.size());
      packedElements.forEach(
          element -> rankKeys.add(order.createRankKey(element.name(), element.value())));
      ranks = RankTree.create(keyspace.getRows(), rankKeys);
    }
    return ranks;
  }

  /** Returns the name of the element with {@code rank}, which must exist. */
  public final byte[] getNameAt(long rank) {
    return resolveName(getStoredNameAt(rank));
  }

  final byte[] getStoredNameAt(long rank) {
    return requireNonNull(type.getRankOrder()).extractName(getRanks().getKey(rank));
  }

  /**
   * Returns the name of the element with {@code storedName}. The caller must count it to keep it.
   */
  final byte[] resolveName(byte[] storedName) {
    if (!LongNames.isLong(storedName)) {
      return storedName;
    }
    StoredElement element = getStoredElement(storedName);
    keyspace.reserveMemory(element.getNameLength());
    return element.readName(keyspace);
  }

  /** Returns the element with {@code storedName}, which must have a row. */
  final StoredElement getStoredElement(byte[] storedName) {
    return requireNonNull(findElementAt(requireNonNull(keys).forStoredName(storedName)));
  }

  /** Returns {@code count} elements from {@code startRank} on, with rank 0 after the last. */
  public final List<HashField> readRanks(long startRank, long count) {
    List<HashField> elements = new ArrayList<>();
    for (long rank = startRank; rank < startRank + count; rank++) {
      elements.add(readRank(rank % getElementCount()));
    }
    return elements;
  }

  final HashField readRank(long rank) {
    byte[] name = getNameAt(rank);
    keyspace.countReadBytes(name.length);
    return new HashField(name, requireNonNull(getValue(name)));
  }

  public final List<HashField> readAllElements() {
    return readPage(START, Long.MAX_VALUE, Long.MAX_VALUE).elements();
  }

  /**
   * Passes the elements of a type without chunks to {@code visitor}, in no useful order, until it
   * returns false. It must count those that it keeps, and must not write.
   */
  public final void visitElements(Predicate<HashField> visitor) {
    if (keys == null) {
      keyspace.countWork((long) packedElements.size() * ReplySizes.ELEMENT_OVERHEAD_BYTES);
      for (int index = 0;
          index < packedElements.size() && visitor.test(packedElements.get(index)); ) {
        index++;
      }
      return;
    }
    try (RowCursor rows = openCursor(START)) {
      while (rows.advance()
          && visitor.test(
              new HashField(
                  resolveName(keys.getName(rows.getKey())),
                  getRowValue(rows.getKey(), rows.getValue())))) {}
    }
  }

  /**
   * Returns the elements from {@code position} on, until about {@code maxCount} elements or {@code
   * maxBytes} bytes have been read. A packed collection is always returned whole.
   */
  final Page readPage(byte[] position, long maxCount, long maxBytes) {
    return readPage(position, maxCount, maxBytes, true);
  }

  /** Like {@link #readPage}, but elements in rows have only their stored names. */
  final List<HashField> readNames(byte[] position, long maxCount) {
    return readPage(position, maxCount, Long.MAX_VALUE, false).elements();
  }

  /** Returns the size of the element rows as a reply, or some size from {@code maxBytes} on. */
  final long measureReplyBytes(long maxBytes) {
    long replyBytes = 0;
    try (RowCursor rows = openCursor(START)) {
      while (replyBytes < maxBytes && rows.advance()) {
        int length = rows.getValueLength();
        ChunkedValue chunked = length == 0 ? findChunkedValue(rows.getKey(), NO_VALUE) : null;
        replyBytes +=
            2L * ReplySizes.ELEMENT_OVERHEAD_BYTES
                + requireNonNull(keys).getName(rows.getKey()).length
                + (chunked == null ? length : chunked.length());
      }
    }
    return replyBytes;
  }

  /** The {@code row} of an element in chunks is empty, and another row holds the reference. */
  final @Nullable ChunkedValue findChunkedValue(RowKey key, byte[] row) {
    if (row.length > 0 || chunkCount == 0 || keys == null) {
      return null;
    }
    byte[] reference = keyspace.getRows().getValue(ElementKeys.forChunkReference(key));
    return reference == null ? null : ChunkedValue.decode(keys.slot(), ByteBuffer.wrap(reference));
  }

  final RowKey createElementKey(byte[] name) {
    if (LongNames.isLong(name)) {
      keyspace.countWork(name.length);
    }
    return requireNonNull(keys).forElement(name);
  }

  final StoredElement openElement(RowKey key, byte[] row) {
    return new StoredElement(keyspace, requireNonNull(keys), key, row, findChunkedValue(key, row));
  }

  /** Returns the result of {@link #findRow} for the element {@code row} at {@code key}. */
  final byte[] getRowValue(RowKey key, byte[] row) {
    if (!requireNonNull(keys).hasLongName(key)) {
      return row;
    }
    StoredElement element = openElement(key, row);
    return ChunkedValue.isLarge(element.getValueLength()) ? NO_VALUE : element.readValue(keyspace);
  }

  final int findPackedElement(byte[] name) {
    if (packedElements instanceof PackedFields view) {
      return view.findName(name);
    }
    for (int index = 0; index < packedElements.size(); index++) {
      if (Arrays.equals(packedElements.get(index).name(), name)) {
        return index;
      }
    }
    return -1;
  }

  private Page readPage(byte[] position, long maxCount, long maxBytes, boolean hasValues) {
    if (keys == null) {
      keyspace.countReadBytes(2L * packedElements.size() * ReplySizes.ELEMENT_OVERHEAD_BYTES);
      return new Page(packedElements, null);
    }
    List<HashField> elements = new ArrayList<>();
    long startBytes = keyspace.getReadBytes();
    byte[] lastPosition = null;
    try (RowCursor rows = openCursor(position)) {
      while (rows.advance()) {
        byte[] rowPosition = keys.getPosition(rows.getKey());
        boolean isFull =
            elements.size() >= maxCount || keyspace.getReadBytes() - startBytes >= maxBytes;
        // A position cannot point between two elements with the same checksum.
        if (isFull && !Arrays.equals(rowPosition, lastPosition)) {
          return new Page(elements, rowPosition);
        }
        lastPosition = rowPosition;
        if (hasValues) {
          StoredElement element = openElement(rows.getKey(), rows.getValue());
          keyspace.countReadBytes(element.getNameLength());
          elements.add(new HashField(element.readName(keyspace), loadValue(element)));
        } else {
          byte[] storedName = keys.getName(rows.getKey());
          keyspace.countReadBytes(storedName.length);
          elements.add(new HashField(storedName, NO_VALUE));
        }
      }
    }
    return new Page(elements, null);
  }

  private RowCursor openCursor(byte[] position) {
    return keyspace
        .getRows()
        .openCursor(requireNonNull(keys).getElementsFrom(position), ScanOrder.ASCENDING);
  }

  private @Nullable StoredElement findElementAt(RowKey key) {
    byte[] row = keyspace.getRows().getValue(key);
    return row == null ? null : openElement(key, row);
  }

  private byte[] loadValue(StoredElement element) {
    keyspace.countReadBytes(element.getValueLength());
    return element.readValue(keyspace);
  }
}
