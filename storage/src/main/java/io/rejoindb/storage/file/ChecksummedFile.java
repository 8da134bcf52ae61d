package io.rejoindb.storage.file;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A small file that is replaced atomically: a CRC-32C of the rest, a version byte and one value.
 */
public record ChecksummedFile(Disk disk, String directory, String name, int formatVersion) {

  /** Durably replaces the file. */
  public <T> void writeValue(T value, BiConsumer<Encoder, T> writer) throws IOException {
    byte[] body =
        Encoder.encode(
            value,
            (out, _) -> {
              out.writeByte(formatVersion);
              writer.accept(out, value);
            });
    ByteBuffer contents = ByteBuffer.allocate(Integer.BYTES + body.length);
    contents.putInt(Checksums.compute(ByteBuffer.wrap(body))).put(body).flip();
    String temporaryPath = getTemporaryPath();
    // An existing file is overwritten, since another writer could take the space that it frees.
    try (DiskFile file = disk.open(temporaryPath, Disk.OpenMode.WRITE)) {
      file.write(contents, 0);
      if (file.size() > contents.limit()) {
        file.truncate(contents.limit());
      }
      file.sync();
    }
    disk.rename(temporaryPath, getPath());
    disk.syncDirectory(directory);
  }

  /** Allocates {@code byteCount} bytes, if they are free, for the next {@link #writeValue}. */
  public void reserveSpace(int byteCount) throws IOException {
    try (DiskFile file = disk.open(getTemporaryPath(), Disk.OpenMode.WRITE)) {
      if (file.size() < byteCount) {
        file.write(ByteBuffer.allocate(byteCount), 0);
      }
    } catch (DiskFullException _) {
      // writeValue then needs free space, like any other write.
    }
  }

  /** Returns null if the file does not exist. */
  public <T> @Nullable T readValue(Function<Decoder, T> reader) throws IOException {
    ByteBuffer contents;
    try {
      contents = ByteBuffer.wrap(disk.readAllBytes(getPath()));
    } catch (NoSuchFileException _) {
      return null;
    }
    if (contents.remaining() <= Integer.BYTES || contents.getInt() != Checksums.compute(contents)) {
      throw new CorruptDataException(getPath() + " fails its checksum");
    }
    int version = contents.get();
    if (version != formatVersion) {
      throw new IOException(
          getPath() + " has format version " + version + ", expected " + formatVersion);
    }
    return Decoder.decode(contents, reader);
  }

  private String getTemporaryPath() {
    return getPath() + ".new";
  }

  private String getPath() {
    return Disk.join(directory, name);
  }
}
