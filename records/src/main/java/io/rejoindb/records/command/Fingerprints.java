package io.rejoindb.records.command;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** 64-bit checksums, from two CRCs that the processor computes in hardware. Not cryptographic. */
final class Fingerprints {
  private Fingerprints() {}

  static long compute(byte[]... words) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    long lengthHash = 0;
    for (byte[] word : words) {
      high.update(word, 0, word.length);
      low.update(word, 0, word.length);
      lengthHash = (lengthHash + word.length + 1) * 0x9e37_79b9_7f4a_7c15L;
    }
    return (high.getValue() << Integer.SIZE | low.getValue()) ^ lengthHash;
  }
}
