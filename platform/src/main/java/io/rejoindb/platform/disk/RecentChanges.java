package io.rejoindb.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Syncs the recently changed part of a volume. Each sync flushes the device, so the rest is not.
 */
final class RecentChanges {
  /** The kernel merges concurrent flushes, whereas serial syncs each wait for one. */
  private static final int THREAD_COUNT = 6;

  private RecentChanges() {}

  /** Syncs what has changed after {@code startTime}, and returns its paths below {@code root}. */
  static List<String> syncTree(Path root, Instant startTime) throws IOException {
    List<String> paths = new ArrayList<>();
    // The dot makes the root a directory instead of the descriptor's symbolic link.
    collectChanges(root.resolve("."), Disk.ROOT, startTime, paths);
    syncFiles(paths.stream().map(root::resolve).toList(), RecentChanges::syncFile);
    return paths;
  }

  interface FileSyncer {
    void syncFile(Path file) throws IOException;
  }

  /** Returns or throws once every sync has ended. Unlike pooled threads, these exit at once. */
  static void syncFiles(List<Path> files, FileSyncer syncer) throws IOException {
    List<Future<?>> syncs = new ArrayList<>();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("volume-sync").daemon().factory())) {
      for (Path file : files) {
        syncs.add(
            threads.submit(() -> {
              syncer.syncFile(file);
              return file;
            }));
      }
    }
    for (Future<?> sync : syncs) {
      switch (sync.state()) {
        case SUCCESS -> {}
        case FAILED ->
            throw sync.exceptionNow() instanceof IOException failure
                ? failure
                : new IOException("cannot sync the volume", sync.exceptionNow());
        case RUNNING, CANCELLED ->
            throw new InterruptedIOException("the volume's sync was interrupted");
      }
    }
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
