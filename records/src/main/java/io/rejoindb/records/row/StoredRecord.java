package io.rejoindb.records.row;

import static java.util.Objects.requireNonNull;

import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The row of one key: an encoding (1 byte), a version (8), an expiry time (8) and a body. The body
 * is a string, a {@link ChunkedValue}, the fields of a small hash, or the id, the field count and,
 * unless it is 0, the chunk count of a large hash.
 *
 * @param chunkedString the value of a string in chunks, if that has been loaded
 */
public record StoredRecord(RowKey rowKey, byte[] row, byte @Nullable [] chunkedString) {
  /** The expiry time of a record that does not expire. */
  public static final long NO_EXPIRY = 0;

  public static final byte STRING = 1;
  public static final byte SMALL_HASH = 2;
  public static final byte LARGE_HASH = 3;
  public static final byte CHUNKED_STRING = 4;
  public static final int HEADER_SIZE = 1 + 2 * Long.BYTES;

  private static final int VERSION_OFFSET = 1;
  private static final int EXPIRY_TIME_OFFSET = VERSION_OFFSET + Long.BYTES;

  public StoredRecord(RowKey rowKey, byte[] row) {
    this(rowKey, row, null);
  }

  public byte[] getKey() {
    return rowKey.getSuffix(RowKeys.RECORD_KEY_OFFSET);
  }

  public int getSlot() {
    return RowKeys.getSlot(rowKey);
  }

  public boolean isString() {
    return isStringEncoding(getEncoding());
  }

  public static boolean isStringEncoding(byte encoding) {
    return encoding == STRING || encoding == CHUNKED_STRING;
  }

  /** Returns the name that {@code TYPE} replies. */
  public String getTypeName() {
    return isString() ? "string" : "hash";
  }

  public long getVersion() {
    return BigEndian.getLong(row, VERSION_OFFSET);
  }

  /** Returns the time at which the record expires, in Unix milliseconds, or {@link #NO_EXPIRY}. */
  public long getExpiryTime() {
    return BigEndian.getLong(row, EXPIRY_TIME_OFFSET);
  }

  /** Returns the length of a string's value, or of a hash's body. */
  public int getLength() {
    return isChunked() ? getChunkedValue().length() : row.length - HEADER_SIZE;
  }

  /** Returns the value of a string that was found with its value, not peeked at. */
  public byte[] copyString() {
    return isChunked() ? requireNonNull(chunkedString).clone() : copyBody();
  }

  public boolean isSmallHash() {
    return getEncoding() == SMALL_HASH;
  }

  /** Returns the fields of a small hash as a map, without creating an object for each. */
  public Reply encodeSmallHash() {
    return SmallHashCodec.convertToReply(row, HEADER_SIZE);
  }

  public byte getEncoding() {
    return row[0];
  }

  public boolean isChunked() {
    return getEncoding() == CHUNKED_STRING;
  }

  public ChunkedValue getChunkedValue() {
    return ChunkedValue.decode(getSlot(), wrapBody());
  }

  public byte[] copyBody() {
    return Arrays.copyOfRange(row, HEADER_SIZE, row.length);
  }

  public ByteBuffer wrapBody() {
    return ByteBuffer.wrap(row, HEADER_SIZE, row.length - HEADER_SIZE);
  }

  /** Returns the prefix of the field rows of a large hash. */
  public byte[] getFieldPrefix() {
    return RowKeys.forHash(getSlot(), getValueId());
  }

  /** Returns whether the value is in other rows: the fields of a large hash, or chunks. */
  public boolean hasValueId() {
    return isChunked() || getEncoding() == LARGE_HASH;
  }

  public long getValueId() {
    return BigEndian.getLong(row, HEADER_SIZE);
  }

  public long getLargeHashFieldCount() {
    return BigEndian.getLong(row, HEADER_SIZE + Long.BYTES);
  }

  /** Returns the number of chunks that the fields of a large hash have. */
  public int getLargeHashChunkCount() {
    int offset = HEADER_SIZE + 2 * Long.BYTES;
    return row.length == offset ? 0 : ByteBuffer.wrap(row).getInt(offset);
  }

  public static byte[] encodeLargeHashBody(long hashId, long fieldCount, int chunkCount) {
    ByteBuffer body = ByteBuffer.allocate(2 * Long.BYTES + (chunkCount == 0 ? 0 : Integer.BYTES));
    body.putLong(hashId).putLong(fieldCount);
    return (chunkCount == 0 ? body : body.putInt(chunkCount)).array();
  }

  public static byte[] encodeRow(byte encoding, long version, long expiryTime, byte[] body) {
    byte[] row = new byte[HEADER_SIZE + body.length];
    System.arraycopy(body, 0, row, HEADER_SIZE, body.length);
    row[0] = encoding;
    BigEndian.putLong(row, VERSION_OFFSET, version);
    BigEndian.putLong(row, EXPIRY_TIME_OFFSET, expiryTime);
    return row;
  }
}
