package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.CollectionHeader;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Deletes the chunks, elements and rank nodes that a record refers to. */
final class DependentRows {
  /** Up to this many elements are deleted one by one: range tombstones slow RocksDB's reads. */
  private static final int MAX_POINT_DELETION_COUNT = 256;

  private DependentRows() {}

  static void deleteRows(KeyspaceWriter keyspace, StoredRecord record) {
    if (record.isChunked()) {
      keyspace.getChunks().deleteValue(record.getChunkedValue());
    } else if (record.getLayout().hasElementRows()) {
      deleteElements(keyspace, record.getCollectionHeader(), record.getElementKeys());
    }
  }

  static void deleteElements(KeyspaceWriter keyspace, CollectionHeader header, ElementKeys keys) {
    if (header.chunkCount() > 0) {
      RowRange references = keys.getRange(RowFamily.CHUNKED_FIELD);
      mapRows(
              keyspace,
              references,
              row -> ChunkedValue.decode(keys.slot(), ByteBuffer.wrap(row.getValue())))
          .forEach(keyspace.getChunks()::deleteValue);
      deleteRange(keyspace, header, references);
    }
    deleteRange(keyspace, header, keys.getRange(RowFamily.FIELD));
    if (header.hasRankTree()) {
      deleteRange(keyspace, header, keys.getRange(RowFamily.RANK_NODE));
    }
  }

  private static void deleteRange(
      KeyspaceWriter keyspace, CollectionHeader header, RowRange range) {
    // A scan for the remaining elements of a queue would step over its tombstones.
    if (header.elementCount() + header.removedCount() > MAX_POINT_DELETION_COUNT) {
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
