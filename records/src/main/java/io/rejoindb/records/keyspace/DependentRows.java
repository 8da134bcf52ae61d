package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The chunks and fields that a record refers to. */
final class DependentRows {
  /** Up to this many field rows are deleted one by one: range tombstones slow RocksDB's reads. */
  private static final int MAX_POINT_DELETION_COUNT = 256;

  private DependentRows() {}

  static void deleteRows(KeyspaceWriter keyspace, @Nullable StoredRecord record) {
    if (record != null && record.isChunked()) {
      keyspace.getChunks().deleteValue(record.getChunkedValue());
    } else if (record != null && record.getEncoding() == StoredRecord.LARGE_HASH) {
      if (record.getLargeHashChunkCount() > 0) {
        RowRange references =
            RowRange.ofPrefix(RowKeys.forChunkedField(record.getFieldPrefix()).bytes());
        mapRows(
                keyspace,
                references,
                row -> ChunkedValue.decode(record.getSlot(), ByteBuffer.wrap(row.getValue())))
            .forEach(keyspace.getChunks()::deleteValue);
        deleteFieldRows(keyspace, record, references);
      }
      deleteFieldRows(keyspace, record, RowRange.ofPrefix(record.getFieldPrefix()));
    }
  }

  private static void deleteFieldRows(KeyspaceWriter keyspace, StoredRecord hash, RowRange range) {
    if (hash.getLargeHashFieldCount() > MAX_POINT_DELETION_COUNT) {
      keyspace.overlay.deleteUnreachableRows(range);
    } else {
      mapRows(keyspace, range, RowCursor::getKey).forEach(keyspace::deleteRow);
    }
  }

  private static <T> List<T> mapRows(
      KeyspaceWriter keyspace, RowRange range, Function<RowCursor, T> mapper) {
    List<T> results = new ArrayList<>();
    try (RowCursor rows = keyspace.overlay.openCursor(range, ScanOrder.ASCENDING)) {
      while (rows.advance()) {
        results.add(mapper.apply(rows));
      }
    }
    return results;
  }
}
