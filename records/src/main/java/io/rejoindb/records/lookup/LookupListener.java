package io.rejoindb.records.lookup;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.RecordListener;
import io.rejoindb.records.keyspace.RemoteRowChanges;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.LookupTerms;
import io.rejoindb.store.RowKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Adds the rows that a change of a record requires or obsoletes to its {@link RemoteRowChanges}.
 */
public final class LookupListener implements RecordListener {
  /** Each tag costs a write in some group, and each check of its row reads the whole field. */
  private static final int MAX_FIELD_BYTES = 4096;

  @Override
  public boolean observesKey(KeyspaceWriter keyspace, RowKey recordKey) {
    List<IndexDefinition> indexes = keyspace.getIndexCatalog().definitions();
    for (int position = 0; position < indexes.size(); position++) {
      IndexDefinition index = indexes.get(position);
      if (index.isPartitioned() && index.matchesKey(recordKey.bytes(), RowKeys.RECORD_KEY_OFFSET)) {
        return true;
      }
    }
    return false;
  }

  /** The rows of a record that moves with its slot stay where they are. */
  @Override
  public void onChange(KeyspaceWriter keyspace, RecordChange change) {
    if (change.cause() == Cause.SLOT_MOVE) {
      return;
    }
    for (IndexDefinition index : keyspace.getIndexCatalog().definitions()) {
      for (int fieldIndex = 0; fieldIndex < index.getFields().size(); fieldIndex++) {
        compareField(keyspace, change, index, fieldIndex);
      }
    }
  }

  private static void compareField(
      KeyspaceWriter keyspace, RecordChange change, IndexDefinition index, int fieldIndex) {
    byte[] oldText = LookupRows.readField(change.oldState(), index, fieldIndex, change.oldRecord());
    byte[] newText = LookupRows.readField(keyspace, index, fieldIndex, change.newRecord());
    if (Arrays.equals(oldText, newText)) {
      return;
    }
    if (newText != null
        && newText.length > MAX_FIELD_BYTES
        && !keyspace.getRemoteRows().isLoading()) {
      throw CommandException.ofRequestLimit(
          "ERR the partitioned field '%s' has %d bytes; expected at most %d"
              .formatted(
                  index.getFields().get(fieldIndex).identifier(), newText.length, MAX_FIELD_BYTES));
    }

    byte[] key =
        requireNonNull(change.newRecord() != null ? change.newRecord() : change.oldRecord())
            .getKey();
    long[] oldTerms = LookupTerms.listTerms(index, fieldIndex, oldText);
    long[] newTerms = LookupTerms.listTerms(index, fieldIndex, newText);
    RemoteRowChanges rows = keyspace.getRemoteRows();
    visitDifference(
        newTerms,
        oldTerms,
        term -> rows.addRequiredRow(LookupRows.createRow(index.getId(), term, key)));
    visitDifference(
        oldTerms,
        newTerms,
        term -> rows.addObsoleteRow(LookupRows.createRow(index.getId(), term, key)));
  }

  private static void visitDifference(long[] terms, long[] excludedTerms, LongConsumer visitor) {
    for (long term : terms) {
      if (Arrays.binarySearch(excludedTerms, term) < 0) {
        visitor.accept(term);
      }
    }
  }

  /** The group's rows belong to the records of all groups, so they stay until they are swept. */
  @Override
  public void onFlush(KeyspaceWriter keyspace) {}
}
