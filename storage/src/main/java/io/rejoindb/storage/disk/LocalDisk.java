package io.rejoindb.storage.disk;

import io.rejoindb.storage.disk.Disk.OpenMode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.stream.Stream;

/**
 * A locked volume directory on a local file system. Thread-safe.
 *
 * <p>The directory is opened once, and every file is reached through that descriptor ({@code
 * /proc/self/fd/N}). A directory that is later put at the same path is therefore never written to.
 */
public final class LocalDisk implements Disk, AutoCloseable {
  /** The alignment of direct I/O, and the largest sector that a torn write is assumed to damage. */
  public static final int BLOCK_SIZE = 4096;

  private final Path directory;
  private final int descriptor;
  private final Path handlePath;
  private volatile boolean closed;

  private LocalDisk(Path directory, int descriptor) {
    this.directory = directory;
    this.descriptor = descriptor;
    this.handlePath = Path.of("/proc/self/fd/" + descriptor);
  }

  /**
   * Opens an existing directory and takes its exclusive lock, without waiting or writing anything.
   *
   * @throws NoSuchFileException if {@code directory} is not a directory
   * @throws VolumeLockedException if another process, or another {@code LocalDisk}, holds the lock
   */
  public static LocalDisk lock(Path directory) throws IOException {
    LocalDisk disk = openWithoutLock(directory);
    try {
      if (!Libc.tryLock(disk.descriptor)) {
        throw new VolumeLockedException(
            "volume " + directory + " is locked by " + LockHolders.describeHolder(disk.handlePath));
      }
      return disk;
    } catch (IOException failure) {
      disk.close();
      throw failure;
    }
  }

  /** Opens an existing directory only for reading. Another process may be modifying it. */
  public static LocalDisk openWithoutLock(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString(), null, "volume is not a directory");
    }
    return new LocalDisk(directory.toAbsolutePath(), Libc.openDirectory(directory));
  }

  /** Does the one-time work of the first {@link #lock} ahead of it. */
  public static void linkSystemCalls() {
    Libc.close(-1);
  }

  /** Returns an absolute path that reaches {@code path} through the directory's descriptor. */
  public Path resolve(String path) {
    if (closed) {
      // The descriptor's number may already belong to another directory.
      throw new IllegalStateException("volume " + directory + " is closed");
    }
    return handlePath.resolve(path);
  }

  /**
   * Checks that the volume's path still leads to the directory that was opened.
   *
   * @throws IOException if the directory was renamed, replaced or removed
   */
  public void checkAttached() throws IOException {
    Object openedKey = readFileKey(resolve(ROOT));
    try {
      if (!openedKey.equals(readFileKey(directory))) {
        throw new IOException("volume " + directory + " was replaced by another directory");
      }
    } catch (NoSuchFileException missing) {
      throw new IOException("volume " + directory + " was renamed or removed", missing);
    }
  }

  /** Returns whether the file at {@code path} can be opened with {@code O_DIRECT}. */
  public boolean allowsDirectReads(String path) {
    return LocalFile.allowsDirectReads(resolve(path));
  }

  @Override
  public List<String> list(String path) throws IOException {
    try (Stream<Path> children = Files.list(resolve(path))) {
      return children.map(child -> child.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public boolean isDirectory(String path) {
    return Files.isDirectory(resolve(path));
  }

  @Override
  public DiskFile open(String path, OpenMode mode) throws IOException {
    return LocalFile.open(resolve(path), path, mode);
  }

  @Override
  public void createDirectory(String path) throws IOException {
    try {
      Files.createDirectory(resolve(path));
    } catch (FileAlreadyExistsException exists) {
      if (!isDirectory(path)) {
        throw exists;
      }
    } catch (IOException failure) {
      throw LocalFile.translateFailure(failure, path);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    try {
      Files.move(resolve(from), resolve(to), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw LocalFile.translateFailure(failure, to);
    }
  }

  @Override
  public void delete(String path) throws IOException {
    Files.deleteIfExists(resolve(path));
  }

  @Override
  public void syncDirectory(String path) throws IOException {
    try (FileChannel channel = FileChannel.open(resolve(path))) {
      channel.force(true);
    }
  }

  @Override
  public long getAvailableBytes() {
    return resolve(ROOT).toFile().getUsableSpace();
  }

  /** Releases the lock. Everything that uses a path from {@link #resolve} must be closed first. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      Libc.close(descriptor);
    }
  }

  private static Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
