package io.rejoindb.storage;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.log.LogOptions;
import io.rejoindb.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** Entries, owners and file damage for storage tests. */
public final class Fixtures {
  public static final int BLOCK = LocalDisk.BLOCK_SIZE;
  public static final LogOptions SMALL_LOG =
      new LogOptions(BLOCK, 8 * BLOCK, 16 * BLOCK, 2 * BLOCK);
  public static final StorageOptions SMALL =
      new StorageOptions(SMALL_LOG, 8 * BLOCK, 8 * BLOCK, 64 * BLOCK, 16 * BLOCK, BLOCK);
  public static final ClusterId CLUSTER = new ClusterId(new UUID(1, 1));
  public static final History HISTORY = History.createInitial(new HistoryId(new UUID(2, 2)));

  private Fixtures() {}

  public static VolumeOwner createOwner(int group, int member) {
    return new VolumeOwner(
        CLUSTER, new GroupId(group), new MemberName("orders-" + group + "-" + member));
  }

  public static LogPosition createPosition(long term, long index) {
    return new LogPosition(new Term(term), new LogIndex(index));
  }

  /**
   * Creates the entries from {@code first} to {@code last}, whose payloads depend on the position.
   */
  public static List<LogEntry> createEntries(long term, long first, long last, int payloadBytes) {
    List<LogEntry> entries = new ArrayList<>();
    for (long index = first; index <= last; index++) {
      byte[] payload = new byte[payloadBytes];
      new SplittableRandom(term << 32 | index).nextBytes(payload);
      entries.add(new DataEntry(createPosition(term, index), payload));
    }
    return entries;
  }

  public static List<LogEntry> readAll(LogReader log) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    log.scanEntries(log.getRange().base().index().next(), entries::add);
    return entries;
  }

  public static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  public static List<Path> listSorted(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.sorted().toList();
    }
  }

  /** Returns every path under {@code directory} with its modification time and a content hash. */
  public static Map<Path, String> fingerprintTree(Path directory) throws IOException {
    Map<Path, String> tree = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        int hash = Files.isDirectory(path) ? 0 : Arrays.hashCode(Files.readAllBytes(path));
        tree.put(directory.relativize(path), Files.getLastModifiedTime(path) + " " + hash);
      }
    }
    return tree;
  }
}
