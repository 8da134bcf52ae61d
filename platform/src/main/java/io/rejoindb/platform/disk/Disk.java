package io.rejoindb.platform.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * The directory tree of one volume, with POSIX durability semantics.
 *
 * <p>Paths are relative to the volume's root ({@link #ROOT}) and use {@code /} as the separator.
 * File contents are durable only after {@link DiskFile#sync}; a created, renamed or deleted name is
 * durable only after {@link #syncDirectory} of its parent. An operation that needs space throws
 * {@link DiskFullException} when there is none. Whoever creates a {@code Disk} holds a lock that is
 * sufficient to read it.
 */
public interface Disk {
  /** The path of the volume's root directory. */
  String ROOT = "";

  /** An empty file in the root. Unlike a directory's lock, its lock reaches other hosts. */
  String LOCK_FILE = ".lock";

  /** How a file is opened. */
  enum OpenMode {
    /** Read-only, through the page cache. */
    READ,
    /** Read and write, through the page cache. Creates the file if it is missing. */
    WRITE,
    /** Read-only, bypassing the page cache. Offsets and lengths are multiples of the block size. */
    DIRECT_READ,
    /** {@link #WRITE}, bypassing the page cache, with the alignment of {@link #DIRECT_READ}. */
    DIRECT_WRITE
  }

  /** Returns the names in {@code directory} in ascending order. */
  List<String> list(String directory) throws IOException;

  /** Returns whether {@code path} is an existing directory. An I/O error is thrown. */
  boolean isDirectory(String path) throws IOException;

  /**
   * Opens a file.
   *
   * @throws NoSuchFileException if the file is missing and {@code mode} is read-only
   */
  DiskFile open(String path, OpenMode mode) throws IOException;

  /** Creates a directory whose parent exists. Does nothing if it exists already. */
  void createDirectory(String path) throws IOException;

  /** Atomically renames a file or directory within its parent, replacing a file at {@code to}. */
  void rename(String from, String to) throws IOException;

  /** Deletes a file or an empty directory. Does nothing if {@code path} is missing. */
  void delete(String path) throws IOException;

  /** Makes the names in {@code directory} durable. */
  void syncDirectory(String directory) throws IOException;

  /** Returns the free space. It only guides what is kept and copied, so a disk need not know it. */
  default long getAvailableBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Excludes all processes on other hosts, and creates {@link #LOCK_FILE} if it is missing. It
   * precedes the first write, and what was read before it may be outdated.
   *
   * @throws VolumeLockedException if a process on another host uses the volume
   */
  default void lockForWriting() throws IOException {}

  /**
   * Syncs the files and directories that another program, such as {@code cp}, may have left
   * unsynced. Returns their paths.
   */
  default List<String> syncRecentChanges() throws IOException {
    return List.of();
  }

  /** Makes {@code directory} and everything under it inaccessible to other users. */
  default void restrictAccess(String directory) throws IOException {}

  /**
   * Makes the next read of {@code path} reach the medium. It ignores a file that it cannot open.
   */
  default void evictFromPageCache(String path) throws IOException {}

  /** Deletes {@code path} and everything under it. Does nothing if {@code path} is missing. */
  default void deleteRecursively(String path) throws IOException {
    if (isDirectory(path)) {
      for (String name : list(path)) {
        deleteRecursively(join(path, name));
      }
    }
    delete(path);
  }

  /** Returns the contents of a small file. */
  default byte[] readAllBytes(String path) throws IOException {
    try (DiskFile file = open(path, OpenMode.READ)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(contents, 0);
      return contents.array();
    }
  }

  /** Returns the path of {@code name} within {@code directory}. */
  static String join(String directory, String name) {
    return directory.isEmpty() ? name : directory + "/" + name;
  }
}
