package io.rejoindb.storage.identity;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFullException;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The root directory of an owned volume: its identity, and the data directory that the identity
 * names. One thread at a time calls the methods that save, except for {@link #raiseFormat}.
 */
public final class VolumeRoot {
  static final String DATA_PREFIX = "data-";
  public static final String SET_ASIDE_PREFIX = "set-aside-";
  private static final Pattern DATA_NAME = Pattern.compile(DATA_PREFIX + "(\\d{1,18})");
  private static final Logger LOGGER = LoggerFactory.getLogger(VolumeRoot.class);

  /** What a data directory holds. */
  public interface DataFormat<T> {
    /** Fills the new, empty {@code directory}. */
    void create(String directory) throws IOException;

    /** Returns whether {@code directory} holds no more than {@link #create} writes. */
    boolean isUnused(String directory) throws IOException;

    /** Opens {@code directory}, or throws {@link CorruptDataException} with nothing left open. */
    T open(String directory) throws IOException;
  }

  private final Disk disk;
  private final IdentityFiles files;
  private final int blockSize;
  private volatile Identity identity;
  private @Nullable String corruption;

  private VolumeRoot(Disk disk, IdentityFiles files, int blockSize) {
    this.disk = disk;
    this.files = files;
    this.blockSize = blockSize;
    this.identity = files.getIdentity();
  }

  /**
   * Opens a volume of {@code owner}, or claims an empty one.
   *
   * @throws VolumeRefusedException for any other volume, which is not modified
   */
  public static VolumeRoot open(Disk disk, VolumeOwner owner, int blockSize) throws IOException {
    // The first read refuses a volume before the lock file is created on it.
    readOwnIdentity(disk, owner);
    disk.lockForWriting();
    IdentityFiles files = readOwnIdentity(disk, owner);
    disk.restrictAccess(Disk.ROOT);
    disk.syncRecentChanges();
    if (files == null) {
      files =
          IdentityFiles.create(disk, new Identity(owner, 1, false, DurableState.EMPTY), blockSize);
    }
    files.prepareForWriting();
    VolumeRoot root = new VolumeRoot(disk, files, blockSize);
    if (!files.getDamagedNames().isEmpty()) {
      LOGGER.warn("Repairing {} from the other identity copy", files.getDamagedNames());
      root.save(root.identity);
    }
    return root;
  }

  private static @Nullable IdentityFiles readOwnIdentity(Disk disk, VolumeOwner owner)
      throws IOException {
    IdentityFiles files = IdentityFiles.read(disk);
    if (files != null && !files.getIdentity().owner().equals(owner)) {
      VolumeOwner found = files.getIdentity().owner();
      throw new VolumeRefusedException(
          "the volume belongs to " + found + ", not to " + owner, found);
    }
    return files;
  }

  /**
   * Opens the data directory. If it is corrupt, sets it aside and opens a new, empty one.
   *
   * @throws DiskFullException after deleting the replaced and the staged data, so a retry may fit
   */
  public <T> T openData(DataFormat<T> format) throws IOException {
    try {
      return createAndOpen(format);
    } catch (CorruptDataException corrupt) {
      corruption = corrupt.getMessage();
      LOGGER.error("Setting {} aside: {}", identity.getDataDirectory(), corruption);
      setCorruptDataAside();
      return createAndOpen(format);
    } catch (DiskFullException full) {
      if (identity.dataCreated()) {
        // After an interrupted save, one identity copy still names the replaced directory.
        save(identity);
        deleteReplacedData();
        disk.deleteRecursively(getStagingDirectory());
      }
      throw full;
    }
  }

  public Identity getIdentity() {
    return identity;
  }

  /** Returns why {@link #openData} set the data aside, or null if it did not. */
  public @Nullable String getCorruption() {
    return corruption;
  }

  /** Returns the directory that {@link #switchToStagedData} makes the data directory. */
  public String getStagingDirectory() {
    return DATA_PREFIX + (identity.dataNumber() + 1);
  }

  public void saveState(DurableState state) throws IOException {
    checkInvariant(identity.dataCreated(), "no state is saved after the data was set aside", state);
    save(new Identity(identity.owner(), identity.dataNumber(), true, state));
  }

  /**
   * Makes every build that lacks {@code format} refuse the volume. It precedes the first write in
   * that format.
   */
  public void raiseFormat(GroupFormat format) throws IOException {
    if (!GroupFormat.LATEST.isAtLeast(format)) {
      throw new IOException(
          "the group has format %s, and this build supports formats up to %s"
              .formatted(format, GroupFormat.LATEST));
    }
    // Release 0.1.0 supports the earlier formats, but only under identity version 1.
    if (format.isAtLeast(GroupFormat.GROUP_SETTINGS) && !files.getFormat().isAtLeast(format)) {
      saveFormat(format);
    }
  }

  /** Saves the identity again if a copy has been damaged since. Any thread may call it. */
  public synchronized void repairIdentity() throws IOException {
    List<String> damagedNames;
    try {
      IdentityFiles stored = IdentityFiles.read(disk);
      damagedNames = stored == null ? IdentityFiles.COPY_NAMES : stored.getDamagedNames();
    } catch (VolumeRefusedException _) {
      damagedNames = IdentityFiles.COPY_NAMES;
    }
    if (!damagedNames.isEmpty()) {
      LOGGER.warn("Repairing {} from the identity in memory", damagedNames);
      save(identity);
      disk.syncDirectory(Disk.ROOT);
    }
  }

  /** Atomically makes the staging directory, which is durable, the data directory. */
  public void switchToStagedData() throws IOException {
    switchToStagedData(identity.state());
  }

  /** Like {@link #switchToStagedData()}, and saves {@code state} in the same step. */
  public void switchToStagedData(DurableState state) throws IOException {
    checkInvariant(
        identity.dataCreated(), "no image is installed after the data was set aside", identity);
    save(new Identity(identity.owner(), identity.dataNumber() + 1, true, state));
  }

  /**
   * Atomically gives up the data, the history and the generations, and keeps the term and vote. The
   * next {@link #openData} renames the directory; nothing is deleted.
   */
  public void setDataAside() throws IOException {
    giveUpData(identity.state().withoutData());
  }

  /** Like {@link #setDataAside}, but a recovery then waits for no other volume of this member. */
  public void setCorruptDataAside() throws IOException {
    giveUpData(identity.state().withoutCorruptData());
  }

  private void giveUpData(DurableState remainingState) throws IOException {
    if (identity.dataCreated()) {
      save(new Identity(identity.owner(), identity.dataNumber() + 1, false, remainingState));
    }
  }

  /**
   * Sets the data aside, and then makes the directory {@code name} the data, with {@code state}.
   */
  public void restoreSetAsideData(String name, DurableState state) throws IOException {
    setDataAside();
    renameDataDirectories();
    disk.rename(name, identity.getDataDirectory());
    disk.syncDirectory(Disk.ROOT);
    save(new Identity(identity.owner(), identity.dataNumber(), true, state));
  }

  /** Returns the name that the data directory {@code dataNumber} got when it was last set aside. */
  public static String findSetAsideDirectory(Disk disk, long dataNumber) throws IOException {
    String baseName = SET_ASIDE_PREFIX + dataNumber;
    String name = baseName;
    for (int suffix = 2; disk.isDirectory(baseName + "." + suffix); suffix++) {
      name = baseName + "." + suffix;
    }
    return name;
  }

  /** Deletes the data directories that installed images have replaced. */
  public void deleteReplacedData() throws IOException {
    Identity current = identity;
    if (!current.dataCreated()) {
      return;
    }
    for (String name : disk.list(Disk.ROOT)) {
      Matcher data = DATA_NAME.matcher(name);
      if (data.matches() && Long.parseLong(data.group(1)) < current.dataNumber()) {
        disk.deleteRecursively(name);
      }
    }
  }

  private <T> T createAndOpen(DataFormat<T> format) throws IOException {
    String directory = identity.getDataDirectory();
    if (!identity.dataCreated()) {
      if (disk.isDirectory(directory) && format.isUnused(directory)) {
        disk.deleteRecursively(directory);
      }
      renameDataDirectories();
      disk.createDirectory(directory);
      format.create(directory);
      disk.syncDirectory(directory);
      disk.syncDirectory(Disk.ROOT);
      save(new Identity(identity.owner(), identity.dataNumber(), true, identity.state()));
    }
    return format.open(directory);
  }

  /**
   * Sets every data directory aside. In a copy whose identity and data are from different moments,
   * one that looks replaced or staged may be the only one.
   */
  private void renameDataDirectories() throws IOException {
    List<String> names = disk.list(Disk.ROOT);
    for (String name : names) {
      Matcher data = DATA_NAME.matcher(name);
      if (data.matches()) {
        String target = SET_ASIDE_PREFIX + data.group(1);
        for (int suffix = 2; names.contains(target); suffix++) {
          target = SET_ASIDE_PREFIX + data.group(1) + "." + suffix;
        }
        disk.rename(name, target);
        disk.syncDirectory(Disk.ROOT);
      }
    }
  }

  public GroupFormat getFormat() {
    return files.getFormat();
  }

  private synchronized void saveFormat(GroupFormat format) throws IOException {
    if (!files.getFormat().isAtLeast(format)) {
      files.save(identity, format, blockSize);
    }
  }

  private synchronized void save(Identity updated) throws IOException {
    files.save(updated, files.getFormat(), blockSize);
    identity = updated;
  }
}
