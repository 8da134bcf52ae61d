package io.rejoindb.storage.log;

import io.rejoindb.platform.disk.LocalDisk;
import java.util.stream.IntStream;

/**
 * The sizes of a log, in bytes. All are multiples of {@code blockSize}.
 *
 * @param blockSize the alignment of a batch. It is part of the format, and at least the size of the
 *     sector that a torn write can damage.
 * @param minSegmentBytes the size of the first segments
 * @param maxSegmentBytes the size that segments grow to as the log grows
 * @param bufferBytes the unit of read-ahead and of preallocation
 */
public record LogOptions(int blockSize, int minSegmentBytes, int maxSegmentBytes, int bufferBytes) {
  public static final LogOptions DEFAULT =
      new LogOptions(LocalDisk.BLOCK_SIZE, 1 << 20, 32 << 20, 256 << 10);

  private static final int MAX_COPY_BLOCK_COUNT = 16;

  public LogOptions {
    if (blockSize < BatchHeader.SIZE
        || minSegmentBytes > maxSegmentBytes
        || IntStream.of(minSegmentBytes, maxSegmentBytes, bufferBytes)
            .anyMatch(size -> size <= 0 || size % blockSize != 0)) {
      throw new IllegalArgumentException(
          "log sizes must be positive multiples of blockSize %d, with min <= max: %d, %d, %d"
              .formatted(blockSize, minSegmentBytes, maxSegmentBytes, bufferBytes));
    }
  }

  /** Returns the size of the largest batch that is copied. It is part of the format. */
  int getMaxCopyBytes() {
    return Math.min(MAX_COPY_BLOCK_COUNT * blockSize, alignToBlock(minSegmentBytes / 2));
  }

  /** Rounds {@code byteCount} up to a whole number of blocks. */
  int alignToBlock(int byteCount) {
    return Math.multiplyExact(Math.ceilDiv(byteCount, blockSize), blockSize);
  }
}
