package io.rejoindb.records.lookup;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.BigEndian;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.LookupTerms;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the partitioned fields: {@code 'p' slot(2) term(8) indexId(8) key}, in the slot of
 * the {@link LookupTerms term}. A record needs its rows until it is deleted, even if it has
 * expired.
 */
public final class LookupRows {
  private static final int TERM_OFFSET = 1 + Short.BYTES;
  private static final int INDEX_ID_OFFSET = TERM_OFFSET + Long.BYTES;
  private static final int KEY_OFFSET = INDEX_ID_OFFSET + Long.BYTES;

  private LookupRows() {}

  public static RowKey createRow(long indexId, long term, byte[] recordKey) {
    return RowKey.of(
        RowFamily.LOOKUP
            .allocateKey(KEY_OFFSET - 1 + recordKey.length)
            .putShort((short) LookupTerms.getSlot(term))
            .putLong(term)
            .putLong(indexId)
            .put(recordKey));
  }

  public static byte[] getRecordKey(RowKey row) {
    return row.getSuffix(KEY_OFFSET);
  }

  public static int getRecordSlot(RowKey row) {
    return HashSlots.computeSlot(getRecordKey(row));
  }

  /** Returns the keys in the first {@code maxCount} rows of {@code term}. */
  public static List<byte[]> listRecordKeys(
      KeyspaceReader keyspace, long indexId, long term, int maxCount) {
    RowRange range = RowRange.ofPrefix(createRow(indexId, term, new byte[0]).bytes());
    List<byte[]> keys = new ArrayList<>();
    try (RowCursor rows = keyspace.getRows().openCursor(range, ScanOrder.ASCENDING)) {
      while (keys.size() < maxCount && rows.advance()) {
        keys.add(getRecordKey(rows.getKey()));
        keyspace.countReadBytes(keys.getLast().length);
      }
    }
    return keys;
  }

  /** Returns the indexes that have a partitioned field, those that are being dropped too. */
  public static List<IndexDefinition> listIndexes(KeyspaceReader keyspace) {
    return keyspace.getIndexCatalog().definitions().stream()
        .filter(IndexDefinition::isPartitioned)
        .toList();
  }

  public static @Nullable IndexDefinition findIndex(KeyspaceReader keyspace, long indexId) {
    for (IndexDefinition index : keyspace.getIndexCatalog().definitions()) {
      if (index.getId() == indexId) {
        return index;
      }
    }
    return null;
  }

  /** Returns whether the record of {@code row}, whose slot the group must own, needs that row. */
  public static boolean isRowNeeded(KeyspaceReader keyspace, RowKey row) {
    IndexDefinition index = findIndex(keyspace, BigEndian.getLong(row.bytes(), INDEX_ID_OFFSET));
    RowKey recordKey = RowKeys.forRecord(getRecordKey(row));
    byte[] value = index == null ? null : keyspace.getRows().getValue(recordKey);
    long term = BigEndian.getLong(row.bytes(), TERM_OFFSET);
    return index != null
        && value != null
        && Arrays.stream(listTerms(keyspace, index, new StoredRecord(recordKey, value)))
            .anyMatch(each -> each == term);
  }

  /** Returns the terms of all partitioned fields of {@code record}. */
  public static long[] listTerms(
      KeyspaceReader keyspace, IndexDefinition index, StoredRecord record) {
    return IntStream.range(0, index.getFields().size())
        .mapToObj(
            field -> LookupTerms.listTerms(index, field, readField(keyspace, index, field, record)))
        .flatMapToLong(Arrays::stream)
        .toArray();
  }

  /**
   * Returns null unless the field is partitioned, and {@code record} is in the index and has it.
   */
  static byte @Nullable [] readField(
      KeyspaceReader keyspace,
      IndexDefinition index,
      int fieldIndex,
      @Nullable StoredRecord record) {
    return record != null
            && index.getFields().get(fieldIndex).isPartitioned()
            && HashType.INSTANCE.isTypeOf(record)
            && index.matchesKey(record.rowKey().bytes(), RowKeys.RECORD_KEY_OFFSET)
        ? HashType.INSTANCE
            .createReader(keyspace, record)
            .readTemporaryValue(index.getIdentifier(fieldIndex))
        : null;
  }
}
