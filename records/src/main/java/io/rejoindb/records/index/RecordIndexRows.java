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
import org.jspecify.annotations.Nullable;

/**
 * The rows of one record in one index, which all have the same {@code value}. There is at least one
 * for each field, or else a single one that lists the record as unindexed.
 */
@SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
record RecordIndexRows(List<RowKey> keys, byte[] value) {
  static final RecordIndexRows NONE = new RecordIndexRows(List.of(), new byte[0]);

  /** Returns whether {@code record}, whose body may be missing, belongs in the index. */
  static boolean isIndexed(IndexDefinition definition, @Nullable StoredRecord record) {
    return record != null
        && record.getTypeId() == Encoding.HASH_TYPE_ID
        && definition.matchesKey(record.rowKey().bytes(), RowKeys.RECORD_KEY_OFFSET);
  }

  /**
   * Returns the rows to write for {@code record}.
   *
   * @param hasFieldRows false while the field rows of a large hash may be incomplete
   */
  static RecordIndexRows derive(
      KeyspaceReader keyspace,
      IndexDefinition definition,
      @Nullable StoredRecord record,
      boolean hasFieldRows) {
    if (record == null || !isIndexed(definition, record)) {
      return NONE;
    }
    IndexKeys index = new IndexKeys(definition.getId());
    byte[] key = record.getKey();
    if (!hasFieldRows && !record.isPacked()) {
      return ofUnindexed(index.forUnindexed(UnindexedReason.DEFERRED, key));
    }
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
    return new RecordIndexRows(keys, indexed.encode());
  }

  /** Returns the rows that {@code record} has in {@code keyspace} if the build has reached it. */
  static RecordIndexRows findStored(
      KeyspaceReader keyspace, IndexDefinition definition, @Nullable StoredRecord record) {
    boolean isDeferred =
        record != null
            && isIndexed(definition, record)
            && !record.isPacked()
            && keyspace
                    .getRows()
                    .getValue(
                        new IndexKeys(definition.getId())
                            .forUnindexed(UnindexedReason.DEFERRED, record.getKey()))
                != null;
    return derive(keyspace, definition, record, !isDeferred);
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
