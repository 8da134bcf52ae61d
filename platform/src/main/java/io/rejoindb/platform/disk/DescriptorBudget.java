package io.rejoindb.platform.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Divides a process's file descriptors, so that no use can take those of another. */
public record DescriptorBudget(int limit) {
  /**
   * For the JVM and its jars, event loops, the log, authenticated peers, images, and connections
   * that have been accepted only to be refused.
   */
  private static final int RESERVED_COUNT = 160;

  /** RocksDB raises a lower {@code max_open_files} to this. */
  public static final int MIN_STORE_FILE_COUNT = 20;

  private static final int MIN_CONNECTION_COUNT = 8;
  private static final Pattern SOFT_LIMIT = Pattern.compile("Max open files +(\\d+)");

  /** Returns the budget of this process. The JVM has raised the soft limit to the hard one. */
  public static DescriptorBudget readCurrent() {
    // getrlimit would make the start of the network wait until the native calls are linked.
    try {
      String limits = Files.readString(Path.of("/proc/self/limits"));
      return new DescriptorBudget(
          Integer.parseInt(
              SOFT_LIMIT.matcher(limits).results().findFirst().orElseThrow().group(1)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns how many descriptors this process has open. */
  public static int countOpenDescriptors() {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return (int) descriptors.count();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns how many table and blob files the record store keeps open. */
  public int getStoreFileCount() {
    return Math.max(MIN_STORE_FILE_COUNT, (limit - RESERVED_COUNT) / 8);
  }

  public int getHttpConnectionCount() {
    return Math.clamp((limit - RESERVED_COUNT) / 16, MIN_CONNECTION_COUNT, 128);
  }

  /** Returns how many connections of the peer port may be unauthenticated. */
  public int getHandshakeCount() {
    return Math.clamp((limit - RESERVED_COUNT) / 8, MIN_CONNECTION_COUNT, 512);
  }

  public int getClientConnectionCount() {
    int assignedCount =
        RESERVED_COUNT + getStoreFileCount() + getHttpConnectionCount() + getHandshakeCount();
    return Math.max(limit - assignedCount, MIN_CONNECTION_COUNT);
  }
}
