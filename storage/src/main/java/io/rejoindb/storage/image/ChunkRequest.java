package io.rejoindb.storage.image;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a range of a file.
 *
 * @param fileIndex the file's index in the manifest
 * @param localChecksum the CRC-32C of what the receiver already has in this range, if anything
 */
public record ChunkRequest(
    int fileIndex, long offset, int byteCount, @Nullable Integer localChecksum) {
  public static final int MAX_BYTE_COUNT = 1 << 20;

  public ChunkRequest {
    if (fileIndex < 0 || offset < 0 || byteCount <= 0 || byteCount > MAX_BYTE_COUNT) {
      throw new IllegalArgumentException(
          "invalid chunk: fileIndex "
              + fileIndex
              + ", offset "
              + offset
              + ", byteCount "
              + byteCount);
    }
  }

  /** Reads this range of the file at {@code path}. */
  byte[] readFrom(Disk disk, String path) throws IOException {
    try (DiskFile file = disk.open(path, isAligned() ? OpenMode.DIRECT_READ : OpenMode.READ)) {
      ByteBuffer bytes = ByteBuffer.allocate(byteCount);
      file.read(bytes, offset);
      return bytes.array();
    }
  }

  /** Writes this range of the file at {@code path}. */
  void writeTo(Disk disk, String path, byte[] bytes) throws IOException {
    try (DiskFile file = disk.open(path, isAligned() ? OpenMode.DIRECT_WRITE : OpenMode.WRITE)) {
      file.write(ByteBuffer.wrap(bytes), offset);
    }
  }

  /** Every chunk but a file's last bypasses the page cache, which the foreground reads need. */
  private boolean isAligned() {
    return offset % LocalDisk.BLOCK_SIZE == 0 && byteCount % LocalDisk.BLOCK_SIZE == 0;
  }

  public static void write(Encoder out, ChunkRequest request) {
    out.writeInt(request.fileIndex);
    out.writeLong(request.offset);
    out.writeInt(request.byteCount);
    out.writeNullable(request.localChecksum, Encoder::writeInt);
  }

  public static ChunkRequest read(Decoder in) {
    return new ChunkRequest(
        in.readInt(), in.readLong(), in.readInt(), in.readNullable(Decoder::readInt));
  }
}
