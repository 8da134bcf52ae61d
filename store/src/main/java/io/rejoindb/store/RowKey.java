package io.rejoindb.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The key of a row. Keys are ordered as unsigned bytes. The array must not be modified. */
public record RowKey(byte[] bytes) implements Comparable<RowKey> {
  /** Returns the key that is the whole content of {@code buffer}. */
  @SuppressWarnings("ByteBufferBackingArray") // Callers allocate a buffer of the exact size.
  public static RowKey of(ByteBuffer buffer) {
    return new RowKey(buffer.array());
  }

  /** Returns the lowest key that is above this one. */
  public RowKey getSuccessor() {
    return new RowKey(Arrays.copyOf(bytes, bytes.length + 1));
  }

  /** Returns a copy of the bytes from {@code offset} on. */
  public byte[] getSuffix(int offset) {
    return Arrays.copyOfRange(bytes, offset, bytes.length);
  }

  @Override
  public int compareTo(RowKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return computeHash(bytes);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }

  /** Returns the CRC-32C of {@code bytes}, which is the same in every process and version. */
  public static int computeHash(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length);
    return (int) checksum.getValue();
  }
}
