package io.rejoindb.records.command;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** 64-bit checksums, from two CRCs that the processor computes in hardware. Not cryptographic. */
final class Fingerprints {
  private static final int BUFFER_BYTES = 256;

  private Fingerprints() {}

  static long compute(byte[]... words) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    long lengthHash = 0;
    // In the native executable, an update costs as much as several hundred bytes.
    byte[] shortWords = new byte[BUFFER_BYTES];
    int bufferedCount = 0;
    for (byte[] word : words) {
      if (bufferedCount > 0 && bufferedCount + word.length > BUFFER_BYTES) {
        updateChecksums(high, low, shortWords, bufferedCount);
        bufferedCount = 0;
      }
      if (word.length > BUFFER_BYTES) {
        updateChecksums(high, low, word, word.length);
      } else {
        System.arraycopy(word, 0, shortWords, bufferedCount, word.length);
        bufferedCount += word.length;
      }
      lengthHash = (lengthHash + word.length + 1) * 0x9e37_79b9_7f4a_7c15L;
    }
    if (bufferedCount > 0) {
      updateChecksums(high, low, shortWords, bufferedCount);
    }
    return (high.getValue() << Integer.SIZE | low.getValue()) ^ lengthHash;
  }

  private static void updateChecksums(CRC32 high, CRC32C low, byte[] bytes, int length) {
    high.update(bytes, 0, length);
    low.update(bytes, 0, length);
  }
}
