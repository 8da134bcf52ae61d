package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.RowCursor;
import org.jspecify.annotations.Nullable;

/** A scan of records that skips expired ones, and copies a value only on request. */
public final class RecordCursor implements AutoCloseable {
  private final KeyspaceReader keyspace;
  private final RowCursor rows;

  RecordCursor(KeyspaceReader keyspace, RowCursor rows) {
    this.keyspace = keyspace;
    this.rows = rows;
  }

  /** Returns the next record, whose body may be missing, or null at the end. */
  public @Nullable StoredRecord readNextHeader() {
    for (StoredRecord header; (header = readNextStoredHeader()) != null; ) {
      if (!isExpired(header)) {
        return header;
      }
    }
    return null;
  }

  /** Like {@link #readNextHeader}, but also returns expired records, and so reads only one row. */
  public @Nullable StoredRecord readNextStoredHeader() {
    return rows.advance()
        ? new StoredRecord(rows.getKey(), rows.getValuePrefix(StoredRecord.HEADER_SIZE))
        : null;
  }

  public boolean isExpired(StoredRecord header) {
    return keyspace.isExpired(header);
  }

  /** Returns the record of the last {@code header}, like {@link KeyspaceReader#findRecord}. */
  public StoredRecord readBody(StoredRecord header) {
    return new StoredRecord(header.rowKey(), rows.getValue());
  }

  @Override
  public void close() {
    rows.close();
  }
}
