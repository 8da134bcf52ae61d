package io.rejoindb.records.index.build;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The next records whose rows an index needs, as a worker finds them in a snapshot.
 *
 * @param isInitial whether it belongs to the scan of all records, which completes the index
 * @param nextKey the row at which the scan continues, or null at its end
 */
record BuildStep(boolean isInitial, List<RowKey> recordKeys, @Nullable RowKey nextKey) {
  /** Bounds the time for which a step occupies the write executor. */
  private static final int MAX_RECORD_COUNT = 128;

  private static final int MAX_SCANNED_COUNT = 4096;

  /** Continues the scan of all records, those of slots in a move too, at {@code position}. */
  static BuildStep scanRecords(RowReader snapshot, IndexDefinition definition, RowKey position) {
    return scanRows(
        snapshot,
        RowFamily.RECORD.getRange().startAt(position),
        key -> definition.matchesKey(key.bytes(), RowKeys.RECORD_KEY_OFFSET) ? key : null);
  }

  /** Continues the scan of the deferred records. Those of slots that the group lacks must wait. */
  static BuildStep scanDeferredRecords(
      RowReader snapshot, IndexDefinition definition, RowKey position, SlotOwnership ownership) {
    return scanRows(
        snapshot,
        new IndexKeys(definition.getId())
            .getUnindexedRange(IndexKeys.UnindexedReason.DEFERRED)
            .startAt(position),
        key -> {
          RowKey recordKey = RowKeys.forRecord(IndexKeys.getUnindexedKey(key));
          return ownership.ownsSlot(RowKeys.getSlot(recordKey)) ? recordKey : null;
        });
  }

  private static BuildStep scanRows(
      RowReader snapshot, RowRange range, Function<RowKey, @Nullable RowKey> recordSelector) {
    boolean isInitial = SlotRows.isRecord(range.start());
    List<RowKey> recordKeys = new ArrayList<>();
    try (RowCursor rows = snapshot.openCursor(range, ScanOrder.ASCENDING)) {
      for (int scannedCount = 0; rows.advance(); scannedCount++) {
        if (scannedCount == MAX_SCANNED_COUNT || recordKeys.size() == MAX_RECORD_COUNT) {
          return new BuildStep(isInitial, recordKeys, rows.getKey());
        }
        RowKey recordKey = recordSelector.apply(rows.getKey());
        if (recordKey != null) {
          recordKeys.add(recordKey);
        }
      }
    }
    return new BuildStep(isInitial, recordKeys, null);
  }
}
