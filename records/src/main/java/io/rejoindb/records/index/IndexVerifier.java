package io.rejoindb.records.index;

import static java.util.Objects.requireNonNullElseGet;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares the index rows of one state of a group with its records, in constant memory. */
public final class IndexVerifier {
  private IndexVerifier() {}

  /** Returns a description of the first difference, or null if there is none. */
  public static @Nullable String findDifference(RowReader rows) {
    KeyspaceReader keyspace = new KeyspaceReader(rows, new ReadTime(() -> null));
    List<IndexDefinition> definitions = keyspace.getIndexCatalog().definitions();
    long uncheckedCount = countRows(rows, RowFamily.INDEX.getRange());
    for (IndexDefinition definition : definitions) {
      long storedCount = countRows(rows, new IndexKeys(definition.getId()).getRange());
      String difference = compareIndex(keyspace, definition, storedCount);
      if (difference != null) {
        return "index '%s' %s; drop it and create it again"
            .formatted(definition.getName(), difference);
      }
      uncheckedCount -= storedCount;
    }
    return uncheckedCount == 0 ? null : uncheckedCount + " index rows belong to no index";
  }

  private static @Nullable String compareIndex(
      KeyspaceReader keyspace, IndexDefinition definition, long storedCount) {
    RowReader rows = keyspace.getRows();
    RowKey buildPosition = IndexCommands.findBuildPosition(rows, definition);
    long foundCount = 0;
    try (RowCursor records = rows.openCursor(RowFamily.RECORD.getRange(), ScanOrder.ASCENDING)) {
      while (records.advance()) {
        RowKey recordKey = records.getKey();
        if (!RecordIndexRows.isIndexed(
            definition, new StoredRecord(recordKey, records.getValuePrefix(1)))) {
          continue;
        }
        StoredRecord record = new StoredRecord(recordKey, records.getValue());
        RecordIndexRows expected =
            requireNonNullElseGet(
                RecordIndexRows.findDeferred(keyspace, definition, record),
                () -> RecordIndexRows.derive(keyspace, definition, record));
        long matchingCount =
            expected.keys().stream()
                .filter(key -> Arrays.equals(rows.getValue(key), expected.value()))
                .count();
        boolean isBuilt = buildPosition == null || recordKey.compareTo(buildPosition) < 0;
        if (matchingCount < expected.keys().size() && (isBuilt || matchingCount > 0)) {
          return "lacks a row of a record in slot " + RowKeys.getSlot(recordKey);
        }
        foundCount += matchingCount;
      }
    }
    return storedCount == foundCount
        ? null
        : "has %d rows that match no record".formatted(storedCount - foundCount);
  }

  private static long countRows(RowReader rows, RowRange range) {
    long rowCount = 0;
    try (RowCursor cursor = rows.openCursor(range, ScanOrder.ASCENDING)) {
      while (cursor.advance()) {
        rowCount++;
      }
    }
    return rowCount;
  }
}
