package io.rejoindb.topology;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes the files that gossip fills again, so that a failure is only logged. */
final class HintFiles {
  private static final Logger LOG = LoggerFactory.getLogger(HintFiles.class);

  private HintFiles() {}

  /** Returns the entries of {@code fileName}, or none if it is missing or invalid. */
  static <T> List<T> readList(Disk disk, String fileName, Function<Decoder, List<T>> reader) {
    try {
      return Decoder.decode(ByteBuffer.wrap(disk.readAllBytes(fileName)), reader);
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException | MalformedDataException e) {
      LOG.warn("ignoring the file {}: {}", fileName, e.getMessage());
      return List.of();
    }
  }

  /** Replaces {@code fileName} atomically, and returns whether that succeeded. */
  static boolean replaceFile(Disk disk, String fileName, String temporaryName, byte[] contents) {
    try {
      disk.delete(temporaryName);
      try (DiskFile file = disk.open(temporaryName, Disk.OpenMode.WRITE)) {
        file.write(ByteBuffer.wrap(contents), 0);
        file.sync();
      }
      disk.rename(temporaryName, fileName);
      disk.syncDirectory(Disk.ROOT);
      return true;
    } catch (IOException e) {
      LOG.warn("cannot write the file {}: {}", fileName, e.getMessage());
      return false;
    }
  }
}
