package io.rejoindb.records.index;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.records.row.IndexKeys.UnindexedReason;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one record in one index, which all have the same {@code value}. There is at least one
 * for each field, or else a single one that lists the record as unindexed.
 */
@SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
record RecordIndexRows(List<RowKey> keys, byte[] value) {
  static final RecordIndexRows NONE = new RecordIndexRows(List.of(), new byte[0]);

  /** Bounds what one change writes to one index. */
  private static final int MAX_SIZE_BYTES = 32 << 10;

  /** Returns whether {@code record}, whose body may be missing, belongs in the index. */
  static boolean isIndexed(IndexDefinition definition, @Nullable StoredRecord record) {
    return record != null
        && record.getTypeId() == Encoding.HASH_TYPE_ID
        && definition.matchesKey(record.rowKey().bytes(), RowKeys.RECORD_KEY_OFFSET);
  }

  /** Returns the rows for the values of {@code record}, whose field rows {@code keyspace} has. */
  static RecordIndexRows derive(
      KeyspaceReader keyspace, IndexDefinition definition, @Nullable StoredRecord record) {
    if (record == null || !isIndexed(definition, record)) {
      return NONE;
    }
    IndexKeys index = new IndexKeys(definition.getId());
    byte[] key = record.getKey();
    IndexedValues indexed = IndexedValues.read(keyspace, definition, record);
    if (indexed == null) {
      return ofUnindexed(index.forUnindexed(UnindexedReason.OVERSIZED, key));
    }
    List<RowKey> keys = new ArrayList<>();
    for (int fieldIndex = 0; fieldIndex < indexed.values().size(); fieldIndex++) {
      List<byte[]> values = indexed.values().get(fieldIndex);
      if (values.isEmpty()) {
        keys.add(index.forValue(fieldIndex, null, key));
      }
      for (byte[] value : values) {
        keys.add(index.forValue(fieldIndex, value, key));
      }
    }
    byte[] value = indexed.encode();
    long sizeBytes = 0;
    for (RowKey rowKey : keys) {
      sizeBytes += rowKey.bytes().length + (long) value.length;
    }
    return sizeBytes > MAX_SIZE_BYTES
        ? ofUnindexed(index.forUnindexed(UnindexedReason.OVERSIZED, key))
        : new RecordIndexRows(keys, value);
  }

  /** Returns the row that lists {@code record} as deferred, if it belongs in the index. */
  static RecordIndexRows createDeferred(IndexDefinition definition, @Nullable StoredRecord record) {
    return record != null && isIndexed(definition, record)
        ? ofUnindexed(
            new IndexKeys(definition.getId())
                .forUnindexed(UnindexedReason.DEFERRED, record.getKey()))
        : NONE;
  }

  /** Returns the result of {@link #createDeferred} if {@code keyspace} has that row, or null. */
  static @Nullable RecordIndexRows findDeferred(
      KeyspaceReader keyspace, IndexDefinition definition, @Nullable StoredRecord record) {
    RecordIndexRows deferred = createDeferred(definition, record);
    return deferred.keys.isEmpty() || keyspace.getRows().getValue(deferred.keys.getFirst()) == null
        ? null
        : deferred;
  }

  /**
   * Returns these rows of {@code record}, with the one that lists it as deferred if that exists. A
   * change deletes both, because the builder may replace one by the other while a fork runs.
   */
  RecordIndexRows addDeferredRow(
      KeyspaceReader keyspace, IndexDefinition definition, @Nullable StoredRecord record) {
    RecordIndexRows deferred = findDeferred(keyspace, definition, record);
    return deferred == null
        ? this
        : new RecordIndexRows(Stream.concat(keys.stream(), deferred.keys.stream()).toList(), value);
  }

  private static RecordIndexRows ofUnindexed(RowKey key) {
    return new RecordIndexRows(List.of(key), NONE.value);
  }

  boolean hasSameRows(RecordIndexRows other) {
    return Arrays.equals(value, other.value) && keys.equals(other.keys);
  }

  /** Writes these rows, and deletes the other ones of {@code previous}. */
  void replaceRows(KeyspaceWriter keyspace, RecordIndexRows previous) {
    for (RowKey key : previous.keys) {
      if (!keys.contains(key)) {
        keyspace.deleteRow(key);
      }
    }
    keys.forEach(key -> keyspace.putRow(key, value));
  }
}
