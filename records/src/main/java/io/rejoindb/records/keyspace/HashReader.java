package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.SmallHashCodec;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a hash, whether its fields are in its record (small) or in rows of their own (large). */
public class HashReader {
  private static final long MAX_CURSOR = 0xffff_ffffL;
  private static final byte[] NO_VALUE = {};

  private final KeyspaceReader keyspace;

  /** The fields of a small hash. Empty for a large one. */
  final List<HashField> smallFields;

  /** The prefix of the field rows of a large hash. Null for a small one. */
  byte @Nullable [] fieldPrefix;

  long largeFieldCount;

  /** The number of chunks of all fields. */
  int chunkCount;

  /** Some fields of a hash, and the cursor that follows them, which is 0 at the end. */
  public record Page(List<HashField> fields, long nextCursor) {}

  HashReader(KeyspaceReader keyspace, @Nullable StoredRecord record) {
    this.keyspace = keyspace;
    if (record != null && record.isSmallHash()) {
      smallFields = SmallHashCodec.decodeFields(record.wrapBody());
    } else {
      smallFields = new ArrayList<>();
      if (record != null) {
        fieldPrefix = record.getFieldPrefix();
        largeFieldCount = record.getLargeHashFieldCount();
        chunkCount = record.getLargeHashChunkCount();
      }
    }
  }

  public final long getFieldCount() {
    return fieldPrefix == null ? smallFields.size() : largeFieldCount;
  }

  /** Returns the value of the field {@code name}, or null if there is none. */
  public final byte @Nullable [] getValue(byte[] name) {
    if (fieldPrefix == null) {
      int index = findSmallField(name);
      return index < 0 ? null : smallFields.get(index).value();
    }
    RowKey fieldKey = RowKeys.forField(fieldPrefix, name);
    byte[] row = keyspace.getRows().getValue(fieldKey);
    return row == null ? null : loadValue(fieldKey, row);
  }

  /** Returns the length of the value of the field {@code name}, or -1 if there is none. */
  public final int getValueLength(byte[] name) {
    RowKey fieldKey = fieldPrefix == null ? null : RowKeys.forField(fieldPrefix, name);
    byte[] row = fieldKey == null ? getValue(name) : keyspace.getRows().getValue(fieldKey);
    if (row == null) {
      return -1;
    }
    ChunkedValue chunked = fieldKey == null ? null : findChunkedValue(fieldKey, row);
    return chunked == null ? row.length : chunked.length();
  }

  public final List<HashField> readAllFields() {
    return readPage(0, Long.MAX_VALUE, Long.MAX_VALUE).fields();
  }

  /**
   * Returns the fields from {@code cursor} on, until about {@code maxCount} fields or {@code
   * maxBytes} bytes have been read. A small hash is always returned whole.
   */
  public final Page readPage(long cursor, long maxCount, long maxBytes) {
    return readPage(cursor, maxCount, maxBytes, true);
  }

  /** Like {@link #readPage}, but the values of a large hash are not loaded, and are empty. */
  public final Page readNames(long cursor, long maxCount) {
    return readPage(cursor, maxCount, Long.MAX_VALUE, false);
  }

  /** Returns the size of a large hash as a reply, or some size from {@code maxBytes} on. */
  public final long measureReplyBytes(long maxBytes) {
    long replyBytes = 0;
    RowRange range = RowRange.ofPrefix(requireNonNull(fieldPrefix));
    try (RowCursor rows = keyspace.getRows().openCursor(range, ScanOrder.ASCENDING)) {
      while (replyBytes < maxBytes && rows.advance()) {
        RowKey key = rows.getKey();
        int length = rows.getValueLength();
        ChunkedValue chunked = length == 0 ? findChunkedValue(key, NO_VALUE) : null;
        replyBytes +=
            2L * ReplySizes.ELEMENT_OVERHEAD_BYTES
                + (key.bytes().length - RowKeys.FIELD_NAME_OFFSET)
                + (chunked == null ? length : chunked.length());
      }
    }
    return replyBytes;
  }

  private Page readPage(long cursor, long maxCount, long maxBytes, boolean hasValues) {
    if (fieldPrefix == null || Long.compareUnsigned(cursor, MAX_CURSOR) > 0) {
      keyspace.countReadBytes(2L * smallFields.size() * ReplySizes.ELEMENT_OVERHEAD_BYTES);
      return new Page(smallFields, 0);
    }
    RowRange range =
        RowRange.ofPrefix(fieldPrefix)
            .startAt(RowKeys.forField(fieldPrefix, (int) cursor, new byte[0]));
    List<HashField> fields = new ArrayList<>();
    long startBytes = keyspace.getReadBytes();
    long lastPosition = -1;
    try (RowCursor rows = keyspace.getRows().openCursor(range, ScanOrder.ASCENDING)) {
      while (rows.advance()) {
        RowKey key = rows.getKey();
        long position =
            Integer.toUnsignedLong(ByteBuffer.wrap(key.bytes()).getInt(RowKeys.FIELD_HASH_OFFSET));
        boolean isFull =
            fields.size() >= maxCount || keyspace.getReadBytes() - startBytes >= maxBytes;
        // A cursor cannot point between two fields with the same CRC.
        if (isFull && position != lastPosition) {
          return new Page(fields, position);
        }
        lastPosition = position;
        HashField field =
            new HashField(
                key.getSuffix(RowKeys.FIELD_NAME_OFFSET),
                hasValues ? loadValue(key, rows.getValue()) : NO_VALUE);
        keyspace.countReadBytes(field.name().length);

        fields.add(field);
      }
    }
    return new Page(fields, 0);
  }

  /** The {@code row} of a field in chunks is empty, and another row holds the reference. */
  final @Nullable ChunkedValue findChunkedValue(RowKey fieldKey, byte[] row) {
    byte[] reference =
        row.length > 0 || chunkCount == 0
            ? null
            : keyspace.getRows().getValue(RowKeys.forChunkedField(fieldKey.bytes()));
    return reference == null
        ? null
        : ChunkedValue.decode(RowKeys.getSlot(fieldKey), ByteBuffer.wrap(reference));
  }

  private byte[] loadValue(RowKey fieldKey, byte[] row) {
    ChunkedValue value = findChunkedValue(fieldKey, row);
    keyspace.countReadBytes(value == null ? row.length : value.length());
    return value == null ? row : value.readRange(keyspace.getRows(), 0, value.length());
  }

  final int findSmallField(byte[] name) {
    for (int index = 0; index < smallFields.size(); index++) {
      if (Arrays.equals(smallFields.get(index).name(), name)) {
        return index;
      }
    }
    return -1;
  }
}
