package io.rejoindb.storage;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sets the data of a {@link Volume} aside, and restores a log from it. The caller first stops every
 * other use of the volume, except for {@link #readCorruptLog}.
 */
public final class DataRepair {
  private final SharedVolumeState shared;
  private final Disk disk;
  private final VolumeRoot root;
  private final StateStore.Factory stores;
  private final StorageOptions options;

  DataRepair(SharedVolumeState shared) {
    this.shared = shared;
    disk = shared.disk;
    root = shared.root;
    stores = shared.stores;
    options = shared.options;
  }

  /** Returns the corrupt log that this volume's data has replaced, or null. */
  public @Nullable CorruptLog readCorruptLog() throws IOException {
    return CorruptLog.readRecord(
        disk, root.getIdentity(), shared.getLog().getRange().getLastPosition());
  }

  /**
   * Durably gives up the data, because it is corrupt or its history was replaced. The volume keeps
   * its term and matches no membership. Only {@link Volume#close} may follow; nothing is deleted.
   */
  public void setDataAside() throws IOException {
    shared.getLog().omitFinalMark();
    root.setDataAside();
  }

  /** Does what {@link #setDataAside} does, so that {@link ReplacedData} can undo it. */
  public void setReplacedDataAside() throws IOException {
    ReplacedData.saveState(disk, root.getIdentity());
    setDataAside();
  }

  /**
   * Does what {@link #setDataAside} does, and records the log's end. Without a leader the log may
   * be the last copy: if it is intact from index 1, only the store is set aside, and the volume
   * then equals one whose process ended before the first flush. Otherwise {@link #restoreLog} may
   * still use the data, also if the leader is lost later. Only {@link Volume#close} may follow.
   *
   * @param hasLeader whether the group has a serving leader, which can replace the data
   */
  public void setCorruptDataAside(boolean hasLeader) throws IOException {
    boolean mayBeLastCopy = !hasLeader && !shared.isClosed();
    boolean hasCorruptLog = mayBeLastCopy && !isLogIntact();
    if (mayBeLastCopy && !hasCorruptLog && canRebuildStore()) {
      shared.close();
      shared.getDataDirectory().setStoreAside();
    } else {
      CorruptLog.saveRecord(
          disk,
          root.getIdentity(),
          shared.getLog().getRange().getLastPosition(),
          /* isRestorable= */ hasCorruptLog || (hasLeader && !shared.isClosed()));
      shared.getLog().omitFinalMark();
      root.setCorruptDataAside();
    }
  }

  /**
   * Atomically replaces the data by a copy of a later, restorable {@link CorruptLog}, if any. The
   * volume gets the log's history but no generation, so it still matches no membership. Of a log
   * with a gap or without its tail it copies the intact prefix, and still reports the recorded end.
   * Only {@link Volume#close} may follow.
   */
  public void restoreLog() throws IOException {
    CorruptLog newest = readCorruptLog();
    CorruptLog log = newest == null ? null : newest.findRestorableLog();
    History history = log == null ? null : log.restorableHistory();
    if (newest == null
        || log == null
        || history == null
        || !isBehind(history, log.lastPosition())) {
      return;
    }
    disk.deleteRecursively(root.getStagingDirectory());
    LogPosition copiedEnd;
    boolean isCopied = false;
    try {
      DataDirectory staging = new DataDirectory(disk, root.getStagingDirectory());
      copiedEnd = log.copyLog(staging, stores, options.log(), shared.drawSaltSeed());
      isCopied = isBehind(history, copiedEnd);
    } finally {
      if (!isCopied) {
        disk.deleteRecursively(root.getStagingDirectory());
      }
    }
    if (isCopied) {
      newest = newest.keepUnknownEnds(disk, root.getIdentity(), log);
      root.switchToStagedData(root.getIdentity().state().withoutData().withHistory(history));
    }
    if (!isCopied || !Objects.equals(copiedEnd, log.lastPosition())) {
      newest.markUnrestorable(disk, log);
    }
  }

  /** A rebuild adopts the leader's history before it has the entries up to {@code end}. */
  private boolean isBehind(History history, @Nullable LogPosition end) {
    History own = root.getIdentity().state().history();
    return end != null
        && (own == null
            || (own.id().equals(history.id())
                && end.isAfter(shared.getLog().getRange().getLastPosition())));
  }

  /** A store that has applied nothing is not rebuilt, so that corruption cannot cause a loop. */
  private boolean canRebuildStore() {
    return shared.getLog().getRange().base().index().equals(LogIndex.ZERO)
        && shared.getData().summary().hasStore()
        && !shared.getStore().getAppliedState().position().equals(LogPosition.ZERO);
  }

  private boolean isLogIntact() throws IOException {
    try {
      shared.getLog().verifySegments(() -> false);
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }
}
