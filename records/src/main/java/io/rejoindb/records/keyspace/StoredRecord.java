package io.rejoindb.records.keyspace;

import io.rejoindb.records.store.RowKey;
import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The row of one key: an encoding (1 byte), a version (8), an expiry time (8) and a body. The body
 * is a string, the fields of a small hash, or the id and field count of a large hash.
 */
public record StoredRecord(RowKey rowKey, byte[] row) {
  /** The expiry time of a record that does not expire. */
  public static final long NO_EXPIRY = 0;

  static final byte STRING = 1;
  static final byte SMALL_HASH = 2;
  static final byte LARGE_HASH = 3;
  static final int HEADER_SIZE = 1 + 2 * Long.BYTES;

  public byte[] getKey() {
    return rowKey.getSuffix(RowKeys.RECORD_KEY_OFFSET);
  }

  public int getSlot() {
    return RowKeys.getSlot(rowKey);
  }

  public boolean isString() {
    return getEncoding() == STRING;
  }

  /** Returns the name that {@code TYPE} replies. */
  public String getTypeName() {
    return isString() ? "string" : "hash";
  }

  public long getVersion() {
    return ByteBuffer.wrap(row).getLong(1);
  }

  /** Returns the time at which the record expires, in Unix milliseconds, or {@link #NO_EXPIRY}. */
  public long getExpiryTime() {
    return ByteBuffer.wrap(row).getLong(1 + Long.BYTES);
  }

  /** Returns the length of the body, which for a string is its value. */
  public int getLength() {
    return row.length - HEADER_SIZE;
  }

  public byte[] copyBody() {
    return Arrays.copyOfRange(row, HEADER_SIZE, row.length);
  }

  public boolean hasBody(byte[] expected) {
    return Arrays.equals(row, HEADER_SIZE, row.length, expected, 0, expected.length);
  }

  /** Returns a part of the body as a bulk string, without a copy. */
  public Reply sliceBody(int offset, int length) {
    return Reply.bulk(row, HEADER_SIZE + offset, length);
  }

  byte getEncoding() {
    return row[0];
  }

  ByteBuffer wrapBody() {
    return ByteBuffer.wrap(row, HEADER_SIZE, getLength());
  }

  /** Returns the prefix of the field rows of a large hash. */
  byte[] getFieldPrefix() {
    return RowKeys.forHash(getSlot(), getHashId());
  }

  long getHashId() {
    return ByteBuffer.wrap(row).getLong(HEADER_SIZE);
  }

  long getLargeHashFieldCount() {
    return ByteBuffer.wrap(row).getLong(HEADER_SIZE + Long.BYTES);
  }

  static byte[] encodeRow(byte encoding, long version, long expiryTime, byte[] body) {
    return ByteBuffer.allocate(HEADER_SIZE + body.length)
        .put(encoding)
        .putLong(version)
        .putLong(expiryTime)
        .put(body)
        .array();
  }
}
