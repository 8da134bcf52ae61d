package io.rejoindb.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The key of a row. Keys are ordered as unsigned bytes. The array must not be modified. */
public record RowKey(byte[] bytes) implements Comparable<RowKey> {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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
    long hash = bytes.length;
    int index = 0;
    for (; index + Long.BYTES <= bytes.length; index += Long.BYTES) {
      hash = mixHash(hash, (long) LONG.get(bytes, index));
    }
    long rest = 0;
    for (; index < bytes.length; index++) {
      rest = rest << Byte.SIZE | (bytes[index] & 0xff);
    }
    return (int) mixHash(mixHash(hash, rest), 0);
  }

  private static long mixHash(long hash, long word) {
    long product = (hash ^ word) * 0x9e37_79b9_7f4a_7c15L;
    return product ^ (product >>> Integer.SIZE);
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
