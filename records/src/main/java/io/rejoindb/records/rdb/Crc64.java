package io.rejoindb.records.rdb;

import java.util.stream.LongStream;

/**
 * The checksum of RDB: a reflected CRC-64 with the Jones polynomial, which no library of the
 * project has.
 */
public final class Crc64 {
  private static final long POLYNOMIAL = 0x95ac9329ac4bc9b5L;
  private static final long[] TABLE =
      LongStream.range(0, 256).map(Crc64::computeTableEntry).toArray();

  private Crc64() {}

  /**
   * Continues {@code checksum}, which starts as 0, with the first {@code length} of {@code bytes}.
   */
  public static long updateChecksum(long checksum, byte[] bytes, int length) {
    long result = checksum;
    for (int index = 0; index < length; index++) {
      result = TABLE[(int) (result ^ bytes[index]) & 0xff] ^ (result >>> Byte.SIZE);
    }
    return result;
  }

  private static long computeTableEntry(long value) {
    long entry = value;
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      entry = (entry >>> 1) ^ ((entry & 1) == 0 ? 0 : POLYNOMIAL);
    }
    return entry;
  }
}
