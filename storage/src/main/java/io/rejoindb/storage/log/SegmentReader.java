package io.rejoindb.storage.log;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the batches of one segment in order, with read-ahead. */
final class SegmentReader implements Closeable {
  private final DiskFile file;
  private final SegmentId id;
  private final String path;
  private final LogOptions options;
  private final long sizeBytes;
  private final int readAheadBytes;
  private ByteBuffer window;
  private long windowOffset;
  private long offset;
  private @Nullable BatchCopy copy;
  private @Nullable BatchCopy usedCopy;

  SegmentReader(Disk disk, String directory, SegmentId id, LogOptions options, long offset)
      throws IOException {
    this(disk, directory, id, options, offset, ByteBuffer.allocate(0));
  }

  /** Creates a reader that overwrites {@code buffer}, and reads at least as much at a time. */
  SegmentReader(
      Disk disk, String directory, SegmentId id, LogOptions options, long offset, ByteBuffer buffer)
      throws IOException {
    this.window = buffer.limit(0);
    this.readAheadBytes = Math.max(options.bufferBytes(), buffer.capacity());
    this.id = id;
    this.path = id.getPath(directory);
    this.options = options;
    this.offset = offset;
    this.file = disk.open(path, OpenMode.DIRECT_READ);
    this.sizeBytes = file.size() / options.blockSize() * options.blockSize();
  }

  /** Lets {@code replacement} stand in for its batch, if that is in this segment and damaged. */
  void setCopy(@Nullable BatchCopy replacement) {
    copy = replacement != null && replacement.segment().equals(id) ? replacement : null;
  }

  /** Returns the copy that has stood in for a damaged batch, cut to that batch's length. */
  @Nullable BatchCopy findUsedCopy() {
    return usedCopy;
  }

  /** Returns the offset of the batch that {@link #readBatch} reads next. */
  long getOffset() {
    return offset;
  }

  /** Returns the next batch and advances, or returns null if there is no intact batch here. */
  @Nullable Batch readBatch() throws IOException {
    BatchHeader header = readHeader(offset);
    Batch batch =
        header == null || header.payloadLength() > sizeBytes - offset - BatchHeader.SIZE
            ? null
            : decodeBatch(header, load(offset, computeBatchBytes(header)));
    return batch == null && copy != null && copy.offset() == offset ? readCopy(copy) : batch;
  }

  private @Nullable Batch readCopy(BatchCopy source) throws CorruptDataException {
    BatchHeader header = requireNonNull(BatchHeader.read(source.bytes(), id, offset));
    if (header.payloadLength() > source.bytes().limit() - BatchHeader.SIZE) {
      return null;
    }
    ByteBuffer bytes = source.bytes().slice(0, computeBatchBytes(header));
    Batch batch = decodeBatch(header, bytes);
    if (batch != null) {
      usedCopy = new BatchCopy(id, source.offset(), bytes);
    }
    return batch;
  }

  private int computeBatchBytes(BatchHeader header) {
    return options.alignToBlock(BatchHeader.SIZE + header.payloadLength());
  }

  /** Returns the batch in {@code bytes} and advances, or returns null if it is damaged. */
  private @Nullable Batch decodeBatch(BatchHeader header, ByteBuffer bytes)
      throws CorruptDataException {
    ByteBuffer payload = bytes.slice(BatchHeader.SIZE, header.payloadLength());
    if (Checksums.compute(payload) != header.payloadChecksum()) {
      return null;
    }
    try {
      Batch batch = Decoder.decode(payload, Batch::read);
      offset += bytes.limit();
      return batch;
    } catch (MalformedDataException malformed) {
      throw describeCorruption(malformed.toString());
    }
  }

  /** Returns the next intact batch, skipping damaged blocks, or null at the end of the file. */
  @Nullable Batch findIntactBatch() throws IOException {
    for (; offset < sizeBytes; offset += options.blockSize()) {
      Batch batch = readBatch();
      if (batch != null) {
        return batch;
      }
    }
    return null;
  }

  /** Throws if the file is shorter than {@code segment}. */
  void checkSize(Segment segment) throws CorruptDataException {
    if (sizeBytes < segment.sizeBytes()) {
      throw describeCorruption("the file was cut to " + sizeBytes + " bytes");
    }
  }

  /**
   * Checks that the damage at the current offset is a torn tail. A batch is written only after the
   * previous one is synced, so any later header proves that synced data was damaged.
   */
  void checkNoLaterBatch() throws IOException {
    for (long later = offset + options.blockSize();
        later < sizeBytes;
        later += options.blockSize()) {
      if (readHeader(later) != null) {
        throw describeCorruption("the batch is damaged, and another follows at offset " + later);
      }
    }
  }

  /** Makes what has been read durable: the process that wrote it may have died before its sync. */
  void sync() throws IOException {
    file.sync();
  }

  CorruptDataException describeCorruption(String detail) {
    return new CorruptDataException(path + " is corrupt at offset " + offset + ": " + detail);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private @Nullable BatchHeader readHeader(long blockOffset) throws IOException {
    return blockOffset < sizeBytes
        ? BatchHeader.read(load(blockOffset, options.blockSize()), id, blockOffset)
        : null;
  }

  private ByteBuffer load(long start, int byteCount) throws IOException {
    if (start < windowOffset || start + byteCount > windowOffset + window.limit()) {
      int windowBytes = (int) Math.min(Math.max(byteCount, readAheadBytes), sizeBytes - start);
      if (window.capacity() < windowBytes) {
        window = ByteBuffer.allocate(windowBytes);
      }
      file.read(window.clear().limit(windowBytes), start);
      windowOffset = start;
    }
    return window.slice((int) (start - windowOffset), byteCount);
  }
}
