package io.rejoindb.storage;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.state.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The volume of a data replica: its durable state, log and state store.
 *
 * <p>Every method blocks. Writes ({@link #saveState}, {@link #setEntriesAside}, {@link
 * #appendEntries}), applies and maintenance may run concurrently with one another, each on one
 * thread at a time. Reads and exports may run on any thread.
 *
 * <p>After a {@link DiskFullException} the call may be repeated. After a {@link
 * CorruptDataException} the host calls {@link DataRepair#setCorruptDataAside}, closes the volume
 * and opens it again. An {@link ImageUnavailableException} ends only the transfer. Any other
 * failure is fatal.
 */
public final class Volume implements ImageProvider, Closeable {
  private final SharedVolumeState shared;
  private final Disk disk;
  private final VolumeRoot root;
  private final StateStore.Factory stores;
  private final StorageOptions options;
  private final LogRetention retention;
  private final FileVerifier verifier;
  private final ImageInstaller installer;
  private final DataRepair repair;
  private volatile boolean hasMaintenanceLackedSpace;

  private Volume(SharedVolumeState shared) {
    this.shared = shared;
    disk = shared.disk;
    root = shared.root;
    stores = shared.stores;
    options = shared.options;
    retention = shared.retention;
    verifier = new FileVerifier(shared);
    installer = new ImageInstaller(shared);
    repair = new DataRepair(shared);
  }

  /**
   * Opens the volume of {@code owner} or claims an empty one, syncs what it holds, and durably
   * opens a new generation. Corrupt data is set aside, and the volume then matches no membership.
   *
   * @param random draws the generation id; it is not used after this call
   * @throws VolumeRefusedException for any other volume, which is not modified
   */
  public static Volume open(
      Disk disk,
      VolumeOwner owner,
      StateStore.Factory stores,
      StorageOptions options,
      RandomGenerator random)
      throws IOException {
    return open(disk, owner, stores, options, random, Runnable::run, /* opensStore= */ true);
  }

  /**
   * Opens the volume, and scans its log on {@code executor} while this thread opens the store.
   *
   * @param opensStore if false, the volume acts as after {@link ImageInstaller#discardStore}, but
   *     keeps the store's files until an image replaces them
   */
  public static Volume open(
      Disk disk,
      VolumeOwner owner,
      StateStore.Factory stores,
      StorageOptions options,
      RandomGenerator random,
      Executor executor,
      boolean opensStore)
      throws IOException {
    VolumeRoot root = VolumeRoot.open(disk, owner, options.log().blockSize());
    ImageExport.deleteCheckpoints(disk);
    Volume volume =
        new Volume(
            new SharedVolumeState(
                disk, root, stores, options, random.nextLong(), executor, opensStore));
    try {
      volume.saveState(volume.getState().withNewGeneration(GenerationId.draw(random)));
      volume.shared.loadCorruptLog();
    } catch (IOException failure) {
      try (volume) {
        throw failure;
      }
    }
    return volume;
  }

  /** Returns the state that was saved last. */
  public DurableState getState() {
    return root.getIdentity().state();
  }

  /** Returns the log as it was when the volume was opened, or the last image was installed. */
  public LogSummary getLogSummary() {
    return shared.getData().summary();
  }

  /** Returns the corruption for which {@link #open} set the data aside, or null. */
  public @Nullable String getCorruptionFoundAtOpen() {
    return root.getCorruption();
  }

  public void saveState(DurableState state) throws IOException {
    root.saveState(state);
  }

  /** See {@link Log#append}. */
  public void appendEntries(List<LogEntry> entries) throws IOException {
    root.raiseFormat(stores.readFormat(entries));
    shared.getLog().append(entries);
    shared.markObsoleteLogs();
  }

  /**
   * Durably copies the entries from {@code firstIndex} on to a log in a directory of its own. The
   * call may be repeated.
   */
  public void setEntriesAside(LogIndex firstIndex) throws IOException {
    Log log = shared.getLog();
    LogPosition last = log.getRange().getLastPosition();
    String name =
        VolumeRoot.SET_ASIDE_PREFIX + "log-" + last.term() + "-" + firstIndex + "-" + last.index();
    disk.deleteRecursively(name);
    log.copySuffix(firstIndex, name, shared.drawSaltSeed());
    disk.syncDirectory(Disk.ROOT);
  }

  /** See {@link LogReader#readEntries}. */
  public List<LogEntry> readEntries(LogIndex firstIndex, LogIndex lastIndex, int maxByteCount)
      throws IOException {
    return shared.getLog().readEntries(firstIndex, lastIndex, maxByteCount);
  }

  /**
   * Applies committed entries. Only those of a term that this process leads may precede their
   * append.
   */
  public void applyEntries(List<LogEntry> entries) throws IOException {
    root.raiseFormat(stores.readFormat(entries));
    shared.getStore().apply(entries);
  }

  /** See {@link StateStore#measureBlockedReadNanos}. */
  public long measureBlockedReadNanos() {
    return shared.getStore().measureBlockedReadNanos();
  }

  /** Returns whether the volume has a log, all of which precedes format 5. Does not block. */
  public boolean hasOnlyEarlierFormats() {
    return !root.getFormat().isAtLeast(GroupFormat.EARLIEST_WRITTEN)
        && getLogSummary().lastPosition().isAfter(LogPosition.ZERO);
  }

  /**
   * Returns whether the store is more than a segment behind, and the free space may be too small to
   * flush the entries that the log already holds.
   */
  public boolean isStoreShortOfSpace() throws IOException {
    OpenData current = shared.getData();
    LogIndex appliedIndex = current.store().getAppliedState().position().index();
    if (current.log().getSizeBytesFrom(appliedIndex.next()) <= options.log().maxSegmentBytes()) {
      return false;
    }
    try (Closeable _ = shared.lockForReading()) {
      return shared.getLog().getSizeBytesFrom(shared.getStore().getFlushedIndex().next())
          > disk.getAvailableBytes();
    }
  }

  /** Asks compaction to keep the entries from {@code firstIndex} on; null lifts the request. */
  public void retainLog(@Nullable LogIndex firstIndex) {
    retention.setRequestedIndex(firstIndex);
  }

  /** Like {@link #retainLog}, for the index that {@code pin} returns at each compaction. */
  public void retainUnarchivedLog(Supplier<@Nullable LogIndex> pin) {
    retention.setArchivePin(pin);
  }

  /** Returns whether the spare that {@link #runMaintenance} prepares is used up, or must grow. */
  public boolean isMaintenanceDue() {
    return !shared.getLog().hasSpareSegment();
  }

  /** Returns whether the last {@link #runMaintenance} found the disk full. */
  public boolean hasMaintenanceLackedSpace() {
    return hasMaintenanceLackedSpace;
  }

  /**
   * Compacts the log, prepares its next segment and deletes replaced data. On a full disk it keeps
   * only the unflushed part of the log, so that the other segments can be reused.
   *
   * @return the log's base
   */
  public LogPosition runMaintenance() throws IOException {
    try (Closeable _ = shared.lockForReading()) {
      root.deleteReplacedData();
      Log log = shared.getLog();
      try {
        retention.compact(log, shared.getStore(), disk.getAvailableBytes());
        log.prepareSegment();
        log.saveMemberships(shared.getStore().getFlushedIndex().next());
        hasMaintenanceLackedSpace = false;
      } catch (DiskFullException full) {
        hasMaintenanceLackedSpace = true;
        log.compact(shared.getStore().getFlushedIndex(), 0);
      }
      return log.getRange().base();
    }
  }

  /**
   * Takes the place of {@link #runMaintenance} while the store waits for space: deletes the flushed
   * and the unused segments, which the log would otherwise keep for its own reuse.
   *
   * @return the log's base
   */
  public LogPosition deleteFlushedLog() throws IOException {
    try (Closeable _ = shared.lockForReading()) {
      root.deleteReplacedData();
      shared.getLog().reclaimSpace(shared.getStore().getFlushedIndex());
      return shared.getLog().getRange().base();
    }
  }

  /**
   * Frees the log that was kept for a larger store, and returns whether maintenance must follow. It
   * is for a quiet volume, and runs on the thread of {@link #runMaintenance}.
   */
  public boolean releaseSurplusLog() throws IOException {
    try (Closeable _ = shared.lockForReading()) {
      if (!retention.shrinkToTarget(shared.getStore().getSizeBytes())) {
        return false;
      }
      retention.compact(shared.getLog(), shared.getStore(), disk.getAvailableBytes());
      shared.getLog().reclaimSpace(LogIndex.ZERO);
      return true;
    } catch (DiskFullException full) {
      return true;
    }
  }

  @Override
  public ImageSource exportImage(boolean includeLog) throws IOException {
    ImageExport export = shared.createExport();
    try {
      History history = getState().history();
      Log log;
      try (Closeable _ = shared.lockForReading()) {
        if (history == null) {
          throw new ImageUnavailableException("the volume belongs to no history yet");
        }
        log = shared.getLog();
        export.createCheckpoint(shared.getStore());
      }
      ImageSource image = export.openImage(history.id(), log, includeLog);
      if (!history.equals(getState().history())) {
        throw new ImageUnavailableException("the history changed during the export");
      }
      return image;
    } catch (IOException failure) {
      try (export) {
        throw failure;
      }
    }
  }

  public FileVerifier getVerifier() {
    return verifier;
  }

  public ImageInstaller getInstaller() {
    return installer;
  }

  public DataRepair getRepair() {
    return repair;
  }

  /** Closes the log and the store. It does not release the disk's lock. */
  @Override
  public void close() throws IOException {
    shared.close();
  }

  /** Returns the highest format of any entry that the volume has stored. Any thread may call it. */
  public GroupFormat getFormat() {
    return root.getFormat();
  }
}
