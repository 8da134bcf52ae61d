package io.rejoindb.platform.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of every format in this module. */
public final class Checksums {
  private Checksums() {}

  /**
   * Returns the CRC-32C of the remaining bytes of {@code bytes}, leaving its position unchanged.
   */
  public static int compute(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }
}
