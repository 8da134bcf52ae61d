package io.rejoindb.platform.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** An open file or directory. Closing it releases its {@code flock}. */
record PathHandle(int descriptor) {
  private static final int LOCK_SH = 1;
  private static final int LOCK_EX = 2;
  private static final int LOCK_NB = 4;
  private static final int POSIX_FADV_DONTNEED = 4;

  static PathHandle openDirectory(Path directory) throws IOException {
    return openPath(directory, SystemCall.O_RDONLY);
  }

  /** Locks {@code file} of {@code volume}, and creates it if it is missing. */
  static PathHandle lockFile(Path file, Path volume) throws IOException {
    return openLocked(file, SystemCall.O_RDWR | SystemCall.O_CREAT, LOCK_EX, volume);
  }

  /** Takes a shared lock, for which NFS requires no write access. */
  static PathHandle lockFileForReading(Path file, Path volume) throws IOException {
    return openLocked(file, SystemCall.O_RDONLY, LOCK_SH, volume);
  }

  /** Drops the clean pages of {@code file}, if its file system supports that. */
  static void evictFromPageCache(Path file) throws IOException {
    PathHandle handle = openPath(file, SystemCall.O_RDONLY);
    SystemCall.POSIX_FADVISE.call(handle.descriptor, 0, 0, POSIX_FADV_DONTNEED);
    handle.close();
  }

  private static PathHandle openPath(Path path, int flags) throws IOException {
    int result = SystemCall.openPath(path, flags);
    return new PathHandle((int) SystemCall.checkResult(result, path.toString()));
  }

  private static PathHandle openLocked(Path file, int flags, int operation, Path volume)
      throws IOException {
    PathHandle handle = openPath(file, flags);
    try {
      handle.acquireLock(operation, volume);
      return handle;
    } catch (IOException failure) {
      handle.close();
      throw failure;
    }
  }

  /** Locks this handle of {@code volume}. On a network file system it excludes no other host. */
  void lockDirectory(Path volume) throws IOException {
    acquireLock(LOCK_EX, volume);
  }

  private void acquireLock(int operation, Path volume) throws IOException {
    long result = SystemCall.FLOCK.call(descriptor, operation | LOCK_NB);
    if (result == -SystemCall.EWOULDBLOCK) {
      throw new VolumeLockedException(
          "volume " + volume + " is locked by " + LockHolders.describeHolder(getPath()));
    }
    SystemCall.checkResult(result, "the lock of " + volume);
  }

  /** Returns a path that reaches the open inode through its descriptor. */
  Path getPath() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  /** Throws unless {@code path}, which the message calls {@code name}, is the open inode. */
  void checkAttached(Path path, String name) throws IOException {
    Object openedKey = readFileKey(getPath());
    try {
      if (!openedKey.equals(readFileKey(path))) {
        throw new IOException(name + " was replaced");
      }
    } catch (NoSuchFileException missing) {
      throw new IOException(name + " was renamed or removed", missing);
    }
  }

  void close() {
    SystemCall.CLOSE.call(descriptor, 0);
  }

  private static Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
