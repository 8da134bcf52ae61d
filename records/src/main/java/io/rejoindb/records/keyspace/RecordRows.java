package io.rejoindb.records.keyspace;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.row.CollectionHeader;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.overlay.RowOverlay;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes every change of a record's row, whether by a command, an expiry or a slot move. It keeps
 * what depends on those rows up to date, and calls the {@link RecordListener}s.
 */
public final class RecordRows {
  private final KeyspaceWriter keyspace;
  private final RowOverlay overlay;
  private final KeyspaceMetadata metadata;

  /** Immutable, since forks share it. */
  List<RecordListener> listeners = List.of();

  /** In a fork, whether its request has deleted all records. */
  boolean hasFlushed;

  /** Follows the last change that the listeners have seen. */
  private long reportedSavepoint;

  RecordRows(KeyspaceWriter keyspace) {
    this.keyspace = keyspace;
    overlay = keyspace.overlay;
    metadata = keyspace.getMetadata();
  }

  /** Adds a listener for the rest of the session. Open forks, which lack it, are repeated. */
  public void addListener(RecordListener listener) {
    listeners = Stream.concat(listeners.stream(), Stream.of(listener)).toList();
    keyspace.getForks().recordChangeOfAllSlots();
  }

  /** Moves {@code source} to {@code key}, which is in the same slot and has no record. */
  public void renameRecord(StoredRecord source, byte[] key) {
    if (source.hasValueId()) {
      overlay.addAnnotation(
          new EntryAnnotation(EntryAnnotation.Kind.RENAMED, source.getValueId(), source.getKey()));
    }
    deleteRecordRow(source);
    putRecordRow(
        RowKeys.forRecord(key),
        null,
        source.getEncoding(),
        source.getExpiryTime(),
        source.copyBody());
  }

  /** Deletes the rows of a collection whose record is about to be replaced. */
  public void deleteElementRows(CollectionHeader header, ElementKeys keys) {
    DependentRows.deleteElements(keyspace, header, keys);
  }

  /** Deletes the rows of the value of {@code record}, if any, which is about to be replaced. */
  public void deleteDependentRows(@Nullable StoredRecord record) {
    if (record != null) {
      DependentRows.deleteRows(keyspace, record);
    }
  }

  /** Sets or removes the expiry time. A time in the past deletes the record. */
  public void setExpiryTime(StoredRecord record, long expiryTime) {
    if (keyspace.isInPast(expiryTime)) {
      deleteRecord(record);
    } else {
      putRecordRow(record.rowKey(), record, record.getEncoding(), expiryTime, record.copyBody());
    }
  }

  /** Deletes {@code record} unless it is null, and returns whether it did. */
  public boolean deleteRecord(@Nullable StoredRecord record) {
    if (record == null) {
      return false;
    }
    DependentRows.deleteRows(keyspace, record);
    deleteRecordRow(record);
    return true;
  }

  /** Is refused during a move, because the moving keys could escape a flush of both groups. */
  public void deleteAllRecords() {
    if (!keyspace.getOwnership().moves().isEmpty()) {
      throw CommandException.ofRefusal(
          "this group is moving slots; flush it once the moves have finished");
    }
    if (keyspace.needsFlush()) {
      overlay.deleteFamily(RowFamily.RECORD);
      overlay.deleteFamily(RowFamily.FIELD);
      overlay.deleteFamily(RowFamily.CHUNKED_FIELD);
      overlay.deleteFamily(RowFamily.RANK_NODE);
      overlay.deleteFamily(RowFamily.EXPIRY);
      keyspace.getChunks().deleteAllValues();
      WatchStamps.recordFlush(overlay, metadata.allocateVersion());
      metadata.keyCount = 0;
      hasFlushed = true;
      keyspace.addUndoAction(() -> hasFlushed = false);
      keyspace.getForks().recordChangeOfAllSlots();
      listeners.forEach(listener -> listener.onFlush(keyspace));
      reportedSavepoint = overlay.createSavepoint();
    }
  }

  /** Returns the id of a collection that the current request creates. */
  public long allocateValueId() {
    long id = metadata.allocateVersion();
    overlay.addAnnotation(new EntryAnnotation(EntryAnnotation.Kind.CREATED, id));
    return id;
  }

  public void putRecordRow(
      RowKey rowKey, @Nullable StoredRecord current, byte encoding, long expiryTime, byte[] body) {
    putAllocatedRow(rowKey, current, encoding, expiryTime, StoredRecord.allocateRow(body));
  }

  /** Like {@link #putRecordRow}, for a {@code row} that has its body and room for its header. */
  public void putAllocatedRow(
      RowKey rowKey, @Nullable StoredRecord current, byte encoding, long expiryTime, byte[] row) {
    keyspace
        .getForks()
        .recordChange(
            rowKey,
            current == null
                || current.getExpiryTime() != expiryTime
                || current.getTypeId() != Encoding.decode(encoding).typeId());
    long version = metadata.allocateVersion();
    if (current == null) {
      metadata.keyCount++;
      keyspace.getCreationLog().recordCreation(rowKey);
    }
    keyspace.expiryIndex.updateRow(
        rowKey, current == null ? StoredRecord.NO_EXPIRY : current.getExpiryTime(), expiryTime);
    checkInvariant(
        current == null || current.rowKey().equals(rowKey),
        "a record replaces that of its own key",
        rowKey);
    StoredRecord.writeHeader(row, encoding, version, expiryTime);
    keyspace.putRow(rowKey, row);
    reportChange(RecordListener.Cause.COMMAND, rowKey, current, row);
  }

  public void deleteRecordRow(StoredRecord record) {
    keyspace.getForks().recordChange(record.rowKey(), true);
    metadata.keyCount--;
    keyspace.expiryIndex.updateRow(record.rowKey(), record.getExpiryTime(), StoredRecord.NO_EXPIRY);
    EntryAnnotation.Kind cause =
        keyspace.isInPast(record.getExpiryTime())
            ? EntryAnnotation.Kind.EXPIRED
            : EntryAnnotation.Kind.DELETED;
    long startBytes = overlay.getOpenBytes();
    WatchStamps.recordDeletion(overlay, record);
    keyspace.exemptFromWriteLimit(record, overlay.getOpenBytes() - startBytes);
    overlay.addAnnotation(new EntryAnnotation(cause, record.getVersion()));
    keyspace.deleteRow(record.rowKey());
    reportChange(
        cause == EntryAnnotation.Kind.EXPIRED
            ? RecordListener.Cause.EXPIRY
            : RecordListener.Cause.COMMAND,
        record.rowKey(),
        record,
        null);
  }

  /** Imports or drops the record at {@code key} with its slot. Either row may be null. */
  void transferRecord(RowKey key, byte @Nullable [] oldRow, byte @Nullable [] row) {
    keyspace.disableWriteLimit();
    StoredRecord current = oldRow == null ? null : new StoredRecord(key, oldRow);
    long expiryTime =
        row == null ? StoredRecord.NO_EXPIRY : new StoredRecord(key, row).getExpiryTime();
    keyspace.expiryIndex.updateRow(
        key, current == null ? StoredRecord.NO_EXPIRY : current.getExpiryTime(), expiryTime);
    overlay.addAnnotation(new EntryAnnotation(EntryAnnotation.Kind.TRANSFERRED, 0));
    if (row == null) {
      overlay.deleteRow(key);
    } else {
      overlay.putRow(key, row);
    }
    reportChange(RecordListener.Cause.SLOT_MOVE, key, current, row);
  }

  private void reportChange(
      RecordListener.Cause cause,
      RowKey key,
      @Nullable StoredRecord oldRecord,
      byte @Nullable [] newRow) {
    if (!isObserved(key) || (oldRecord == null && newRow == null)) {
      reportedSavepoint = overlay.createSavepoint();
      return;
    }
    // The rows of a value are written just before its record, and within the same command.
    RowReader oldRows =
        overlay.openEarlierState(Math.max(reportedSavepoint, keyspace.getInnermostSavepoint()));
    RecordListener.RecordChange change =
        new RecordListener.RecordChange(
            cause,
            oldRecord,
            newRow == null ? null : new StoredRecord(key, newRow),
            new KeyspaceReader(oldRows, keyspace.time));
    listeners.forEach(listener -> listener.onChange(keyspace, change));
    reportedSavepoint = overlay.createSavepoint();
  }

  private boolean isObserved(RowKey key) {
    for (int index = 0; index < listeners.size(); index++) {
      if (listeners.get(index).observesKey(keyspace, key)) {
        return true;
      }
    }
    return false;
  }
}
