package io.rejoindb.storage.log;

import io.rejoindb.platform.disk.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start of a batch: the segment's salt, the batch's offset, the payload's length and CRC-32C,
 * and a CRC-32C of those fields.
 */
record BatchHeader(int payloadLength, int payloadChecksum) {
  static final int SIZE = 28;
  private static final int CHECKSUM_OFFSET = SIZE - Integer.BYTES;

  /**
   * Returns the header at the start of {@code block}, or null if it is not valid at this offset.
   */
  static @Nullable BatchHeader read(ByteBuffer block, SegmentId segment, long offset) {
    boolean valid =
        block.getLong(0) == segment.salt()
            && getOffset(block) == offset
            && block.getInt(16) >= 0
            && block.getInt(CHECKSUM_OFFSET) == Checksums.compute(block.slice(0, CHECKSUM_OFFSET));
    return valid ? new BatchHeader(block.getInt(16), block.getInt(20)) : null;
  }

  /** Returns the offset that the unverified header at the start of {@code block} claims. */
  static long getOffset(ByteBuffer block) {
    return block.getLong(8);
  }

  /** Writes this header at the start of {@code block}. */
  void write(ByteBuffer block, SegmentId segment, long offset) {
    block.putLong(0, segment.salt()).putLong(8, offset);
    block.putInt(16, payloadLength).putInt(20, payloadChecksum);
    block.putInt(CHECKSUM_OFFSET, Checksums.compute(block.slice(0, CHECKSUM_OFFSET)));
  }
}
