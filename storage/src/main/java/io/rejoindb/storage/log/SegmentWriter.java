package io.rejoindb.storage.log;

import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.storage.log.NewestSegmentFile.EndMark;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Appends batches to one preallocated segment. */
final class SegmentWriter implements Closeable {
  private static final int MAX_REUSED_BUFFER_BYTES = 2 << 20;

  private final DiskFile file;
  private final SegmentId id;
  private final LogOptions options;
  private final byte[] padding;
  private volatile long sizeBytes;
  private volatile long offset;
  private ByteBuffer reusedBuffer = ByteBuffer.allocate(0);

  SegmentWriter(Disk disk, String directory, SegmentId id, LogOptions options, long offset)
      throws IOException {
    this.file = disk.open(id.getPath(directory), OpenMode.DIRECT_WRITE);
    this.id = id;
    this.options = options;
    this.padding = new byte[options.blockSize()];
    this.offset = offset;
    this.sizeBytes = file.size() / options.blockSize() * options.blockSize();
  }

  /** Takes over the encoding buffer of {@code previous}, so that a roll allocates none. */
  SegmentWriter withBufferOf(SegmentWriter previous) {
    reusedBuffer = previous.reusedBuffer;
    return this;
  }

  SegmentId getId() {
    return id;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the offset at which the next batch is written. */
  long getOffset() {
    return offset;
  }

  EndMark getEnd() {
    return new EndMark(id.number(), offset);
  }

  /** Returns the number of bytes that {@code batch} occupies, with header and padding. */
  int computeBatchBytes(Batch batch) {
    return options.alignToBlock(BatchHeader.SIZE + Encoder.computeSize(batch, Batch::write));
  }

  /**
   * Extends the file with zeros to at least {@code minimumBytes}, and syncs it. Unlike fallocate,
   * this leaves no extent for a later fdatasync to convert through the file system's journal.
   *
   * <p>A file that is long enough is synced too: a killed process may have left its length
   * unsynced.
   */
  void preallocate(long minimumBytes) throws IOException {
    ByteBuffer zeros = ByteBuffer.allocate(options.bufferBytes());
    for (long end = sizeBytes; end < minimumBytes; end += zeros.limit()) {
      file.write(zeros.clear().limit((int) Math.min(zeros.capacity(), minimumBytes - end)), end);
    }
    file.sync();
    if (minimumBytes > sizeBytes) {
      sizeBytes = minimumBytes;
    }
  }

  /** Returns the {@code batchBytes} of the next batch, in a buffer that the next call reuses. */
  ByteBuffer encodeBatch(Batch batch, int batchBytes) {
    ByteBuffer buffer = getBuffer(batchBytes);
    Encoder.encode(batch, Batch::write, buffer.position(BatchHeader.SIZE));
    ByteBuffer payload = buffer.slice(BatchHeader.SIZE, buffer.position() - BatchHeader.SIZE);
    new BatchHeader(payload.remaining(), Checksums.compute(payload)).write(buffer, id, offset);
    buffer.put(padding, 0, buffer.remaining());
    return buffer.position(0);
  }

  /** Writes and syncs {@code batch}, which fits in the file. {@code copyFile} is synced with it. */
  void append(ByteBuffer batch, @Nullable DiskFile copyFile) throws IOException {
    long endOffset = offset + batch.remaining();
    file.write(batch, offset);
    if (copyFile == null) {
      file.sync();
    } else {
      file.syncWith(copyFile);
    }
    offset = endOffset;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private ByteBuffer getBuffer(int byteCount) {
    if (byteCount > MAX_REUSED_BUFFER_BYTES) {
      return ByteBuffer.allocate(byteCount);
    }
    if (reusedBuffer.capacity() < byteCount) {
      reusedBuffer = ByteBuffer.allocate(Integer.highestOneBit(byteCount - 1) * 2);
    }
    return reusedBuffer.clear().limit(byteCount);
  }
}
