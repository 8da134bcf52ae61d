package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.entry.EntryAnnotation;

/** Gives the value of a record to another key. */
public final class RecordCopies {
  private RecordCopies() {}

  /** Moves {@code source} to {@code key}, which is in the same slot and has no record. */
  public static void moveRecord(KeyspaceWriter keyspace, StoredRecord source, byte[] key) {
    if (source.hasValueId()) {
      keyspace.overlay.addAnnotation(
          new EntryAnnotation(EntryAnnotation.Kind.RENAMED, source.getValueId(), source.getKey()));
    }
    keyspace.deleteRecordRow(source);
    copyRecordRow(keyspace, source, key);
  }

  /** Copies {@code source} to {@code key}, which has no record. */
  public static void copyRecord(KeyspaceWriter keyspace, StoredRecord source, byte[] key) {
    if (source.isChunked()) {
      StringWrites.putString(
          keyspace,
          key,
          null,
          keyspace.readRange(source, 0, source.getLength()),
          source.getExpiryTime());
      return;
    }
    if (source.getEncoding() != StoredRecord.LARGE_HASH) {
      copyRecordRow(keyspace, source, key);
      return;
    }
    HashEditor copy = keyspace.editHash(key);
    HashReader original = keyspace.openHash(source);
    long cursor = 0;
    do {
      HashReader.Page page = original.readPage(cursor, Long.MAX_VALUE, ChunkedValue.CHUNK_BYTES);
      page.fields().forEach(field -> copy.putField(field.name(), field.value()));
      cursor = page.nextCursor();
    } while (cursor != 0);
    copy.save();
    keyspace.setExpiryTime(requireNonNull(keyspace.peekRecord(key)), source.getExpiryTime());
  }

  private static void copyRecordRow(KeyspaceWriter keyspace, StoredRecord source, byte[] key) {
    keyspace.putRecordRow(
        RowKeys.forRecord(key),
        null,
        source.getEncoding(),
        source.getExpiryTime(),
        source.copyBody());
  }
}
