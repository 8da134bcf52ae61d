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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records how far the log has got. Without this file, the loss of the newest segment or of its last
 * batches would look like a log that had never reached them.
 *
 * <p>A small batch is recorded by a copy, which shares its sync. A power loss may keep the copy and
 * tear the batch, and the copy then replaces it. Any other batch is recorded by an end mark, which
 * follows its sync. Both are lower bounds: a missing, damaged or outdated file proves nothing. Each
 * has two slots that are overwritten alternately, so a torn write leaves the previous one.
 */
final class NewestSegmentFile implements Closeable {
  private static final String FILE_NAME = "newest-segment";
  private static final int SLOT_COUNT = 2;
  private static final int CHECKSUM_OFFSET = 2 * Long.BYTES;

  /** The segment {@code segmentNumber} was durable up to {@code endOffset}. */
  record EndMark(long segmentNumber, long endOffset) {
    boolean isAfter(EndMark other) {
      return segmentNumber == other.segmentNumber
          ? endOffset > other.endOffset
          : segmentNumber > other.segmentNumber;
    }
  }

  /** What the file holds. Without an intact mark, {@code mark} precedes every segment. */
  record Contents(EndMark mark, int nextMarkSlot, List<ByteBuffer> copySlots) {
    /** Returns the last batch of {@code segment} whose copy has an intact header. */
    @Nullable BatchCopy findLastCopy(SegmentId segment) {
      return copySlots.stream()
          .<@Nullable BatchCopy>map(slot -> BatchCopy.parse(slot, segment))
          .filter(Objects::nonNull)
          .max(Comparator.comparingLong(BatchCopy::offset))
          .orElse(null);
    }
  }

  private final Disk disk;
  private final String directory;
  private final LogOptions options;
  private @Nullable DiskFile writableFile;
  private boolean hasCopySlots;
  private int nextMarkSlot;
  private int nextCopySlot;

  /** The end of the last durable batch, if only a copy records it. */
  private volatile @Nullable EndMark unwrittenMark;

  NewestSegmentFile(Disk disk, String directory, LogOptions options, int nextMarkSlot) {
    this.disk = disk;
    this.directory = directory;
    this.options = options;
    this.nextMarkSlot = nextMarkSlot;
  }

  static Contents readContents(Disk disk, String directory, LogOptions options) throws IOException {
    EndMark latest = new EndMark(0, 0);
    int nextMarkSlot = 0;
    List<ByteBuffer> copySlots = new ArrayList<>();
    try (DiskFile file = disk.open(Disk.join(directory, FILE_NAME), Disk.OpenMode.DIRECT_READ)) {
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        ByteBuffer block = readSlot(file, (long) slot * options.blockSize(), options.blockSize());
        EndMark mark = new EndMark(block.getLong(0), block.getLong(Long.BYTES));
        if (block.getInt(CHECKSUM_OFFSET) == computeChecksum(block) && mark.isAfter(latest)) {
          latest = mark;
          nextMarkSlot = (slot + 1) % SLOT_COUNT;
        }
        copySlots.add(readSlot(file, getCopyOffset(options, slot), options.getMaxCopyBytes()));
      }
    } catch (NoSuchFileException _) {
      // Release 0.1.0 does not write the file.
    }
    return new Contents(latest, nextMarkSlot, copySlots);
  }

  /** Makes what was read durable: the process that wrote it may have died before its sync. */
  static void syncContents(Disk disk, String directory) throws IOException {
    try (DiskFile file = disk.open(Disk.join(directory, FILE_NAME), Disk.OpenMode.READ)) {
      file.sync();
    }
  }

  /** Appends the encoded {@code batch} through {@code writer}, and durably records it. */
  void appendBatch(SegmentWriter writer, ByteBuffer batch) throws IOException {
    DiskFile file = writableFile;
    if (file != null && tryWriteCopy(file, batch)) {
      writer.append(batch, file);
      nextCopySlot = (nextCopySlot + 1) % SLOT_COUNT;
      unwrittenMark = writer.getEnd();
    } else {
      writer.append(batch, null);
      syncMark(writer.getEnd());
    }
  }

  /** Durably records {@code mark}, up to which the log is durable. */
  void syncMark(EndMark mark) throws IOException {
    unwrittenMark = null;
    try {
      DiskFile file = writableFile;
      if (file == null) {
        file = openForWriting();
      }
      writeMark(file, mark);
      file.sync();
      nextMarkSlot = (nextMarkSlot + 1) % SLOT_COUNT;
      hasCopySlots = hasCopySlots || file.size() >= getCopyOffset(options, SLOT_COUNT);
    } catch (DiskFullException _) {
      // The batch is part of the log already, so its append must not be repeated.
    }
  }

  void omitFinalMark() {
    unwrittenMark = null;
  }

  /** Leaves a mark for release 0.2.0, which ignores copies. The copies make its sync needless. */
  @Override
  public void close() throws IOException {
    EndMark mark = unwrittenMark;
    unwrittenMark = null;
    try (DiskFile file = writableFile) {
      if (file != null && mark != null) {
        writeMark(file, mark);
      }
    } catch (DiskFullException _) {
      // The copies remain.
    }
  }

  /** The file gets its full length at once, so that no later write changes its metadata. */
  private DiskFile openForWriting() throws IOException {
    DiskFile file = disk.open(Disk.join(directory, FILE_NAME), Disk.OpenMode.DIRECT_WRITE);
    writableFile = file;
    long sizeBytes = file.size() / options.blockSize() * options.blockSize();
    if (sizeBytes == 0) {
      disk.syncDirectory(directory);
    }
    try {
      long missingBytes = getCopyOffset(options, SLOT_COUNT) - sizeBytes;
      if (missingBytes > 0) {
        file.write(ByteBuffer.allocate((int) missingBytes), sizeBytes);
      }
    } catch (DiskFullException _) {
      // Every batch gets a mark until the next start.
    }
    return file;
  }

  private boolean tryWriteCopy(DiskFile file, ByteBuffer batch) throws IOException {
    if (!hasCopySlots || batch.remaining() > options.getMaxCopyBytes()) {
      return false;
    }
    try {
      file.write(batch.duplicate(), getCopyOffset(options, nextCopySlot));
    } catch (DiskFullException _) {
      return false;
    }
    return true;
  }

  private void writeMark(DiskFile file, EndMark mark) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(options.blockSize());
    block.putLong(0, mark.segmentNumber()).putLong(Long.BYTES, mark.endOffset());
    block.putInt(CHECKSUM_OFFSET, computeChecksum(block));
    file.write(block, (long) nextMarkSlot * options.blockSize());
  }

  /** Returns zeros for a slot that is missing or unreadable. */
  private static ByteBuffer readSlot(DiskFile file, long offset, int byteCount) throws IOException {
    ByteBuffer slot = ByteBuffer.allocate(byteCount);
    try {
      if (offset + byteCount <= file.size()) {
        file.read(slot, offset);
      }
    } catch (IOException failure) {
      ReadErrors.throwUnlessDamage(failure);
    }
    return slot.clear();
  }

  private static long getCopyOffset(LogOptions options, int slot) {
    return (long) SLOT_COUNT * options.blockSize() + (long) slot * options.getMaxCopyBytes();
  }

  private static int computeChecksum(ByteBuffer block) {
    return Checksums.compute(block.slice(0, CHECKSUM_OFFSET));
  }
}
