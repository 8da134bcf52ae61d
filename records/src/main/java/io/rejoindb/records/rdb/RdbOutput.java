package io.rejoindb.records.rdb;

import java.io.ByteArrayOutputStream;

/** Writes the primitives of RDB to memory, without compression. */
public final class RdbOutput {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  public RdbOutput writeBytes(byte[] content) {
    bytes.writeBytes(content);
    return this;
  }

  /** Writes the lowest {@code byteCount} bytes of {@code value}, in little-endian order. */
  public RdbOutput writeInteger(long value, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      bytes.write((int) (value >> (Byte.SIZE * index)));
    }
    return this;
  }

  /** Writes an unsigned integer of up to 64 bits. */
  public RdbOutput writeLength(long length) {
    if (length >>> 14 == 0) {
      return length < 0x40
          ? writeInteger(length, 1)
          : writeInteger(0x40 | length >> Byte.SIZE, 1).writeInteger(length, 1);
    }
    return length >>> Integer.SIZE == 0
        ? writeInteger(RdbInput.LENGTH_32_BITS, 1)
            .writeInteger(Integer.reverseBytes((int) length), Integer.BYTES)
        : writeInteger(RdbInput.LENGTH_64_BITS, 1)
            .writeInteger(Long.reverseBytes(length), Long.BYTES);
  }

  public RdbOutput writeString(byte[] string) {
    return writeLength(string.length).writeBytes(string);
  }

  public int getSize() {
    return bytes.size();
  }

  public byte[] toBytes() {
    return bytes.toByteArray();
  }
}
