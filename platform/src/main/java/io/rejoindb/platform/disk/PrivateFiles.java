package io.rejoindb.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps files from other users, those of the owner's group included. */
public final class PrivateFiles {
  private static final int GROUP_AND_OTHER_BITS = 0077;

  private PrivateFiles() {}

  /** Makes every file private that this process creates from now on. RocksDB has no other way. */
  public static void restrictUmask() {
    SystemCall.UMASK.call(GROUP_AND_OTHER_BITS, 0);
  }

  /** Returns false if the mode cannot be changed, as that of another user's mount point. */
  private static boolean restrictFile(Path path) throws IOException {
    int mode = (Integer) Files.getAttribute(path, "unix:mode");
    try {
      if ((mode & GROUP_AND_OTHER_BITS) != 0) {
        Files.setAttribute(path, "unix:mode", mode & ~GROUP_AND_OTHER_BITS);
      }
      return true;
    } catch (FileSystemException notPermitted) {
      return false;
    }
  }

  /** Returns whether no file under {@code path} remains accessible. Follows no symbolic link. */
  static boolean restrictTree(Path path) throws IOException {
    if (!Files.isDirectory(path, NOFOLLOW_LINKS) || !Files.isReadable(path)) {
      return Files.isSymbolicLink(path) || restrictFile(path);
    }
    boolean areChildrenPrivate = true;
    for (Path child : Directories.listChildren(path)) {
      areChildrenPrivate &= restrictTree(child);
    }
    return restrictFile(path) || areChildrenPrivate;
  }
}
