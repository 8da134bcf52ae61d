package io.rejoindb.storage;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.log.LogOptions;
import io.rejoindb.storage.log.LogRange;
import io.rejoindb.storage.log.LogReader;
import io.rejoindb.storage.state.AppliedState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The log and the state store in one data directory, which are always replaced together. */
record DataDirectory(Disk disk, String path) {
  private static final int COPY_BUFFER_BYTES = 1 << 20;

  private interface MembershipReader {
    List<MembershipEntry> readFrom(LogIndex firstIndex) throws IOException;
  }

  String getLogPath() {
    return Disk.join(path, "log");
  }

  /** Returns the store's path, after checking that the store exists. */
  String findStorePath() throws IOException {
    if (DiscardedStore.readMarker(this) != null) {
      throw new CorruptDataException(getStorePath() + ": " + DiscardedStore.DESCRIPTION);
    }
    if (!disk.isDirectory(getStorePath())) {
      throw new CorruptDataException(getStorePath() + " is missing");
    }
    return getStorePath();
  }

  String getStorePath() {
    return Disk.join(path, "store");
  }

  /** Durably copies the files of the closed store into the empty store of {@code target}. */
  void copyStoreTo(DataDirectory target) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(COPY_BUFFER_BYTES);
    for (String name : disk.list(getStorePath())) {
      try (DiskFile source = disk.open(Disk.join(getStorePath(), name), Disk.OpenMode.READ);
          DiskFile copy = disk.open(Disk.join(target.getStorePath(), name), Disk.OpenMode.WRITE)) {
        long sizeBytes = source.size();
        for (long offset = 0; offset < sizeBytes; offset += COPY_BUFFER_BYTES) {
          source.read(
              buffer.clear().limit((int) Math.min(COPY_BUFFER_BYTES, sizeBytes - offset)), offset);
          copy.write(buffer.flip(), offset);
        }
        copy.sync();
      }
    }
    disk.syncDirectory(target.getStorePath());
  }

  /** Durably renames the closed store, and deletes one that was set aside earlier. */
  void setStoreAside() throws IOException {
    disk.deleteRecursively(getSetAsideStorePath());
    disk.rename(getStorePath(), getSetAsideStorePath());
    disk.syncDirectory(path);
  }

  /** Like {@link #findStorePath}, but creates an empty store after {@link #setStoreAside}. */
  String findOrCreateStorePath() throws IOException {
    try {
      return findStorePath();
    } catch (CorruptDataException missing) {
      if (!disk.isDirectory(getSetAsideStorePath())) {
        throw missing;
      }
      disk.createDirectory(getStorePath());
      disk.syncDirectory(path);
      return getStorePath();
    }
  }

  private String getSetAsideStorePath() {
    return Disk.join(path, VolumeRoot.SET_ASIDE_PREFIX + "store");
  }

  /**
   * Returns whether the store has no file and the log no entry, as after an interrupted creation.
   */
  boolean isUnused(LogOptions options) throws IOException {
    if (disk.isDirectory(getStorePath()) && !disk.list(getStorePath()).isEmpty()) {
      return false;
    }
    try {
      LogRange range = LogReader.openReadOnly(disk, getLogPath(), options).getRange();
      return range.lastIndex().equals(LogIndex.ZERO);
    } catch (CorruptDataException _) {
      // A creation writes one segment, and records it only after its first batch.
      return !disk.isDirectory(getLogPath()) || disk.list(getLogPath()).size() <= 1;
    }
  }

  /**
   * Restarts {@code log} at {@code applied} if a leader flushed its store and ended before it had
   * synced those entries. The volume then equals one that has installed a snapshot. State and log
   * are written in order, so {@code state} still has that leader's term and its vote for itself.
   */
  static void alignLog(LogReader log, AppliedState applied, DurableState state) throws IOException {
    LogPosition position = applied.position();
    if (position.index().isAfter(log.getRange().lastIndex())
        && state.hasOwnVoteIn(position.term())) {
      log.restartAt(position);
    }
  }

  /**
   * Checks that {@code log} continues from {@code applied}, reads and verifies every entry that is
   * still to be applied, and returns what the core needs to know.
   */
  static LogSummary summarize(LogReader log, AppliedState applied) throws IOException {
    return createSummary(
        log, applied, firstIndex -> log.scanMemberships(firstIndex, log.getRange().lastIndex()));
  }

  /** Like {@link #summarize}, but leaves the verification of indexed entries to their replay. */
  static LogSummary summarizeFromIndex(Log log, AppliedState applied) throws IOException {
    return createSummary(log, applied, log::loadMemberships);
  }

  private static LogSummary createSummary(
      LogReader log, AppliedState applied, MembershipReader reader) throws IOException {
    LogRange range = log.getRange();
    // Only flushed entries are compacted, so after alignLog no crash explains this.
    if (!range.contains(applied.position())) {
      throw new CorruptDataException(
          "the store is at "
              + applied.position()
              + ", which is not in the log from "
              + range.base()
              + " to "
              + range.getPosition(range.lastIndex()));
    }
    List<MembershipEntry> memberships = new ArrayList<>();
    if (applied.membership() != null) {
      memberships.add(applied.membership());
    }
    LogIndex appliedIndex = applied.position().index();
    memberships.addAll(reader.readFrom(appliedIndex.next()));
    return new LogSummary(
        range.base(),
        range.termStarts(),
        range.lastIndex(),
        appliedIndex,
        memberships,
        applied.lineage(),
        true);
  }
}
