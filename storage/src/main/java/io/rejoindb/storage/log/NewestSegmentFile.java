package io.rejoindb.storage.log;

import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.platform.disk.ReadErrors;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * Records the end of the log's last durable batch. Without this file, the loss of the newest
 * segment or of its last batches would look like a log that had never reached them.
 *
 * <p>The mark is a lower bound: a missing, damaged or outdated file proves nothing. Two blocks are
 * overwritten alternately, so a torn write leaves the previous mark, and no free space is needed.
 */
final class NewestSegmentFile implements Closeable {
  private static final String FILE_NAME = "newest-segment";
  private static final int BLOCK_COUNT = 2;
  private static final int CHECKSUM_OFFSET = 2 * Long.BYTES;

  /** The segment {@code segmentNumber} was durable up to {@code endOffset}. */
  record EndMark(long segmentNumber, long endOffset) {
    boolean isAfter(EndMark other) {
      return segmentNumber == other.segmentNumber
          ? endOffset > other.endOffset
          : segmentNumber > other.segmentNumber;
    }
  }

  private final Disk disk;
  private final String directory;
  private final ByteBuffer block;
  private @Nullable DiskFile writableFile;
  private int nextBlockIndex;

  NewestSegmentFile(Disk disk, String directory, LogOptions options) {
    this.disk = disk;
    this.directory = directory;
    this.block = ByteBuffer.allocate(options.blockSize());
  }

  /**
   * Returns the latest intact mark, which the next {@link #writeMark} does not overwrite. Without
   * one, the result precedes every segment. It leaves no file open.
   */
  EndMark readMark() throws IOException {
    EndMark latest = new EndMark(0, 0);
    try (DiskFile file = disk.open(Disk.join(directory, FILE_NAME), Disk.OpenMode.DIRECT_READ)) {
      long blockCount = Math.min(BLOCK_COUNT, file.size() / block.capacity());
      for (int i = 0; i < blockCount; i++) {
        try {
          file.read(block.clear(), (long) i * block.capacity());
        } catch (IOException failure) {
          ReadErrors.throwUnlessDamage(failure);
          continue;
        }
        EndMark mark = new EndMark(block.getLong(0), block.getLong(Long.BYTES));
        if (block.getInt(CHECKSUM_OFFSET) == computeChecksum() && mark.isAfter(latest)) {
          latest = mark;
          nextBlockIndex = (i + 1) % BLOCK_COUNT;
        }
      }
    } catch (NoSuchFileException _) {
      // Earlier builds do not write the file.
    }
    return latest;
  }

  /** Durably records the offset of {@code writer}, up to which its segment is durable. */
  void writeMark(SegmentWriter writer) throws IOException {
    block.clear().putLong(0, writer.getId().number()).putLong(Long.BYTES, writer.getOffset());
    block.putInt(CHECKSUM_OFFSET, computeChecksum());
    try {
      DiskFile file = writableFile;
      if (file == null) {
        file = disk.open(Disk.join(directory, FILE_NAME), Disk.OpenMode.DIRECT_WRITE);
        writableFile = file;
        disk.syncDirectory(directory);
        writeBlock(file); // The first mark fills both blocks, so that the file does not grow later.
      }
      writeBlock(file);
    } catch (DiskFullException _) {
      // The batch is part of the log already, so its append must not be repeated.
    }
  }

  @Override
  public void close() throws IOException {
    if (writableFile != null) {
      writableFile.close();
    }
  }

  private void writeBlock(DiskFile file) throws IOException {
    file.write(block.clear(), (long) nextBlockIndex * block.capacity());
    file.sync();
    nextBlockIndex = (nextBlockIndex + 1) % BLOCK_COUNT;
  }

  private int computeChecksum() {
    return Checksums.compute(block.slice(0, CHECKSUM_OFFSET));
  }
}
