package io.rejoindb.store.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.platform.disk.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A manifest whose first invalid record has an unwritten sector, as after a power loss during an
 * append. RocksDB tolerates only a record that is too short. The records before it describe an
 * earlier state, which is usable if its files exist and the log reaches back to it.
 */
public final class TornManifest {
  private static final int SECTOR_BYTES = 512;

  // RocksDB's log format: blocks of fragments, each with a masked CRC, a length and a type.
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;
  private static final int CRC_MASK_DELTA = 0xa282ead8;
  private static final byte FULL_TYPE = 1;
  private static final byte LAST_TYPE = 4;

  private final Path file;
  private final byte[] intactBytes;

  private TornManifest(Path file, byte[] intactBytes) {
    this.file = file;
    this.intactBytes = intactBytes;
  }

  /** Returns the manifest of a closed store, or null unless it is torn. */
  public static @Nullable TornManifest find(Path storeDirectory) throws IOException {
    CurrentFileVerifier.verifyFile(storeDirectory);
    Path file =
        storeDirectory.resolve(
            Files.readString(storeDirectory.resolve("CURRENT"), ISO_8859_1).strip());
    byte[] bytes = Files.readAllBytes(file);
    ByteBuffer fields = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int intactLength = 0;
    for (int offset = 0; offset + HEADER_BYTES <= bytes.length; ) {
      int end = offset + HEADER_BYTES + fields.getChar(offset + LENGTH_OFFSET);
      if (end > bytes.length || fields.getInt(offset) != computeChecksum(bytes, offset, end)) {
        return hasUnwrittenSector(bytes, offset, Math.min(end, bytes.length))
            ? new TornManifest(file, Arrays.copyOf(bytes, intactLength))
            : null;
      }
      byte type = bytes[offset + TYPE_OFFSET];
      intactLength = type == FULL_TYPE || type == LAST_TYPE ? end : intactLength;
      int remainingBytes = Math.floorMod(-end, BLOCK_BYTES);
      offset = remainingBytes < HEADER_BYTES ? end + remainingBytes : end;
    }
    return null;
  }

  /** Fills the empty {@code directory} with the intact records, and links to the other files. */
  public void linkRepairedStore(Path directory) throws IOException {
    for (Path sibling : Directories.listChildren(file.toAbsolutePath().resolveSibling(""))) {
      Path target = directory.resolve(sibling.getFileName());
      if (sibling.getFileName().equals(file.getFileName())) {
        Files.write(target, intactBytes);
      } else {
        Files.createSymbolicLink(target, sibling);
      }
    }
  }

  /** Deletes a {@code directory} that {@link #linkRepairedStore} has filled. */
  public static void deleteLinkedStore(Path directory) throws IOException {
    for (Path link : Directories.listChildren(directory)) {
      Files.delete(link);
    }
    Files.delete(directory);
  }

  public void truncateFile() throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(intactBytes.length).force(true);
    }
  }

  private static int computeChecksum(byte[] bytes, int start, int end) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start + TYPE_OFFSET, end - start - TYPE_OFFSET);
    return Integer.rotateRight((int) crc.getValue(), 15) + CRC_MASK_DELTA;
  }

  /** Returns whether a sector of the fragment has only zeros from {@code start} on. */
  private static boolean hasUnwrittenSector(byte[] bytes, int start, int end) {
    return IntStream.rangeClosed(start / SECTOR_BYTES, (end - 1) / SECTOR_BYTES)
        .anyMatch(sector ->
            IntStream.range(
                    Math.max(start, sector * SECTOR_BYTES),
                    Math.min(bytes.length, (sector + 1) * SECTOR_BYTES))
                .allMatch(index -> bytes[index] == 0));
  }
}
