package io.rejoindb.testbed.history;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of a history file. Integers are big-endian.
 *
 * <pre>
 * file    = magic(8) version(4) sourceId(4) block* trailer
 * block   = length(4) crc32c(4) operations(length)
 * trailer = 0(4) 0(4) operationCount(8) writeCount(8)
 * </pre>
 *
 * <p>Blocks are in no particular order. A file without its trailer is refused: it may lack writes
 * that its reads observed.
 */
final class HistoryFormat {
  /** {@code RJHISTRY} in ASCII. */
  static final long MAGIC = 0x524a484953545259L;

  static final int VERSION = 1;
  static final int HEADER_BYTES = 16;
  static final int BLOCK_HEADER_BYTES = 8;
  static final int TRAILER_BYTES = 24;
  static final int MAX_BLOCK_BYTES = 256 * 1024;

  private HistoryFormat() {}

  /** Returns the CRC-32C of the remaining bytes of {@code block}, without consuming them. */
  static int computeChecksum(ByteBuffer block) {
    var checksum = new CRC32C();
    checksum.update(block.duplicate());
    return (int) checksum.getValue();
  }
}
