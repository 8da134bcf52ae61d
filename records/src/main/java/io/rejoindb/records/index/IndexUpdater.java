package io.rejoindb.records.index;

import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.RecordListener;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the index rows of each change of a record, in the request that makes it. */
public final class IndexUpdater implements RecordListener {
  /** A move's batch is one log entry. Once it has this size, its further records are deferred. */
  private static final long MAX_IMPORTED_BYTES = 6 << 20;

  @Override
  public boolean observesKey(KeyspaceWriter keyspace, RowKey recordKey) {
    List<IndexDefinition> definitions = keyspace.getIndexCatalog().definitions();
    for (int index = 0; index < definitions.size(); index++) {
      if (definitions.get(index).matchesKey(recordKey.bytes(), RowKeys.RECORD_KEY_OFFSET)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void onChange(KeyspaceWriter keyspace, RecordChange change) {
    StoredRecord oldRecord = change.oldRecord();
    StoredRecord newRecord = change.newRecord();
    for (IndexDefinition definition : keyspace.getIndexCatalog().definitions()) {
      // The field rows of a large hash move apart from its record.
      boolean isDeferred =
          change.cause() == Cause.SLOT_MOVE
              && newRecord != null
              && (!newRecord.isPacked() || keyspace.getWrittenBytes() > MAX_IMPORTED_BYTES);
      RecordIndexRows oldRows = RecordIndexRows.derive(change.oldState(), definition, oldRecord);
      RecordIndexRows newRows =
          isDeferred
              ? RecordIndexRows.createDeferred(definition, newRecord)
              : RecordIndexRows.derive(keyspace, definition, newRecord);
      // If the record is deferred, or the build has not reached it, that will write unchanged rows.
      if (!newRows.hasSameRows(oldRows)) {
        newRows.replaceRows(keyspace, oldRows.addDeferredRow(keyspace, definition, oldRecord));
      }
    }
  }

  @Override
  public void onFlush(KeyspaceWriter keyspace) {
    if (!keyspace.getIndexCatalog().definitions().isEmpty()) {
      keyspace.deleteFamily(RowFamily.INDEX);
    }
  }

  /** Writes the rows of the record at {@code recordKey}, whether or not it has expired. */
  public static void indexRecord(
      KeyspaceWriter keyspace, IndexDefinition definition, RowKey recordKey) {
    byte[] row = keyspace.getRows().getValue(recordKey);
    if (row == null) {
      return;
    }
    StoredRecord record = new StoredRecord(recordKey, row);
    RecordIndexRows derived = RecordIndexRows.derive(keyspace, definition, record);
    boolean hasAllFields = record.isPacked() || keyspace.getOwnership().ownsSlot(record.getSlot());
    (hasAllFields ? derived : RecordIndexRows.createDeferred(definition, record))
        .replaceRows(keyspace, derived.addDeferredRow(keyspace, definition, record));
  }

  /**
   * Replaces the rows of an imported record by the one that lists it as deferred. This must precede
   * any change of its field rows, from which its present rows are derived.
   */
  public static void deferImportedRecord(KeyspaceWriter keyspace, RowKey recordKey) {
    StoredRecord record = findUnpackedRecord(keyspace, recordKey);
    for (IndexDefinition definition : keyspace.getIndexCatalog().definitions()) {
      if (RecordIndexRows.findDeferred(keyspace, definition, record) == null) {
        RecordIndexRows.createDeferred(definition, record)
            .replaceRows(keyspace, RecordIndexRows.derive(keyspace, definition, record));
      }
    }
  }

  /** Undoes {@link #deferImportedRecord}. A leader before format 7 would never call that again. */
  public static void indexImportedRecord(KeyspaceWriter keyspace, RowKey recordKey) {
    StoredRecord record = findUnpackedRecord(keyspace, recordKey);
    for (IndexDefinition definition : keyspace.getIndexCatalog().definitions()) {
      RecordIndexRows deferred = RecordIndexRows.findDeferred(keyspace, definition, record);
      if (deferred != null) {
        RecordIndexRows.derive(keyspace, definition, record).replaceRows(keyspace, deferred);
      }
    }
  }

  private static @Nullable StoredRecord findUnpackedRecord(
      KeyspaceWriter keyspace, RowKey recordKey) {
    byte[] row =
        keyspace.getIndexCatalog().definitions().isEmpty()
            ? null
            : keyspace.getRows().getValue(recordKey);
    StoredRecord record = row == null ? null : new StoredRecord(recordKey, row);
    return record == null || record.isPacked() ? null : record;
  }
}
