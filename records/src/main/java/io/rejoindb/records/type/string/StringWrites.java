package io.rejoindb.records.type.string;

import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Stores and changes strings, in one row or in chunks. */
public final class StringWrites {
  /** A change of up to this size to a value in chunks is always made in place. */
  private static final int MAX_IN_PLACE_BYTES = 512 << 10;

  private StringWrites() {}

  /**
   * Stores a string.
   *
   * @param current the key's present record, of any type, or null if it has none
   */
  public static void putString(
      KeyspaceWriter keyspace,
      byte[] key,
      @Nullable StoredRecord current,
      byte[] value,
      long expiryTime) {
    RecordLimits.checkValueLength(value.length);
    if (keyspace.isInPast(expiryTime)) {
      keyspace.getRecords().deleteRecord(current);
      return;
    }
    RowKey rowKey = keyspace.getRecordKey(key);
    keyspace.getRecords().deleteDependentRows(current);
    if (ChunkedValue.isLarge(value.length)) {
      byte[] body = keyspace.getChunks().writeValue(RowKeys.getSlot(rowKey), value).encode();
      keyspace
          .getRecords()
          .putRecordRow(rowKey, current, StringType.CHUNKED_ENCODING, expiryTime, body);
    } else {
      keyspace
          .getRecords()
          .putRecordRow(rowKey, current, StringType.INLINE_ENCODING, expiryTime, value);
    }
  }

  /** Stores a string with the expiry time of {@code current}. */
  static void updateString(
      KeyspaceWriter keyspace, byte[] key, @Nullable StoredRecord current, byte[] value) {
    putString(
        keyspace,
        key,
        current,
        value,
        current == null ? StoredRecord.NO_EXPIRY : current.getExpiryTime());
  }

  /**
   * Overwrites or extends a string, fills a gap with zeros, and returns the new length.
   *
   * @param current the key's present string, which needs no value, or null if it has none
   */
  public static int writeRange(
      KeyspaceWriter keyspace,
      byte[] key,
      @Nullable StoredRecord current,
      long offset,
      byte[] part) {
    RecordLimits.checkValueLength(offset + part.length);
    int length = Math.max(current == null ? 0 : current.getLength(), (int) offset + part.length);
    // A new value can be staged, so it is worth rewriting up to twice the bytes that change.
    long changedBytes =
        offset + part.length - Math.min(offset, current == null ? 0 : current.getLength());
    if (current != null
        && current.isChunked()
        && changedBytes <= Math.max(MAX_IN_PLACE_BYTES, length / 2)) {
      byte[] body =
          keyspace.getChunks().writeRange(current.getChunkedValue(), (int) offset, part).encode();
      keyspace
          .getRecords()
          .putRecordRow(
              current.rowKey(), current, current.getEncoding(), current.getExpiryTime(), body);
    } else {
      keyspace.countWork(length);
      byte[] value =
          current == null ? new byte[length] : Arrays.copyOf(readValue(keyspace, current), length);
      System.arraycopy(part, 0, value, (int) offset, part.length);
      updateString(keyspace, key, current, value);
    }
    return length;
  }

  private static byte[] readValue(KeyspaceWriter keyspace, StoredRecord string) {
    return string.isChunked()
        ? string.getChunkedValue().readRange(keyspace.getRows(), 0, string.getLength())
        : string.copyBody();
  }
}
