package io.rejoindb.records.type.collection;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.CollectionHeader;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.rank.RankTree;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.store.RowCursor;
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

  /** Empty unless the collection is packed. */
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

  CollectionReader(CollectionType type, KeyspaceReader keyspace, @Nullable StoredRecord record) {
    this.type = type;
    this.keyspace = keyspace;
    this.record = record;
    if (record != null && record.isPacked()) {
      packedElements = PackedElements.decodeElements(record.wrapBody());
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
    return findRow(name) != null;
  }

  /** Returns the value of the element {@code name}, or null if there is none. */
  public final byte @Nullable [] getValue(byte[] name) {
    byte[] row = findRow(name);
    return row == null || keys == null ? row : loadValue(findChunkedValue(name, row), row);
  }

  /** Like {@link #getValue}, for a caller that does not keep the value. */
  public final byte @Nullable [] readTemporaryValue(byte[] name) {
    byte[] row = findRow(name);
    ChunkedValue chunked = row == null ? null : findChunkedValue(name, row);
    if (chunked == null) {
      return row;
    }
    keyspace.reserveMemory(chunked.length());
    return chunked.readRange(keyspace.getRows(), 0, chunked.length());
  }

  /**
   * Like {@link #getValue}, for a type without chunks and a caller that does not keep the value.
   */
  public final byte @Nullable [] findRow(byte[] name) {
    if (keys != null) {
      return keyspace.getRows().getValue(keys.forElement(name));
    }
    int index = findPackedElement(name);
    return index < 0 ? null : packedElements.get(index).value();
  }

  /** Returns the length of the value of the element {@code name}, or -1 if there is none. */
  public final int getValueLength(byte[] name) {
    byte[] row = findRow(name);
    return row == null ? -1 : getValueLength(name, row);
  }

  /** Returns whether the element {@code name} exists and has the value {@code expected}. */
  public final boolean hasValue(byte[] name, byte[] expected) {
    byte[] row = findRow(name);
    ChunkedValue chunked = row == null ? null : findChunkedValue(name, row);
    return chunked == null
        ? Arrays.equals(row, expected)
        : chunked.length() == expected.length
            && Arrays.equals(chunked.readRange(keyspace.getRows(), 0, expected.length), expected);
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
    return requireNonNull(type.getRankOrder()).extractName(getRanks().getKey(rank));
  }

  /** Returns {@code count} elements from {@code startRank} on, with rank 0 after the last. */
  public final List<HashField> readRanks(long startRank, long count) {
    List<HashField> elements = new ArrayList<>();
    for (long rank = startRank; rank < startRank + count; rank++) {
      byte[] name = getNameAt(rank % getElementCount());
      keyspace.countReadBytes(name.length);
      elements.add(new HashField(name, requireNonNull(getValue(name))));
    }
    return elements;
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
          && visitor.test(new HashField(keys.getName(rows.getKey()), rows.getValue()))) {}
    }
  }

  /**
   * Returns the elements from {@code position} on, until about {@code maxCount} elements or {@code
   * maxBytes} bytes have been read. A packed collection is always returned whole.
   */
  final Page readPage(byte[] position, long maxCount, long maxBytes) {
    return readPage(position, maxCount, maxBytes, true);
  }

  /** Like {@link #readPage}, but values in rows are not loaded, and are empty. */
  final List<HashField> readNames(byte[] position, long maxCount) {
    return readPage(position, maxCount, Long.MAX_VALUE, false).elements();
  }

  /** Returns the size of the element rows as a reply, or some size from {@code maxBytes} on. */
  final long measureReplyBytes(long maxBytes) {
    long replyBytes = 0;
    try (RowCursor rows = openCursor(START)) {
      while (replyBytes < maxBytes && rows.advance()) {
        byte[] name = requireNonNull(keys).getName(rows.getKey());
        int length = rows.getValueLength();
        replyBytes +=
            2L * ReplySizes.ELEMENT_OVERHEAD_BYTES
                + name.length
                + (length == 0 ? getValueLength(name, NO_VALUE) : length);
      }
    }
    return replyBytes;
  }

  /** The {@code row} of an element in chunks is empty, and another row holds the reference. */
  final @Nullable ChunkedValue findChunkedValue(byte[] name, byte[] row) {
    if (row.length > 0 || chunkCount == 0 || keys == null) {
      return null;
    }
    byte[] reference =
        keyspace.getRows().getValue(ElementKeys.forChunkReference(keys.forElement(name)));
    return reference == null ? null : ChunkedValue.decode(keys.slot(), ByteBuffer.wrap(reference));
  }

  final int findPackedElement(byte[] name) {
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
        byte[] name = keys.getName(rows.getKey());
        byte[] row = hasValues ? rows.getValue() : NO_VALUE;
        elements.add(
            new HashField(name, hasValues ? loadValue(findChunkedValue(name, row), row) : row));
        keyspace.countReadBytes(name.length);
      }
    }
    return new Page(elements, null);
  }

  private RowCursor openCursor(byte[] position) {
    return keyspace
        .getRows()
        .openCursor(requireNonNull(keys).getElementsFrom(position), ScanOrder.ASCENDING);
  }

  private int getValueLength(byte[] name, byte[] row) {
    ChunkedValue chunked = findChunkedValue(name, row);
    return chunked == null ? row.length : chunked.length();
  }

  private byte[] loadValue(@Nullable ChunkedValue chunked, byte[] row) {
    keyspace.countReadBytes(chunked == null ? row.length : chunked.length());
    return chunked == null ? row : chunked.readRange(keyspace.getRows(), 0, chunked.length());
  }
}
