package io.rejoindb.storage.identity;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The two copies of a volume's identity. A save overwrites and syncs one and then the other, so a
 * crash leaves one intact, and damage to one copy never undoes a completed save. Overwriting in
 * place needs no free space, so a process can start on a full disk.
 */
public final class IdentityFiles {
  public static final List<String> COPY_NAMES = List.of("identity-a", "identity-b");
  private static final String TEMPORARY_NAME = "identity.tmp";
  private static final Set<String> NAMES_ON_EMPTY_VOLUME =
      Set.of("lost+found", Disk.LOCK_FILE, TEMPORARY_NAME);
  private static final int MAX_REPORTED_NAME_COUNT = 5;

  private final Disk disk;
  private final List<String> damagedNames;
  private volatile IdentityCopy latest;

  /** The copy to overwrite next. The other is intact, synced and at least as new. */
  private int nextCopy;

  private IdentityFiles(Disk disk, IdentityCopy latest, int nextCopy, List<String> damagedNames) {
    this.disk = disk;
    this.latest = latest;
    this.nextCopy = nextCopy;
    this.damagedNames = damagedNames;
  }

  /**
   * Reads the identity without modifying anything. Returns null if the volume is empty.
   *
   * @throws VolumeRefusedException if it is not empty and has no usable identity
   */
  public static @Nullable IdentityFiles read(Disk disk) throws IOException {
    List<String> names = disk.list(Disk.ROOT);
    if (NAMES_ON_EMPTY_VOLUME.containsAll(names)) {
      return null;
    }
    IdentityCopy latest = null;
    int latestCopy = 0;
    IOException readFailure = null;
    List<String> damagedNames = new ArrayList<>();
    for (int i = 0; i < COPY_NAMES.size(); i++) {
      String name = COPY_NAMES.get(i);
      IdentityCopy copy = null;
      try {
        copy = names.contains(name) ? readCopy(disk, name) : null;
      } catch (VolumeRefusedException refusal) {
        throw refusal;
      } catch (IOException failure) {
        // A file system with checksums reports damage as EIO. A completed save is in both copies.
        readFailure = failure;
      }
      if (copy == null) {
        damagedNames.add(name);
      } else if (latest != null && !latest.identity().owner().equals(copy.identity().owner())) {
        throw new VolumeRefusedException(
            "the identity copies disagree: "
                + latest.identity().owner()
                + ", and "
                + copy.identity().owner(),
            null);
      } else if (latest == null || copy.sequence() > latest.sequence()) {
        latest = copy;
        latestCopy = i;
      }
    }
    if (latest == null) {
      throw readFailure != null
          ? readFailure
          : new VolumeRefusedException(describeMissingIdentity(names), null);
    }
    return new IdentityFiles(disk, latest, 1 - latestCopy, List.copyOf(damagedNames));
  }

  /** Gives an empty volume its identity. A crash leaves it either empty or identified. */
  static IdentityFiles create(Disk disk, Identity identity, int blockSize) throws IOException {
    IdentityCopy first = new IdentityCopy(1, GroupFormat.INITIAL, identity);
    writeCopy(disk, TEMPORARY_NAME, first, blockSize);
    disk.rename(TEMPORARY_NAME, COPY_NAMES.getFirst());
    return new IdentityFiles(disk, first, 1, List.of());
  }

  public Identity getIdentity() {
    return latest.identity();
  }

  public GroupFormat getFormat() {
    return latest.format();
  }

  /** Returns the names of the copies that were missing or damaged when they were read. */
  public List<String> getDamagedNames() {
    return damagedNames;
  }

  /** Makes what was read durable, and ensures that both names exist. It precedes the first save. */
  void prepareForWriting() throws IOException {
    try (DiskFile file = disk.open(COPY_NAMES.get(1 - nextCopy), OpenMode.READ)) {
      file.sync();
    }
    disk.syncDirectory(Disk.ROOT);
    if (!disk.list(Disk.ROOT).contains(COPY_NAMES.get(nextCopy))) {
      disk.open(COPY_NAMES.get(nextCopy), OpenMode.WRITE).close();
      disk.syncDirectory(Disk.ROOT);
    }
  }

  /** Durably replaces both copies. It may be repeated after a {@link DiskFullException}. */
  void save(Identity identity, GroupFormat format, int blockSize) throws IOException {
    IdentityCopy saved = new IdentityCopy(latest.sequence() + 1, format, identity);
    for (int i = 0; i < COPY_NAMES.size(); i++) {
      writeCopy(disk, COPY_NAMES.get(nextCopy), saved, blockSize);
      nextCopy = 1 - nextCopy;
    }
    latest = saved;
  }

  private static @Nullable IdentityCopy readCopy(Disk disk, String name) throws IOException {
    if (disk.isDirectory(name)) {
      return null;
    }
    try (DiskFile file = disk.open(name, OpenMode.READ)) {
      ByteBuffer contents =
          ByteBuffer.allocate((int) Math.min(file.size(), IdentityCopy.MAX_FILE_BYTES));
      file.read(contents, 0);
      return IdentityCopy.decode(contents);
    }
  }

  private static void writeCopy(Disk disk, String name, IdentityCopy copy, int blockSize)
      throws IOException {
    try (DiskFile file = disk.open(name, OpenMode.WRITE)) {
      // Two real blocks hold the longest generation list, so the file does not grow later.
      file.write(copy.encode(2 * blockSize), 0);
      file.sync();
    }
  }

  private static String describeMissingIdentity(List<String> names) {
    if (COPY_NAMES.stream().anyMatch(names::contains)) {
      return "neither copy of the volume's identity " + COPY_NAMES + " is readable";
    }
    return "the volume has no identity and holds unrelated files, such as "
        + names.stream()
            .filter(name -> !NAMES_ON_EMPTY_VOLUME.contains(name))
            .limit(MAX_REPORTED_NAME_COUNT)
            .toList();
  }
}
