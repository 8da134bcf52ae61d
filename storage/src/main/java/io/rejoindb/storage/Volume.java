package io.rejoindb.storage;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.platform.disk.ReadErrors;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.image.ImageManifest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The volume of a data replica: its durable state, log and state store.
 *
 * <p>Every method blocks. The methods fall into four groups that may run concurrently with one
 * another, each on one thread at a time: {@link #saveState}, {@link #setEntriesAside} and {@link
 * #appendEntries}; {@link #applyEntries} and {@link #discardStore}; {@link #runMaintenance}; {@link
 * #beginImport}, {@link #abandonImport} and {@link #discardImage}. Reads and exports may run on any
 * thread. {@link #installImage} excludes the first, second and fourth group.
 *
 * <p>After a {@link DiskFullException} the call may be repeated. After a {@link
 * CorruptDataException} the host calls {@link #setCorruptDataAside}, closes the volume and opens it
 * again. An {@link ImageUnavailableException} ends only the transfer. Any other failure is fatal.
 */
public final class Volume implements ImageProvider, Closeable {
  private static final String RECOVERY_PIN = "recovery";

  private final Disk disk;
  private final VolumeRoot root;
  private final StateStore.Factory stores;
  private final StorageOptions options;
  private final Executor openExecutor;
  private final AtomicLong nextSaltSeed;
  private final AtomicLong exportCount = new AtomicLong();
  private final AtomicLong recoveryPinCount = new AtomicLong();
  private final LogRetention retention;
  private final LogFormatScanner formatScanner = new LogFormatScanner();

  /** Written to replace or close {@link #data}; read by background work that uses its store. */
  private final ReadWriteLock dataLock = new ReentrantReadWriteLock();

  private volatile OpenData data;
  private volatile @Nullable LogSummary stagedSummary;
  private volatile GroupFormat stagedFormat = GroupFormat.INITIAL;
  private volatile LogIndex commitIndex = LogIndex.ZERO;

  /** The pins that keep the whole log until a damaged store is replaced or verified. */
  private final Set<String> damagedStorePins = ConcurrentHashMap.newKeySet();

  /** The record for {@link #markObsoleteLogs}, cached so that an append reads no file. */
  private volatile @Nullable CorruptLog corruptLog;

  private boolean closed;

  private Volume(
      Disk disk,
      VolumeRoot root,
      StateStore.Factory stores,
      StorageOptions options,
      long saltSeed,
      Executor openExecutor,
      boolean opensStore)
      throws IOException {
    this.disk = disk;
    this.root = root;
    this.stores = stores;
    this.options = options;
    this.openExecutor = openExecutor;
    this.nextSaltSeed = new AtomicLong(saltSeed);
    this.retention = new LogRetention(options);
    this.data = root.openData(new ReplicaDataFormat(opensStore));
    if (!opensStore) {
      retention.pin(RECOVERY_PIN, LogIndex.ZERO);
      damagedStorePins.add(RECOVERY_PIN);
    }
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
   * @param opensStore if false, the volume acts as after {@link #discardStore}, but keeps the
   *     store's files until an image replaces them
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
        new Volume(disk, root, stores, options, random.nextLong(), executor, opensStore);
    try {
      volume.saveState(volume.getState().withNewGeneration(GenerationId.draw(random)));
      volume.corruptLog = CorruptLog.readRecord(disk, root.getIdentity(), LogPosition.ZERO);
      volume.markObsoleteLogs();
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
    return data.summary();
  }

  /** Returns the corruption for which {@link #open} set the data aside, or null. */
  public @Nullable String getCorruptionFoundAtOpen() {
    return root.getCorruption();
  }

  /** Returns the corrupt log that this volume's data has replaced, or null. */
  public @Nullable CorruptLog readCorruptLog() throws IOException {
    return CorruptLog.readRecord(disk, root.getIdentity(), data.log().getRange().getLastPosition());
  }

  public void saveState(DurableState state) throws IOException {
    root.saveState(state);
  }

  /** See {@link Log#append}. */
  public void appendEntries(List<LogEntry> entries) throws IOException {
    root.raiseFormat(stores.readFormat(entries));
    data.log().append(entries);
    markObsoleteLogs();
  }

  private void markObsoleteLogs() throws IOException {
    CorruptLog recorded = corruptLog;
    if (recorded != null) {
      corruptLog =
          recorded.markObsoleteLogs(disk, getState(), data.log().getRange().getLastPosition());
    }
  }

  /**
   * Durably copies the entries from {@code firstIndex} on to a log in a directory of its own. The
   * call may be repeated.
   */
  public void setEntriesAside(LogIndex firstIndex) throws IOException {
    Log log = data.log();
    LogPosition last = log.getRange().getLastPosition();
    String name =
        VolumeRoot.SET_ASIDE_PREFIX + "log-" + last.term() + "-" + firstIndex + "-" + last.index();
    disk.deleteRecursively(name);
    log.copySuffix(firstIndex, name, nextSaltSeed.incrementAndGet());
    disk.syncDirectory(Disk.ROOT);
  }

  /** See {@link LogReader#readEntries}. */
  public List<LogEntry> readEntries(LogIndex firstIndex, LogIndex lastIndex, int maxByteCount)
      throws IOException {
    return data.log().readEntries(firstIndex, lastIndex, maxByteCount);
  }

  /**
   * Applies committed entries. Only those of a term that this process leads may precede their
   * append, and only if {@link #canApplyBeforeSync}.
   */
  public void applyEntries(List<LogEntry> entries) throws IOException {
    root.raiseFormat(stores.readFormat(entries));
    data.store().apply(entries);
  }

  /** Calls {@link LogFormatScanner#scanFormat} for the unapplied entries, on any thread. */
  public @Nullable GroupFormat scanUnappliedFormat() throws IOException {
    try (Closeable _ = lockOpenData(dataLock.readLock())) {
      return formatScanner.scanFormat(
          data.log(), data.store().getAppliedState().position(), stores);
    }
  }

  /** Release 0.1.0 takes a store that is ahead of its log for corrupt. Does not block. */
  public boolean canApplyBeforeSync() {
    return !root.allowsFirstRelease();
  }

  /**
   * Returns whether the store is more than a segment behind, and the free space may be too small to
   * flush the entries that the log already holds.
   */
  public boolean isStoreShortOfSpace() throws IOException {
    OpenData current = data;
    LogIndex appliedIndex = current.store().getAppliedState().position().index();
    if (current.log().getSizeBytesFrom(appliedIndex.next()) <= options.log().maxSegmentBytes()) {
      return false;
    }
    try (Closeable _ = lockOpenData(dataLock.readLock())) {
      return data.log().getSizeBytesFrom(data.store().getFlushedIndex().next())
          > disk.getAvailableBytes();
    }
  }

  /** Tells imports that the log's entries up to {@code index} are committed. Does not block. */
  public void markCommitted(LogIndex index) {
    commitIndex = index;
  }

  /** Asks compaction to keep the entries from {@code firstIndex} on; null lifts the request. */
  public void retainLog(@Nullable LogIndex firstIndex) {
    retention.setRequestedIndex(firstIndex);
  }

  /** Returns whether a segment roll has used up the spare that {@link #runMaintenance} prepares. */
  public boolean isMaintenanceDue() {
    return !data.log().hasSpareSegment();
  }

  /**
   * Compacts the log, prepares its next segment and deletes replaced data. On a full disk it keeps
   * only the unflushed part of the log, so that the other segments can be reused.
   *
   * @return the log's base
   */
  public LogPosition runMaintenance() throws IOException {
    try (Closeable _ = lockOpenData(dataLock.readLock())) {
      root.deleteReplacedData();
      Log log = data.log();
      try {
        retention.compact(log, data.store(), disk.getAvailableBytes());
        log.prepareSegment();
        log.saveMemberships(data.store().getFlushedIndex().next());
      } catch (DiskFullException full) {
        log.compact(data.store().getFlushedIndex(), 0);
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
    try (Closeable _ = lockOpenData(dataLock.readLock())) {
      root.deleteReplacedData();
      data.log().reclaimSpace(data.store().getFlushedIndex());
      return data.log().getRange().base();
    }
  }

  /**
   * Frees the log that was kept for a larger store, and returns whether maintenance must follow. It
   * is for a quiet volume, and runs on the thread of {@link #runMaintenance}.
   */
  public boolean releaseSurplusLog() throws IOException {
    try (Closeable _ = lockOpenData(dataLock.readLock())) {
      if (!retention.shrinkToTarget(data.store().getSizeBytes())) {
        return false;
      }
      retention.compact(data.log(), data.store(), disk.getAvailableBytes());
      data.log().reclaimSpace(LogIndex.ZERO);
      return true;
    } catch (DiskFullException full) {
      return true;
    }
  }

  @Override
  public ImageSource exportImage(boolean includeLog) throws IOException {
    ImageExport export = new ImageExport(disk, stores, retention, exportCount.incrementAndGet());
    try {
      History history = getState().history();
      Log log;
      try (Closeable _ = lockOpenData(dataLock.readLock())) {
        if (history == null) {
          throw new ImageUnavailableException("the volume belongs to no history yet");
        }
        log = data.log();
        export.createCheckpoint(data.store());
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

  /**
   * Verifies the log and the store as they are on the disk, and repairs a damaged identity copy. It
   * may run on any thread.
   *
   * @param isCancelled is polled between files, and skips the rest
   */
  public void verifyFiles(BooleanSupplier isCancelled) throws IOException {
    Set<String> earlierPins = Set.copyOf(damagedStorePins);
    evictMetadata();
    var _ = verifyCheckpoint(_ -> isCancelled.getAsBoolean());
    data.log().verifySegments(isCancelled);
    releasePins(earlierPins, isCancelled);
  }

  /**
   * Verifies that an empty member can copy all entries from this volume. It drops corrupt segments
   * that an intact store has flushed, and keeps a whole log in place of a corrupt or unreadable
   * store. It may run on any thread, and {@link #runMaintenance} then reports the log's base.
   *
   * @param requiresStore whether a corrupt store fails it even beside a whole log
   */
  public void verifyForRecovery(boolean requiresStore, BooleanSupplier isCancelled)
      throws IOException {
    Log log = data.log();
    boolean isStoreIntact = true;
    // The checkpoint's flush would let maintenance compact the log.
    String pin = RECOVERY_PIN + recoveryPinCount.incrementAndGet();
    retention.pin(pin, LogIndex.ZERO);
    try {
      var _ = verifyCheckpoint(_ -> isCancelled.getAsBoolean());
    } catch (IOException failure) {
      ReadErrors.throwUnlessDamage(failure);
      if (requiresStore || log.getRange().base().index().isAfter(LogIndex.ZERO)) {
        throw failure;
      }
      isStoreIntact = false;
      damagedStorePins.add(pin);
    } finally {
      if (isStoreIntact) {
        retention.unpin(pin);
      }
    }
    try {
      log.verifySegments(isCancelled);
    } catch (CorruptDataException corrupt) {
      if (!isStoreIntact) {
        throw corrupt;
      }
      try (Closeable _ = lockOpenData(dataLock.readLock())) {
        data.log().compact(data.store().getFlushedIndex(), 0);
      }
      log.verifySegments(isCancelled);
    }
  }

  /**
   * Does what {@link #verifyFiles} does, but skips the files that the store deletes meanwhile. It
   * keeps no file or entry from being deleted, so {@code isCancelled} may pause for any time.
   *
   * @param random orders the files, so that interrupted calls do not all read the same ones
   */
  public void scrubFiles(BooleanSupplier isCancelled, RandomGenerator random) throws IOException {
    Set<String> earlierPins = Set.copyOf(damagedStorePins);
    evictMetadata();
    List<String> names = new ArrayList<>();
    // Each name is collected, and so excluded.
    String directory = verifyCheckpoint(names::add);
    Collections.shuffle(names, random);
    data.log().verifySegments(isCancelled);
    for (String name : names) {
      if (isCancelled.getAsBoolean()) {
        return;
      }
      try {
        stores.verifyFile(disk, Disk.join(directory, name));
      } catch (IOException failure) {
        // The store renames an obsolete file before it truncates it.
        try (Closeable _ = lockOpenData(dataLock.readLock())) {
          if (directory.equals(getStorePath())
              && disk.isDirectory(directory)
              && disk.list(directory).contains(name)) {
            throw failure;
          }
        }
      }
    }
    releasePins(earlierPins, isCancelled);
  }

  /** A cancelled verification has skipped files, so it releases none of {@code pins}. */
  private void releasePins(Set<String> pins, BooleanSupplier isCancelled) {
    if (!pins.isEmpty() && !isCancelled.getAsBoolean()) {
      pins.forEach(retention::unpin);
      damagedStorePins.removeAll(pins);
    }
  }

  /**
   * Evicts the files that are verified without direct I/O. A recovery does not, since their cached
   * pages may be the group's last intact copy.
   */
  private void evictMetadata() throws IOException {
    for (String name : IdentityFiles.COPY_NAMES) {
      disk.evictFromPageCache(name);
    }
    try (Closeable _ = lockOpenData(dataLock.readLock())) {
      if (disk.isDirectory(getStorePath())) {
        for (String name : disk.list(getStorePath())) {
          if (stores.isMetadataFile(name)) {
            disk.evictFromPageCache(Disk.join(getStorePath(), name));
          }
        }
      }
    }
  }

  /** Repairs the identity, verifies a temporary checkpoint, and returns the path of its store. */
  private String verifyCheckpoint(Predicate<String> isExcluded) throws IOException {
    root.repairIdentity();
    try (var export = new ImageExport(disk, stores, retention, exportCount.incrementAndGet())) {
      String storePath;
      try (Closeable _ = lockOpenData(dataLock.readLock())) {
        storePath = getStorePath();
        export.createCheckpoint(data.store());
      }
      export.verifyCheckpoint(isExcluded);
      return storePath;
    }
  }

  private String getStorePath() {
    return new DataDirectory(disk, root.getIdentity().getDataDirectory()).getStorePath();
  }

  /** Starts to stage {@code source}, replacing a staged image and reusing its matching chunks. */
  public ImageImport beginImport(ImageSource source) throws IOException {
    return beginImport(source, Runnable::run);
  }

  /**
   * Starts to stage {@code source}, and verifies each file that is complete on {@code executor}.
   */
  public ImageImport beginImport(ImageSource source, Executor executor) throws IOException {
    stagedSummary = null;
    DataDirectory staging = new DataDirectory(disk, root.getStagingDirectory());
    return new ImageImport(
        source,
        staging,
        stores,
        new StagedStoreVerifier(stores, disk, staging.getStorePath(), executor),
        options,
        estimateSetAsideBytes(source.getManifest()),
        nextSaltSeed.incrementAndGet(),
        this::computeCommittedState,
        (summary, format) -> {
          stagedFormat = format;
          stagedSummary = summary;
        });
  }

  /** Deletes the staged image or the remains of an import, if there are any. */
  public void discardImage() throws IOException {
    stagedSummary = null;
    disk.deleteRecursively(root.getStagingDirectory());
  }

  /** Deletes what an import that ran out of space has staged, and measures the shortage. */
  public FetchResult.NoSpace abandonImport(ImageManifest manifest) throws IOException {
    discardImage();
    long imageBytes = manifest.sumFileBytes();
    try (Closeable _ = lockOpenData(dataLock.readLock())) {
      return new FetchResult.NoSpace(
          manifest.historyId(),
          manifest.log().base(),
          imageBytes + options.computeReserveBytes(imageBytes) + estimateSetAsideBytes(manifest),
          disk.getAvailableBytes(),
          data.store().getFileBytes()
              + data.log()
                  .computeReclaimableBytes(data.store().getAppliedState().position().index()));
    }
  }

  /**
   * Atomically deletes the store, and compacts the log up to the applied state. That state, the
   * identity and the log's end stay. Until an image is installed, the volume applies and exports
   * nothing.
   */
  public void discardStore() throws IOException {
    try (Closeable _ = lockOpenData(dataLock.writeLock())) {
      DataDirectory directory = new DataDirectory(disk, root.getIdentity().getDataDirectory());
      OpenData previous = data;
      // On a full disk, this makes room for the marker even if none could be reserved.
      previous.log().reclaimSpace(previous.store().getFlushedIndex());
      data =
          new OpenData(
              previous.log(),
              DiscardedStore.writeMarker(directory, previous.store().getAppliedState()),
              previous.summary().withoutStore());
      previous.store().close();
      disk.deleteRecursively(directory.getStorePath());
      data.log().reclaimSpace(data.store().getFlushedIndex());
    }
  }

  /** Atomically replaces the log and the store by the image that was staged last. */
  public void installImage() throws IOException {
    installImage(() -> false);
  }

  /**
   * Installs the image, and repeats its opening while the disk is full.
   *
   * @param waitForSpace pauses, and returns whether to try again
   */
  public void installImage(BooleanSupplier waitForSpace) throws IOException {
    LogSummary expected = stagedSummary;
    checkInvariant(
        expected != null, "an image is staged before it is installed", root.getStagingDirectory());
    try (Closeable _ = lockOpenData(dataLock.writeLock())) {
      root.raiseFormat(stagedFormat);
      root.switchToStagedData();
      stagedSummary = null;
      close();
      data = openInstalledData(waitForSpace);
      closed = false;
      releasePins(Set.copyOf(damagedStorePins), () -> false);
      // Without its end mark, a damaged last batch looks torn, but the core counts on every entry.
      if (!data.summary().equals(expected)) {
        throw new CorruptDataException(
            "the installed image is " + data.summary() + ", but " + expected + " was staged");
      }
      markObsoleteLogs();
    }
  }

  /**
   * Durably gives up the data, because it is corrupt or its history was replaced. The volume keeps
   * its term and matches no membership. Only {@link #close} may follow; nothing is deleted.
   */
  public void setDataAside() throws IOException {
    root.setDataAside();
  }

  /**
   * Does what {@link #setDataAside} does, and records the log's end. Without a leader the log may
   * be the last copy: if it is intact from index 1, only the store is set aside, and the volume
   * then equals one whose process ended before the first flush. Otherwise {@link #restoreLog} may
   * still use the data, also if the leader is lost later. Only {@link #close} may follow.
   *
   * @param hasLeader whether the group has a serving leader, which can replace the data
   */
  public void setCorruptDataAside(boolean hasLeader) throws IOException {
    boolean mayBeLastCopy = !hasLeader && !closed;
    boolean hasCorruptLog = mayBeLastCopy && !isLogIntact();
    if (mayBeLastCopy && !hasCorruptLog && canRebuildStore()) {
      close();
      new DataDirectory(disk, root.getIdentity().getDataDirectory()).setStoreAside();
    } else {
      CorruptLog.saveRecord(
          disk,
          root.getIdentity(),
          data.log().getRange().getLastPosition(),
          /* isRestorable= */ hasCorruptLog || (hasLeader && !closed));
      setDataAside();
    }
  }

  /**
   * Atomically replaces the data by a copy of a later, restorable {@link CorruptLog}, if any. The
   * volume gets the log's history but no generation, so it still matches no membership. Of a log
   * that has lost its tail it copies the remainder, and still reports the recorded end. Only {@link
   * #close} may follow.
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
    discardImage();
    LogPosition copiedEnd;
    boolean isCopied = false;
    try {
      DataDirectory staging = new DataDirectory(disk, root.getStagingDirectory());
      copiedEnd = log.copyLog(staging, stores, options.log(), nextSaltSeed.incrementAndGet());
      isCopied = isBehind(history, copiedEnd);
    } finally {
      if (!isCopied) {
        discardImage();
      }
    }
    if (isCopied) {
      newest = newest.keepUnknownEnds(disk, root.getIdentity(), log);
      root.switchToStagedData(getState().withoutData().withHistory(history));
    }
    if (!isCopied || !Objects.equals(copiedEnd, log.lastPosition())) {
      newest.markUnrestorable(disk, log);
    }
  }

  /** A rebuild adopts the leader's history before it has the entries up to {@code end}. */
  private boolean isBehind(History history, @Nullable LogPosition end) {
    History own = getState().history();
    return end != null
        && (own == null
            || (own.id().equals(history.id())
                && end.isAfter(data.log().getRange().getLastPosition())));
  }

  /** A store that has applied nothing is not rebuilt, so that corruption cannot cause a loop. */
  private boolean canRebuildStore() {
    return data.log().getRange().base().index().equals(LogIndex.ZERO)
        && data.summary().hasStore()
        && !data.store().getAppliedState().position().equals(LogPosition.ZERO);
  }

  private boolean isLogIntact() throws IOException {
    try {
      data.log().verifySegments(() -> false);
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }

  /** Closes the log and the store. It does not release the disk's lock. */
  @Override
  public void close() throws IOException {
    dataLock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        data.close();
      }
    } finally {
      dataLock.writeLock().unlock();
    }
  }

  /**
   * Returns the space to set the uncommitted entries aside. None conflict with an image of their
   * term.
   */
  private long estimateSetAsideBytes(ImageManifest image) throws IOException {
    try (Closeable _ = lockOpenData(dataLock.readLock())) {
      LongAdder byteCount = new LongAdder();
      if (!data.log()
          .getRange()
          .getLastPosition()
          .term()
          .equals(image.log().getLastPosition().term())) {
        LogIndex appliedIndex = data.store().getAppliedState().position().index();
        LogIndex committedIndex =
            appliedIndex.max(commitIndex.min(data.log().getRange().lastIndex()));
        data.log()
            .scanEntries(committedIndex.next(), entry -> byteCount.add(entry.estimateByteCount()));
      }
      return byteCount.sum();
    }
  }

  /** Returns the state that the store will have once it has applied the committed entries. */
  private AppliedState computeCommittedState() throws IOException {
    try (Closeable _ = lockOpenData(dataLock.readLock())) {
      AppliedState state = data.store().getAppliedState();
      while (true) {
        LogIndex index = state.position().index();
        List<LogEntry> entries = readEntries(index.next(), commitIndex, options.imageChunkBytes());
        // The store may have applied the next entry meanwhile, and the log dropped it.
        AppliedState next =
            entries.isEmpty() ? data.store().getAppliedState() : state.advance(entries);
        if (!next.position().index().isAfter(index)) {
          return state;
        }
        state = next;
      }
    }
  }

  /** The identity has switched and the old data is closed, so the caller cannot repeat this. */
  private OpenData openInstalledData(BooleanSupplier waitForSpace) throws IOException {
    while (true) {
      try {
        return new ReplicaDataFormat(/* opensStore= */ true)
            .open(root.getIdentity().getDataDirectory());
      } catch (DiskFullException full) {
        root.deleteReplacedData();
        if (!waitForSpace.getAsBoolean()) {
          throw new IOException("cannot open the installed image", full);
        }
      }
    }
  }

  /** Acquires {@code lock}, and returns what releases it. */
  private Closeable lockOpenData(Lock lock) throws IOException {
    lock.lock();
    if (closed) {
      lock.unlock();
      throw new ImageUnavailableException("the volume is closed");
    }
    return lock::unlock;
  }

  private final class ReplicaDataFormat implements VolumeRoot.DataFormat<OpenData> {
    private final boolean opensStore;

    ReplicaDataFormat(boolean opensStore) {
      this.opensStore = opensStore;
    }

    @Override
    public void create(String path) throws IOException {
      DataDirectory directory = new DataDirectory(disk, path);
      disk.createDirectory(directory.getStorePath());
      Log.create(
              disk,
              directory.getLogPath(),
              options.log(),
              nextSaltSeed.incrementAndGet(),
              LogPosition.ZERO)
          .close();
    }

    @Override
    public boolean isUnused(String path) throws IOException {
      return new DataDirectory(disk, path).isUnused(options.log());
    }

    @Override
    public OpenData open(String path) throws IOException {
      return OpenData.open(
          new DataDirectory(disk, path),
          root.getIdentity(),
          stores,
          options.log(),
          nextSaltSeed.incrementAndGet(),
          openExecutor,
          opensStore);
    }
  }
}
