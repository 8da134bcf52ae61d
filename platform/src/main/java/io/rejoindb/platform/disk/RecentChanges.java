package io.rejoindb.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Syncs the recently changed part of a volume. Each sync flushes the device, so the rest is not.
 */
final class RecentChanges {
  private RecentChanges() {}

  /** Syncs what has changed after {@code startTime}, and returns its paths below {@code root}. */
  static List<String> syncTree(Path root, Instant startTime) throws IOException {
    List<String> paths = new ArrayList<>();
    // The dot makes the root a directory instead of the descriptor's symbolic link.
    collectChanges(root.resolve("."), Disk.ROOT, startTime, paths);
    for (String path : paths) {
      syncFile(root.resolve(path));
    }
    return paths;
  }

  private static void syncFile(Path file) throws IOException {
    FileChannel channel;
    try {
      channel = FileChannel.open(file);
    } catch (IOException _) {
      return; // Whoever needs an unreadable file reports it.
    }
    try (channel) {
      channel.force(true);
    }
  }

  private static void collectChanges(
      Path root, String path, Instant startTime, List<String> paths) {
    Path file = root.resolve(path);
    // Closing a descriptor of the lock file could release this process's lock.
    if (path.equals(Disk.LOCK_FILE)) {
      return;
    }
    try {
      if (Files.isDirectory(file, NOFOLLOW_LINKS)) {
        try (Stream<Path> children = Files.list(file)) {
          for (Path child : children.toList()) {
            collectChanges(root, Disk.join(path, child.getFileName().toString()), startTime, paths);
          }
        }
      } else if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
        return;
      }
      // A copy may keep the modification time, but not the status change time.
      if (((FileTime) Files.getAttribute(file, "unix:ctime")).toInstant().isAfter(startTime)) {
        paths.add(path);
      }
    } catch (IOException | UncheckedIOException _) {
      // As in syncFile.
    }
  }
}
