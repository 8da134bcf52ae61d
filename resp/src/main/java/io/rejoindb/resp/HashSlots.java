package io.rejoindb.resp;

import java.util.Arrays;

/** Maps keys to slots as Valkey Cluster does: CRC-16/XMODEM of the key, or of its hash tag. */
public final class HashSlots {
  public static final int SLOT_COUNT = 16384;

  private static final int POLYNOMIAL = 0x1021;
  private static final char[] CRC_TABLE = buildCrcTable(Byte.SIZE);

  /** The CRC of each byte that a zero byte follows. */
  private static final char[] SHIFTED_CRC_TABLE = buildCrcTable(2 * Byte.SIZE);

  private HashSlots() {}

  /**
   * Returns the slot of {@code key}. If there is at least one byte between the first opening brace
   * and the next closing brace, only those bytes are hashed.
   */
  public static int computeSlot(byte[] key) {
    int open = indexOf(key, '{', 0);
    int close = open < 0 ? -1 : indexOf(key, '}', open + 1);
    int crc = close > open + 1 ? computeCrc(key, open + 1, close) : computeCrc(key, 0, key.length);
    return crc % SLOT_COUNT;
  }

  /** Compares the slots, which it need not compute for keys that start with the same hash tag. */
  public static boolean haveSameSlot(byte[] first, byte[] second) {
    int mismatchIndex = Arrays.mismatch(first, second);
    if (mismatchIndex < 0) {
      return true;
    }
    int open = indexOf(first, '{', 0);
    int close = open < 0 ? -1 : indexOf(first, '}', open + 1);
    return (close > open + 1 && close < mismatchIndex) || computeSlot(first) == computeSlot(second);
  }

  private static int indexOf(byte[] bytes, char value, int start) {
    for (int index = start; index < bytes.length; index++) {
      if (bytes[index] == value) {
        return index;
      }
    }
    return -1;
  }

  private static int computeCrc(byte[] bytes, int start, int end) {
    int crc = 0;
    int index = start;
    // The two lookups of a step do not wait for each other.
    for (; index + 1 < end; index += 2) {
      crc =
          SHIFTED_CRC_TABLE[((crc >>> 8) ^ bytes[index]) & 0xff]
              ^ CRC_TABLE[(crc ^ bytes[index + 1]) & 0xff];
    }
    if (index < end) {
      crc = ((crc << 8) ^ CRC_TABLE[((crc >>> 8) ^ bytes[index]) & 0xff]) & 0xffff;
    }
    return crc;
  }

  private static char[] buildCrcTable(int bitCount) {
    char[] table = new char[256];
    for (int value = 0; value < table.length; value++) {
      int crc = value << 8;
      for (int bit = 0; bit < bitCount; bit++) {
        crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ POLYNOMIAL;
      }
      table[value] = (char) crc;
    }
    return table;
  }
}
