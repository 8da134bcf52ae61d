package io.rejoindb.platform.disk;

import static io.rejoindb.platform.disk.SystemCall.allocatePath;
import static io.rejoindb.platform.disk.SystemCall.checkResult;

import io.rejoindb.platform.disk.Disk.OpenMode;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A locked volume directory. Thread-safe.
 *
 * <p>The directory is opened once, and every file is reached through that descriptor ({@code
 * /proc/self/fd/N}). A directory that is later put at the same path is therefore never written to.
 */
public final class LocalDisk implements Disk, AutoCloseable {
  /** The alignment of direct I/O, and the largest sector that a torn write is assumed to damage. */
  public static final int BLOCK_SIZE = 4096;

  private static final int DIRECTORY_MODE = 0700;

  /** Linux writes changes back after 30 s by default. This leaves time for a slow disk. */
  private static final Duration MAX_WRITEBACK_DELAY = Duration.ofMinutes(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(LocalDisk.class);

  private final Path directory;
  private final PathHandle directoryHandle;
  private final Path handlePath;
  private @Nullable PathHandle fileLock;
  private boolean isLockedForWriting;
  private volatile boolean closed;

  private LocalDisk(Path directory, PathHandle directoryHandle) {
    this.directory = directory;
    this.directoryHandle = directoryHandle;
    this.handlePath = directoryHandle.getPath();
  }

  /**
   * Opens an existing directory and locks it, without waiting or writing anything. That excludes
   * every process on this host, and writers on other hosts. It also restricts the umask.
   *
   * @throws NoSuchFileException if {@code directory} is not a directory
   * @throws VolumeLockedException if another process, or another {@code LocalDisk}, holds the lock
   */
  public static LocalDisk lock(Path directory) throws IOException {
    PrivateFiles.restrictUmask();
    LocalDisk disk = openWithoutLock(directory);
    try {
      disk.directoryHandle.lockDirectory(directory);
      if (findAttributes(disk.resolve(LOCK_FILE))
          .filter(BasicFileAttributes::isRegularFile)
          .isPresent()) {
        disk.fileLock = PathHandle.lockFileForReading(disk.resolve(LOCK_FILE), directory);
      }
      return disk;
    } catch (IOException failure) {
      disk.close();
      throw failure;
    }
  }

  /** Opens an existing directory only for reading. Another process may be modifying it. */
  public static LocalDisk openWithoutLock(Path directory) throws IOException {
    if (!isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString(), null, "volume is not a directory");
    }
    return new LocalDisk(directory.toAbsolutePath(), PathHandle.openDirectory(directory));
  }

  /** Does the one-time work of the first {@link #lock} ahead of it. */
  public static void linkSystemCalls() {
    SystemCall.CLOSE.call(-1, 0);
  }

  /** Returns an absolute path that reaches {@code path} through the directory's descriptor. */
  public Path resolve(String path) {
    checkOpen();
    return handlePath.resolve(path);
  }

  private void checkOpen() {
    if (closed) {
      // The descriptor's number may already belong to another directory.
      throw new IllegalStateException("volume " + directory + " is closed");
    }
  }

  /**
   * Checks that the volume's path still leads to the directory that was opened.
   *
   * @throws IOException if the directory or its lock file was renamed, replaced or removed
   */
  public synchronized void checkAttached() throws IOException {
    Path lockFile = resolve(LOCK_FILE);
    directoryHandle.checkAttached(directory, "volume " + directory);
    if (fileLock != null) {
      fileLock.checkAttached(lockFile, directory.resolve(LOCK_FILE).toString());
    }
  }

  @Override
  public synchronized void lockForWriting() throws IOException {
    if (!isLockedForWriting) {
      releaseFileLock();
      fileLock = PathHandle.lockFile(resolve(LOCK_FILE), directory);
      isLockedForWriting = true;
    }
  }

  @Override
  public List<String> syncRecentChanges() throws IOException {
    return RecentChanges.syncTree(resolve(ROOT), Instant.now().minus(MAX_WRITEBACK_DELAY));
  }

  @Override
  public void restrictAccess(String path) throws IOException {
    // The dot makes the root a directory instead of the descriptor's symbolic link.
    if (!PrivateFiles.restrictTree(resolve(path).resolve("."))) {
      LOGGER.warn(
          "Other users can read files in {}, whose modes this user may not change",
          directory.resolve(path));
    }
  }

  /** Returns whether the file at {@code path} can be opened with {@code O_DIRECT}. */
  public boolean allowsDirectReads(String path) {
    return LocalFile.allowsDirectReads(resolve(path));
  }

  @Override
  public List<String> list(String path) throws IOException {
    return Directories.listChildren(resolve(path)).stream()
        .map(child -> child.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public boolean isDirectory(String path) throws IOException {
    return isDirectory(resolve(path));
  }

  private static boolean isDirectory(Path path) throws IOException {
    return findAttributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  /** Only ENOENT means absence. {@link Files#isDirectory} returns false for every I/O error. */
  private static Optional<BasicFileAttributes> findAttributes(Path path) throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public DiskFile open(String path, OpenMode mode) throws IOException {
    return LocalFile.open(resolve(path), path, mode);
  }

  @Override
  public void evictFromPageCache(String path) {
    try {
      PathHandle.evictFromPageCache(resolve(path));
    } catch (IOException _) {
      // The read that follows handles a file that cannot be opened.
    }
  }

  @Override
  public void createDirectory(String path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      checkResult(SystemCall.MKDIR.call(allocatePath(arena, resolve(path)), DIRECTORY_MODE), path);
    } catch (FileAlreadyExistsException exists) {
      if (!isDirectory(path)) {
        throw exists;
      }
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long source = allocatePath(arena, resolve(from));
      checkResult(SystemCall.RENAME.call(source, allocatePath(arena, resolve(to))), to);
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
    long availableBytes = resolve(ROOT).toFile().getUsableSpace();
    // The result is 0 if another thread has closed the descriptor since resolve.
    checkOpen();
    return availableBytes;
  }

  /** Returns the size of the file system, or 0 if it is unknown. */
  public long getTotalBytes() {
    return resolve(ROOT).toFile().getTotalSpace();
  }

  /** Releases the lock. Everything that uses a path from {@link #resolve} must be closed first. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      releaseFileLock();
      directoryHandle.close();
    }
  }

  private void releaseFileLock() {
    if (fileLock != null) {
      fileLock.close();
      fileLock = null;
    }
  }
}
