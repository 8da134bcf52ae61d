package io.rejoindb.records.index;

import static java.util.Objects.requireNonNullElseGet;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.ConcatenatedCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rows of a group's complete indexes with its records, in one state. It reads each in
 * one sequential pass, and compares checksums that do not depend on the order.
 */
public final class IndexVerifier {
  private final IndexDefinition definition;
  private final RowSum stored = new RowSum();
  private final RowSum expected = new RowSum();
  private final boolean hasDeferredRecords;

  private static final class RowSum {
    long rowCount;
    long checksum;

    void addRow(RowKey key, byte[] value) {
      long hash = (long) RowKey.computeHash(key.bytes()) << Integer.SIZE;
      hash = (hash | Integer.toUnsignedLong(RowKey.computeHash(value))) * 0x9e37_79b9_7f4a_7c15L;
      rowCount++;
      // Without this step, the sum would not show which key has which value.
      checksum += hash ^ (hash >>> Integer.SIZE);
    }
  }

  private IndexVerifier(RowReader rows, IndexDefinition definition) {
    this.definition = definition;
    IndexKeys index = new IndexKeys(definition.getId());
    try (RowCursor cursor = rows.openCursor(index.getRange(), ScanOrder.ASCENDING)) {
      while (cursor.advance()) {
        stored.addRow(cursor.getKey(), cursor.getValue());
      }
    }
    hasDeferredRecords = hasRow(rows, index.getUnindexedRange(IndexKeys.UnindexedReason.DEFERRED));
  }

  /** Returns a description of the first difference, or null if there is none. */
  public static @Nullable String findDifference(RowReader rows) {
    KeyspaceReader keyspace = new KeyspaceReader(rows, new ReadTime(() -> null));
    List<IndexDefinition> definitions = keyspace.getIndexCatalog().definitions();
    if (hasRowOfNoIndex(rows, definitions)) {
      return "an index row belongs to no index";
    }
    List<IndexVerifier> verifiers =
        definitions.stream()
            .filter(definition -> IndexCommands.findBuildPosition(rows, definition) == null)
            .map(definition -> new IndexVerifier(rows, definition))
            .toList();
    try (RowCursor records = rows.openCursor(RowFamily.RECORD.getRange(), ScanOrder.ASCENDING)) {
      while (!verifiers.isEmpty() && records.advance()) {
        StoredRecord header = new StoredRecord(records.getKey(), records.getValuePrefix(1));
        for (IndexVerifier verifier : verifiers) {
          if (RecordIndexRows.isIndexed(verifier.definition, header)) {
            verifier.addRecord(keyspace, new StoredRecord(header.rowKey(), records.getValue()));
          }
        }
      }
    }
    return verifiers.stream()
        .filter(each ->
            each.stored.rowCount != each.expected.rowCount
                || each.stored.checksum != each.expected.checksum)
        .map(each ->
            "the %d rows of index '%s' differ from the %d of its records; drop it and create it again"
                .formatted(each.stored.rowCount, each.definition.getName(), each.expected.rowCount))
        .findFirst()
        .orElse(null);
  }

  private void addRecord(KeyspaceReader keyspace, StoredRecord record) {
    RecordIndexRows rows =
        requireNonNullElseGet(
            hasDeferredRecords ? RecordIndexRows.findDeferred(keyspace, definition, record) : null,
            () -> RecordIndexRows.derive(keyspace, definition, record));
    rows.keys().forEach(key -> expected.addRow(key, rows.value()));
  }

  private static boolean hasRowOfNoIndex(RowReader rows, List<IndexDefinition> definitions) {
    RowRange remaining = RowFamily.INDEX.getRange();
    for (RowRange range :
        definitions.stream()
            .map(definition -> new IndexKeys(definition.getId()).getRange())
            .sorted(Comparator.comparing(RowRange::start))
            .toList()) {
      if (hasRow(rows, remaining.endBefore(range.start()))) {
        return true;
      }
      remaining = remaining.startAt(range.end());
    }
    return hasRow(rows, remaining);
  }

  private static boolean hasRow(RowReader rows, RowRange range) {
    try (RowCursor cursor = new ConcatenatedCursor(rows, List.of(range), ScanOrder.ASCENDING)) {
      return cursor.advance();
    }
  }
}
