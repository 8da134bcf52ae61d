package io.rejoindb.backup.export;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rejoindb.platform.disk.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The temporary files of one run of {@code import}, which no concurrent run shares. The directory
 * is created with its first file. Closing deletes it; after a kill, the next run does.
 */
public final class ScratchDirectory implements Closeable {
  private static final String NAME_PREFIX = "rejoindb-import.";
  private static final String LOCK_FILE_NAME = "lock";

  private final Path parent;
  private @Nullable Path directory;
  private @Nullable FileChannel lockFile;
  private int fileCount;

  public ScratchDirectory(Path parent) {
    this.parent = parent;
  }

  /** Returns a path that identifies {@code file} in every run, even if it is a temporary one. */
  static Path getStablePath(Path file) {
    Path path = file.toAbsolutePath().normalize();
    int parentIndex = path.getNameCount() - 2;
    return parentIndex >= 0 && path.getName(parentIndex).toString().startsWith(NAME_PREFIX)
        ? path.getName(parentIndex + 1)
        : path;
  }

  /** Returns the path for a new file, in a directory that only this user can read. */
  public Path allocateFile(String suffix) throws IOException {
    if (directory == null) {
      deleteAbandonedDirectories();
      directory = Files.createTempDirectory(parent, NAME_PREFIX);
      // No other run may find the file before it is locked.
      Path newFile = directory.resolve(LOCK_FILE_NAME + ".new");
      lockFile = FileChannel.open(newFile, CREATE_NEW, WRITE);
      var _ = lockFile.lock();
      Files.move(newFile, directory.resolve(LOCK_FILE_NAME));
    }
    return directory.resolve(fileCount++ + suffix);
  }

  @Override
  public void close() throws IOException {
    if (lockFile != null && directory != null) {
      // On NFS, an open file would keep its directory from being deleted.
      Files.deleteIfExists(directory.resolve(LOCK_FILE_NAME));
      lockFile.close();
      Directories.deleteTree(directory);
    }
  }

  private void deleteAbandonedDirectories() throws IOException {
    try (DirectoryStream<Path> others = Files.newDirectoryStream(parent, NAME_PREFIX + "*")) {
      for (Path other : others) {
        try {
          if (isAbandoned(other)) {
            Directories.deleteTree(other);
          }
        } catch (IOException | UncheckedIOException _) {
          // It is another user's, or another run is creating or deleting it.
        }
      }
    }
  }

  private static boolean isAbandoned(Path other) throws IOException {
    try (FileChannel file = FileChannel.open(other.resolve(LOCK_FILE_NAME), WRITE)) {
      return file.tryLock() != null;
    }
  }
}
