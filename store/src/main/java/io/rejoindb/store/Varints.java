package io.rejoindb.store;

import java.nio.ByteBuffer;

/** Unsigned LEB128 integers, as in RocksDB's write batches. */
public final class Varints {
  private Varints() {}

  public static int getSize(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  public static ByteBuffer writeLong(ByteBuffer target, long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      target.put((byte) (rest | 0x80));
    }
    return target.put((byte) rest);
  }

  public static long readLong(ByteBuffer source) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = source.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public static int readInt(ByteBuffer source) {
    return Math.toIntExact(readLong(source));
  }
}
