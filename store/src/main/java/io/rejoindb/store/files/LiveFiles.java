package io.rejoindb.store.files;

import io.rejoindb.platform.disk.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The files that a database's manifest refers to. */
public final class LiveFiles {
  private LiveFiles() {}

  public static List<String> listNames(RocksDB database) throws RocksDBException {
    return database.getLiveFiles(false).files.stream()
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .toList();
  }

  public static boolean isDataFile(String name) {
    return name.endsWith(".sst") || name.endsWith(".blob");
  }

  /**
   * Throws {@link CorruptDataException} if a table or blob file of the read-only {@code database}
   * is missing or truncated. RocksDB's own open checks no blob file.
   */
  public static void checkSizes(RocksDB database) throws IOException, RocksDBException {
    long actualBytes = 0;
    for (String name : listNames(database)) {
      try {
        actualBytes += isDataFile(name) ? Files.size(Path.of(database.getName(), name)) : 0;
      } catch (NoSuchFileException _) {
        throw new CorruptDataException("record store: " + name + " is missing");
      }
    }
    long expectedBytes =
        database.getLongProperty("rocksdb.live-sst-files-size")
            + database.getLongProperty("rocksdb.live-blob-file-size");
    if (actualBytes < expectedBytes) {
      throw new CorruptDataException(
          "record store: its table and blob files have %d bytes instead of %d"
              .formatted(actualBytes, expectedBytes));
    }
  }
}
