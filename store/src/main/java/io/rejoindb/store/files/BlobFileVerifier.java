package io.rejoindb.store.files;

import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.NoSuchFileException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Checks a RocksDB blob file in one sequential pass with direct I/O. RocksDB itself checks a blob
 * only when its row is read, which for a whole store is random I/O through the page cache.
 *
 * <p>The layout, from RocksDB's {@code db/blob/blob_log_format.h}, is little-endian:
 *
 * <pre>
 * header  magic 4, version 4, column family 4, compression and flags 2, expiration range 16
 * record  key length 8, value length 8, expiration 8, header CRC 4, body CRC 4, key, value
 * footer  magic 4, record count 8, expiration range 16, CRC 4
 * </pre>
 */
public final class BlobFileVerifier {
  private static final int MAGIC_NUMBER = 2395959;
  private static final int FORMAT_VERSION = 1;
  static final int HEADER_BYTES = 30;
  static final int RECORD_HEADER_BYTES = 32;
  private static final int FOOTER_BYTES = 32;
  private static final int BUFFER_BYTES = 256 << 10;

  /** The header has no checksum. This store uses no column family, compression or expiration. */
  private static final ByteBuffer EXPECTED_HEADER =
      allocateBuffer(HEADER_BYTES).putInt(0, MAGIC_NUMBER).putInt(4, FORMAT_VERSION);

  private final Disk disk;
  private final String path;
  private final DiskFile file;
  private final long sizeBytes;
  private final ByteBuffer buffer = allocateBuffer(BUFFER_BYTES).limit(0);
  private long offset;

  private BlobFileVerifier(Disk disk, String path, DiskFile file) throws IOException {
    this.disk = disk;
    this.path = path;
    this.file = file;
    this.sizeBytes = file.size();
  }

  /** Throws {@link CorruptDataException} unless the file at {@code path} is complete and intact. */
  public static void verifyFile(Disk disk, String path) throws IOException {
    try (DiskFile file = disk.open(path, OpenMode.DIRECT_READ)) {
      new BlobFileVerifier(disk, path, file).verifyContents();
    } catch (NoSuchFileException missing) {
      throw new CorruptDataException("record store: " + path + " is missing");
    }
  }

  private void verifyContents() throws IOException {
    checkFormat(readFields(HEADER_BYTES).equals(EXPECTED_HEADER), "invalid file header");
    long recordCount = 0;
    while (offset < sizeBytes - FOOTER_BYTES) {
      verifyRecord();
      recordCount++;
    }
    ByteBuffer footer = readFields(FOOTER_BYTES);
    checkFormat(
        hasChecksumAt(footer, 28)
            && footer.getInt(0) == MAGIC_NUMBER
            && footer.getLong(4) == recordCount,
        "invalid footer");
  }

  private void verifyRecord() throws IOException {
    ByteBuffer header = readFields(RECORD_HEADER_BYTES);
    checkFormat(hasChecksumAt(header, 24), "record header checksum mismatch");
    CRC32C body = new CRC32C();
    readBytes(header.getLong(0) + header.getLong(8), body::update);
    checkFormat(
        maskChecksum((int) body.getValue()) == header.getInt(28), "record checksum mismatch");
  }

  private ByteBuffer readFields(int byteCount) throws IOException {
    ByteBuffer fields = allocateBuffer(byteCount);
    readBytes(byteCount, fields::put);
    return fields.flip();
  }

  private void readBytes(long byteCount, Consumer<ByteBuffer> consumer) throws IOException {
    checkFormat(byteCount >= 0 && byteCount <= sizeBytes - offset, "unexpected end of file");
    long endOffset = offset + byteCount;
    while (offset < endOffset) {
      if (!buffer.hasRemaining()) {
        fillBuffer();
      }
      int length = (int) Math.min(buffer.remaining(), endOffset - offset);
      consumer.accept(buffer.slice(buffer.position(), length));
      buffer.position(buffer.position() + length);
      offset += length;
    }
  }

  /** Direct I/O reads whole blocks, so the last partial block is a buffered read. */
  private void fillBuffer() throws IOException {
    int length = (int) Math.min(BUFFER_BYTES, sizeBytes - offset);
    if (length >= LocalDisk.BLOCK_SIZE) {
      file.read(buffer.clear().limit(length - length % LocalDisk.BLOCK_SIZE), offset);
    } else {
      try (DiskFile buffered = disk.open(path, OpenMode.READ)) {
        buffered.read(buffer.clear().limit(length), offset);
      }
    }
    buffer.flip();
  }

  private void checkFormat(boolean isValid, String problem) throws CorruptDataException {
    if (!isValid) {
      throw new CorruptDataException(
          "record store: %s: %s near offset %d".formatted(path, problem, offset));
    }
  }

  /** Returns whether the field at {@code index} is the checksum of the bytes before it. */
  static boolean hasChecksumAt(ByteBuffer fields, int index) {
    return maskChecksum(Checksums.compute(fields.slice(0, index))) == fields.getInt(index);
  }

  /** Converts a CRC-32C to the form that RocksDB stores. */
  static int maskChecksum(int checksum) {
    return Integer.rotateRight(checksum, 15) + 0xa282ead8;
  }

  private static ByteBuffer allocateBuffer(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }
}
