package io.rejoindb.server.lifecycle;

import io.rejoindb.platform.disk.NiceValues;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.slf4j.LoggerFactory;

/**
 * Lets requests run ahead of the optimizing compiler and of compactions on a saturated machine. C1
 * keeps its priority, because code is interpreted until C1 has run. See journal/site-handovers.md.
 */
final class ThreadPriorities {
  /**
   * By the kernel's thread name. Compactions keep more, because writes stop if they fall behind.
   */
  private static final Map<String, Integer> NICE_VALUES =
      Map.of("C2 CompilerThre", 10, "rocksdb:low", 5);

  /** Reading the threads' status would otherwise delay the rejoin. */
  private static final Duration START_DELAY = Duration.ofMillis(300);

  private ThreadPriorities() {}

  /** Runs {@link #lowerPriorities} on a new thread. The record store must be open. */
  static void lowerPrioritiesSoon() {
    Runnable task =
        () -> {
          try {
            Thread.sleep(START_DELAY);
            lowerPriorities();
          } catch (IOException | InterruptedException | RuntimeException failure) {
            LoggerFactory.getLogger(ThreadPriorities.class)
                .warn("Cannot lower the priority of background threads", failure);
          }
        };
    Thread.ofPlatform().name("priorities").daemon().start(task);
  }

  /** Lowers the priority of the background threads that exist now. It never raises one. */
  static void lowerPriorities() throws IOException {
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        ThreadStatus status = readStatus(task);
        int niceValue = NICE_VALUES.getOrDefault(status.name(), Integer.MIN_VALUE);
        if (niceValue > status.niceValue()) {
          NiceValues.setNiceValue(Integer.parseInt(task.toFile().getName()), niceValue);
        }
      }
    }
  }

  record ThreadStatus(String name, int niceValue) {}

  /** Reads a directory in {@code /proc/self/task}. The name is empty if the thread has ended. */
  static ThreadStatus readStatus(Path task) {
    try {
      String line = Files.readString(task.resolve("stat"));
      int nameEnd = line.lastIndexOf(')');
      // Field 19 of proc_pid_stat(5); the name is field 2.
      String niceField = line.substring(nameEnd).split(" ", -1)[17];
      return new ThreadStatus(
          line.substring(line.indexOf('(') + 1, nameEnd), Integer.parseInt(niceField));
    } catch (IOException e) {
      return new ThreadStatus("", 0);
    }
  }
}
