package io.rejoindb.records.index;

import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.RecordListener;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import java.util.List;

/** Writes the index rows of each change of a record, in the request that makes it. */
public final class IndexUpdater implements RecordListener {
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
    boolean hasFieldRows = change.cause() != Cause.SLOT_MOVE;
    for (IndexDefinition definition : keyspace.getIndexCatalog().definitions()) {
      RecordIndexRows oldRows =
          RecordIndexRows.findStored(change.oldState(), definition, change.oldRecord());
      RecordIndexRows newRows =
          RecordIndexRows.derive(keyspace, definition, change.newRecord(), hasFieldRows);
      // If the build has not reached the record, it will write the unchanged rows.
      if (!newRows.hasSameRows(oldRows)) {
        newRows.replaceRows(keyspace, oldRows);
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
    if (row != null) {
      StoredRecord record = new StoredRecord(recordKey, row);
      RecordIndexRows oldRows = RecordIndexRows.findStored(keyspace, definition, record);
      RecordIndexRows.derive(
              keyspace, definition, record, keyspace.getOwnership().ownsSlot(record.getSlot()))
          .replaceRows(keyspace, oldRows);
    }
  }
}
