package io.rejoindb.records.row;

import io.rejoindb.store.RowKey;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The row of one key: an {@link Encoding} (1 byte), a version (8), an expiry time (8) and a body,
 * which depends on the {@link Layout}.
 */
public record StoredRecord(RowKey rowKey, byte[] row) {
  /** The expiry time of a record that does not expire. */
  public static final long NO_EXPIRY = 0;

  public static final int HEADER_SIZE = 1 + 2 * Long.BYTES;

  private static final int VERSION_OFFSET = 1;
  private static final int EXPIRY_TIME_OFFSET = VERSION_OFFSET + Long.BYTES;

  public byte[] getKey() {
    return rowKey.getSuffix(RowKeys.RECORD_KEY_OFFSET);
  }

  public int getSlot() {
    return RowKeys.getSlot(rowKey);
  }

  /** Returns the result of {@link Encoding#getCode}. */
  public byte getEncoding() {
    return row[0];
  }

  public int getTypeId() {
    return Encoding.decode(getEncoding()).typeId();
  }

  public Layout getLayout() {
    return Encoding.decode(getEncoding()).layout();
  }

  public long getVersion() {
    return BigEndian.getLong(row, VERSION_OFFSET);
  }

  /** Returns the time at which the record expires, in Unix milliseconds, or {@link #NO_EXPIRY}. */
  public long getExpiryTime() {
    return BigEndian.getLong(row, EXPIRY_TIME_OFFSET);
  }

  /** Returns the length of a value in chunks, and otherwise that of the body. */
  public int getLength() {
    return isChunked() ? getChunkedValue().length() : row.length - HEADER_SIZE;
  }

  public boolean isChunked() {
    return getLayout() == Layout.CHUNKS;
  }

  public boolean isPacked() {
    return getLayout() == Layout.PACKED_ELEMENTS;
  }

  public ChunkedValue getChunkedValue() {
    return ChunkedValue.decode(getSlot(), wrapBody());
  }

  public CollectionHeader getCollectionHeader() {
    return CollectionHeader.decode(wrapBody());
  }

  public ElementKeys getElementKeys() {
    return new ElementKeys(getSlot(), getValueId(), getLayout());
  }

  public byte[] copyBody() {
    return Arrays.copyOfRange(row, HEADER_SIZE, row.length);
  }

  public ByteBuffer wrapBody() {
    return ByteBuffer.wrap(row, HEADER_SIZE, row.length - HEADER_SIZE);
  }

  /** Returns whether the value is in other rows: elements or chunks. */
  public boolean hasValueId() {
    return isChunked() || getLayout().hasElementRows();
  }

  public long getValueId() {
    return BigEndian.getLong(row, HEADER_SIZE);
  }

  /** Returns a row with {@code body}, whose header is not written yet. */
  public static byte[] allocateRow(byte[] body) {
    byte[] row = new byte[HEADER_SIZE + body.length];
    System.arraycopy(body, 0, row, HEADER_SIZE, body.length);
    return row;
  }

  public static void writeHeader(byte[] row, byte encoding, long version, long expiryTime) {
    row[0] = encoding;
    BigEndian.putLong(row, VERSION_OFFSET, version);
    BigEndian.putLong(row, EXPIRY_TIME_OFFSET, expiryTime);
  }
}
