package io.rejoindb.storage;

import io.rejoindb.consensus.codec.StateCodec;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.file.ChecksummedFile;
import io.rejoindb.storage.identity.Identity;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeRoot;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The data that a member has set aside because a forced recovery replaced its history. Its
 * directory keeps the volume's former state, so that it can become the volume's data again.
 */
public final class ReplacedData {
  private static final String FILE_NAME = "replaced-state";
  private static final int FORMAT_VERSION = 1;

  private ReplacedData() {}

  /** Stores the state in the data directory, which is about to be set aside. */
  static void saveState(Disk disk, Identity identity) throws IOException {
    if (identity.dataCreated() && identity.state().history() != null) {
      getFile(disk, identity.getDataDirectory())
          .writeValue(identity.state(), StateCodec::writeState);
    }
  }

  /**
   * Returns the names of the directories that {@link #restoreDirectory} accepts, with their states.
   */
  public static SortedMap<String, DurableState> listDirectories(Disk disk) throws IOException {
    SortedMap<String, DurableState> states = new TreeMap<>();
    for (String name : disk.list(Disk.ROOT)) {
      if (name.startsWith(VolumeRoot.SET_ASIDE_PREFIX) && disk.isDirectory(name)) {
        DurableState state = getFile(disk, name).readValue(StateCodec::readState);
        if (state != null) {
          states.put(name, state);
        }
      }
    }
    return states;
  }

  /**
   * Makes the directory {@code name} the data of a volume that is not in use, and sets the present
   * data aside in the same way. The volume keeps its term. A crash deletes neither directory.
   */
  public static void restoreDirectory(Disk disk, String name, StorageOptions options)
      throws IOException {
    IdentityFiles files = IdentityFiles.read(disk);
    DurableState saved = listDirectories(disk).get(name);
    if (files == null || saved == null) {
      throw new NoSuchFileException(name + " is not the data of a replaced history on this volume");
    }
    VolumeRoot root = VolumeRoot.open(disk, files.getIdentity().owner(), options.log().blockSize());
    DurableState current = root.getIdentity().state();
    saveState(disk, root.getIdentity());
    root.restoreSetAsideData(
        name,
        saved.term().isAfter(current.term())
            ? saved
            : saved.withVote(current.term(), current.votedFor()));
  }

  private static ChecksummedFile getFile(Disk disk, String directory) {
    return new ChecksummedFile(disk, directory, FILE_NAME, FORMAT_VERSION);
  }
}
