package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.clock.AgreedTime;
import io.rejoindb.records.store.RowKey;
import io.rejoindb.records.store.RowRange;
import io.rejoindb.records.store.RowReader;
import io.rejoindb.records.store.ScanOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads records from one consistent state of the rows, and hides those that have expired. */
public class KeyspaceReader {
  /** Roughly the heap that one more element of a reply takes. */
  private static final int ELEMENT_OVERHEAD_BYTES = 48;

  private final RowReader rows;
  private long readBytes;

  ReadTime time;

  public KeyspaceReader(RowReader rows, ReadTime time) {
    this.rows = rows;
    this.time = time;
  }

  /** Starts counting against the size limits of one request. */
  public void beginRequest() {
    readBytes = 0;
  }

  /** Returns the size of the data that the current request has read. */
  public final long getReadBytes() {
    return readBytes;
  }

  /** Counts data that the reply holds, and throws if the request has read too much. */
  public final void countReadBytes(long length) {
    readBytes += length + ELEMENT_OVERHEAD_BYTES;
    if (readBytes > RecordLimits.MAX_READ_BYTES) {
      throw new CommandException(
          "ERR the request reads more than "
              + RecordLimits.MAX_READ_BYTES
              + " bytes; use SCAN, HSCAN or fewer keys");
    }
  }

  public final AgreedTime getTime() {
    return time.getTime();
  }

  public final long getKeyCount() {
    return getMetadata().keyCount;
  }

  /** Returns the record of {@code key}, or null if there is none. */
  public final @Nullable StoredRecord findRecord(byte[] key) {
    StoredRecord record = findRecordToReplace(RowKeys.forRecord(key));
    if (record == null) {
      return null;
    }
    countReadBytes(record.row().length);
    return loadChunks(record);
  }

  /** Like {@link #findRecord}, for a caller that needs no value: it is not loaded or counted. */
  public final @Nullable StoredRecord peekRecord(byte[] key) {
    return findRecordToReplace(RowKeys.forRecord(key));
  }

  /** Returns the version of {@code key}, or 0 if it does not exist. */
  public final long getVersion(byte[] key) {
    StoredRecord record = peekRecord(key);
    return record == null ? 0 : record.getVersion();
  }

  /** Returns the string at {@code key} or null, and throws if the key holds a hash. */
  public final @Nullable StoredRecord findString(byte[] key) {
    return checkType(findRecord(key), true);
  }

  /** Like {@link #findString}, without the value, of which {@link #readRange} returns parts. */
  public final @Nullable StoredRecord peekString(byte[] key) {
    return checkType(peekRecord(key), true);
  }

  /** Returns a non-empty range within the value of {@code string}. */
  public final byte[] readRange(StoredRecord string, int offset, int length) {
    countReadBytes(length);
    int rowOffset = StoredRecord.HEADER_SIZE + offset;
    return string.isChunked()
        ? string.getChunkedValue().readRange(rows, offset, length)
        : Arrays.copyOfRange(string.row(), rowOffset, rowOffset + length);
  }

  /** Returns the hash at {@code key}, empty if there is none, and throws if it is a string. */
  public final HashReader openHash(byte[] key) {
    return openHash(checkType(findRecord(key), false));
  }

  /** Returns the fields of {@code record}, which is a hash or null. */
  public final HashReader openHash(@Nullable StoredRecord record) {
    return new HashReader(this, record);
  }

  /** Starts a scan of the records in {@code range}. */
  public final RecordCursor openCursor(RowRange range, ScanOrder order) {
    return new RecordCursor(this, rows.openCursor(range, order));
  }

  final RowReader getRows() {
    return rows;
  }

  /** Returns {@code record} with its value, if that is in chunks. */
  final StoredRecord loadChunks(StoredRecord record) {
    return record.isChunked()
        ? new StoredRecord(record.rowKey(), record.row(), readRange(record, 0, record.getLength()))
        : record;
  }

  KeyspaceMetadata getMetadata() {
    return KeyspaceMetadata.read(rows);
  }

  /** Called for an expired record that a lookup by key has found. */
  void discardExpired(StoredRecord record) {}

  final @Nullable StoredRecord findRecordToReplace(RowKey rowKey) {
    byte[] row = rows.getValue(rowKey);
    if (row == null) {
      return null;
    }
    StoredRecord record = new StoredRecord(rowKey, row);
    if (isExpired(record)) {
      discardExpired(record);
      return null;
    }
    return record;
  }

  final boolean isExpired(StoredRecord record) {
    long expiryTime = record.getExpiryTime();
    if (expiryTime == StoredRecord.NO_EXPIRY) {
      return false;
    }
    if (expiryTime <= getMetadata().clockMillis) {
      return true;
    }
    if (time.hasReached(expiryTime)) {
      throw new UnloggedExpiryException();
    }
    return false;
  }

  static @Nullable StoredRecord checkType(@Nullable StoredRecord record, boolean isString) {
    if (record != null && record.isString() != isString) {
      throw new CommandException(
          "WRONGTYPE Operation against a key holding the wrong kind of value");
    }
    return record;
  }
}
