package io.rejoindb.storage.log;

import io.rejoindb.storage.disk.Checksums;
import io.rejoindb.storage.disk.Disk;
import io.rejoindb.storage.disk.DiskFile;
import io.rejoindb.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;

/**
 * Records the number of the newest segment whose first batch is durable. No other file names that
 * segment, so without this one its loss would look like a log that had never reached it.
 *
 * <p>The number is a lower bound: a missing, damaged or outdated file proves nothing. It is
 * overwritten in place, which costs one sync and needs no free space.
 */
record NewestSegmentFile(Disk disk, String directory) {
  private static final String FILE_NAME = "newest-segment";
  private static final int FILE_BYTES = Long.BYTES + Integer.BYTES;

  /** Returns 0, which is below every segment's number, if the file is missing or damaged. */
  long readNumber() throws IOException {
    ByteBuffer contents;
    try {
      contents = ByteBuffer.wrap(disk.readAllBytes(Disk.join(directory, FILE_NAME)));
    } catch (NoSuchFileException _) {
      return 0;
    }
    return contents.remaining() >= FILE_BYTES
            && contents.getInt(Long.BYTES) == Checksums.compute(contents.slice(0, Long.BYTES))
        ? contents.getLong(0)
        : 0;
  }

  /** Records {@code segment}, whose first batch is durable. */
  void writeNumber(SegmentId segment) throws IOException {
    ByteBuffer contents = ByteBuffer.allocate(FILE_BYTES).putLong(0, segment.number());
    contents.putInt(Long.BYTES, Checksums.compute(contents.slice(0, Long.BYTES)));
    try (DiskFile file = disk.open(Disk.join(directory, FILE_NAME), Disk.OpenMode.WRITE)) {
      file.write(contents, 0);
      file.sync();
    } catch (DiskFullException _) {
      // The batch is part of the log already, so its append must not be repeated.
    }
  }
}
