package io.rejoindb.records.index;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.IndexField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of each of a record's rows in one index: all that a query needs to count, filter and
 * sort without reading the record.
 *
 * @param values for each field, the result of {@link IndexField#encodeValues}
 */
record IndexedValues(int keyLength, long expiryTime, List<List<byte[]>> values) {
  private static final int MAX_TEXT_BYTES = 1024;
  static final int MAX_VALUE_COUNT = 64;

  /** Returns the values of the hash {@code record}, or null if it exceeds the limits. */
  static @Nullable IndexedValues read(
      KeyspaceReader keyspace, IndexDefinition definition, StoredRecord record) {
    CollectionReader hash = HashType.INSTANCE.createReader(keyspace, record);
    List<List<byte[]>> values = new ArrayList<>(definition.getFields().size());
    long textBytes = 0;
    int valueCount = 0;
    for (IndexField field : definition.getFields()) {
      byte[] identifier = definition.getIdentifier(values.size());
      byte[] text = hash.findRow(identifier);
      if (text != null) {
        // The row of a value in chunks is empty.
        textBytes += text.length > 0 ? text.length : hash.getValueLength(identifier);
      }
      if (textBytes > MAX_TEXT_BYTES) {
        return null;
      }
      values.add(field.encodeValues(text));
      valueCount += values.getLast().size();
    }
    int keyLength = record.rowKey().bytes().length - RowKeys.RECORD_KEY_OFFSET;
    return valueCount > MAX_VALUE_COUNT
        ? null
        : new IndexedValues(keyLength, record.getExpiryTime(), values);
  }

  /** The result is part of the disk format. */
  byte[] encode() {
    int length = Short.BYTES + Long.BYTES + values.size();
    for (List<byte[]> fieldValues : values) {
      for (byte[] value : fieldValues) {
        length += Short.BYTES + value.length;
      }
    }
    ByteBuffer row = ByteBuffer.allocate(length).putShort((short) keyLength).putLong(expiryTime);
    for (List<byte[]> fieldValues : values) {
      row.put((byte) fieldValues.size());
      fieldValues.forEach(value -> row.putShort((short) value.length).put(value));
    }
    return row.array();
  }

  static IndexedValues decode(byte[] row) {
    ByteBuffer source = ByteBuffer.wrap(row);
    int keyLength = source.getShort();
    long expiryTime = source.getLong();
    List<List<byte[]>> values = new ArrayList<>();
    while (source.hasRemaining()) {
      byte[][] fieldValues = new byte[source.get()][];
      for (int index = 0; index < fieldValues.length; index++) {
        fieldValues[index] = new byte[source.getShort()];
        source.get(fieldValues[index]);
      }
      values.add(Arrays.asList(fieldValues));
    }
    return new IndexedValues(keyLength, expiryTime, values);
  }
}
