package io.rejoindb.backup.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.point.GroupReplay;
import io.rejoindb.backup.point.ReplayStore;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.feed.RecordScanner;
import io.rejoindb.records.keyspace.CatalogRows;
import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.records.moves.OfflineImport;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.StagingKeys;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.LocalImage;
import io.rejoindb.storage.log.LogRange;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.store.rocks.RowSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One group's records at a {@link RestorePoint}, in a temporary store that closing deletes. */
public final class RestoredStore implements AutoCloseable {
  private static final String STORE_DIRECTORY = "store";
  private static final String CHECKPOINT_DIRECTORY = "checkpoint";
  private static final int MAX_DELETE_ATTEMPT_COUNT = 10;

  private final Path directory;
  private final HistoryId historyId;
  private final LocalDisk disk;
  private final Thread shutdownHook;
  private @Nullable RocksStateStore store;
  private SlotSet ownedSlots = SlotSet.EMPTY;
  private long timeMillis;
  private @Nullable AdminException gap;

  private RestoredStore(Path directory, HistoryId historyId) throws IOException {
    this.historyId = historyId;
    this.directory = directory;
    disk = LocalDisk.lock(directory);
    shutdownHook = Thread.ofPlatform().unstarted(() -> deleteAtExit(directory));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Verifies the group's backup, and replays its archive in a new directory within {@code
   * workDirectory}. The archive of a group without slots may end early, as after its removal.
   */
  public static RestoredStore open(RestorePoint point, GroupId group, Path workDirectory)
      throws IOException {
    GroupBackup backup = point.getBackup(group);
    try {
      if (!backup.position().equals(LogPosition.ZERO)) {
        point.repository().verifyGroup(point.backupName(), backup);
      }
    } catch (AdminException damage) {
      RestorePoint earlier = point.findEarlierEquivalent(group).orElseThrow(() -> damage);
      try {
        return openEquivalent(earlier, point.readOwnership(group), group, workDirectory);
      } catch (AdminException failure) {
        throw new AdminException(
            "%s; %s cannot replace it: %s"
                .formatted(damage.getMessage(), earlier.backupName(), failure.getMessage()),
            failure);
      }
    }
    RestoredStore restored =
        new RestoredStore(
            Files.createTempDirectory(workDirectory, "rejoindb-restore."), backup.historyId());
    try {
      restored.loadState(point, backup);
      return restored;
    } catch (DiskFullException failure) {
      restored.close();
      throw new AdminException(
          workDirectory + " has no space left for the records of group " + group, failure);
    } catch (IOException | RuntimeException failure) {
      restored.close();
      throw failure;
    }
  }

  /** The replay of {@code earlier} tolerates a gap if the group had no slots before it. */
  private static RestoredStore openEquivalent(
      RestorePoint earlier, SlotOwnership expected, GroupId group, Path workDirectory)
      throws IOException {
    RestoredStore restored = open(earlier, group, workDirectory);
    if (restored.gap != null || !restored.ownedSlots.equals(expected.getOwnedSlots())) {
      restored.close();
      throw requireNonNullElseGet(
          restored.gap,
          () -> new AdminException("its replay gives group " + group + " other slots"));
    }
    return restored;
  }

  /** Like {@link #open}, but requires a complete replay, and tells damage from other failures. */
  public static RestoredStore openComplete(RestorePoint point, GroupId group, Path workDirectory)
      throws IOException, DamagedArchiveException {
    try {
      RestoredStore restored = open(point, group, workDirectory);
      if (restored.gap != null) {
        restored.close();
        throw restored.gap;
      }
      return restored;
    } catch (AdminException failure) {
      if (point.hasDamagedArchive(group)) {
        throw new DamagedArchiveException(group, failure);
      }
      throw failure;
    }
  }

  public SlotSet getOwnedSlots() {
    return ownedSlots;
  }

  /** Throws if the archive ends early, after which the group may have acquired slots. */
  public void checkComplete() {
    if (gap != null) {
      throw gap;
    }
  }

  /** Returns the index of the last entry if the archive ends early. */
  Optional<LogIndex> findEarlyEndIndex() {
    return gap == null ? Optional.empty() : Optional.of(getLastIndex());
  }

  LogIndex getLastIndex() {
    return getPosition().index();
  }

  /**
   * Calls {@link RecordScanner} for the owned ones of {@code slots}, and omits the records that had
   * expired and the temporary keys of imports.
   */
  public void scanRecords(SlotSet slots, byte[] prefix, Consumer<Change.Write> visitor) {
    checkComplete();
    try (RowSnapshot snapshot = openSnapshot()) {
      RecordScanner.scanRecords(
          snapshot,
          slots.intersect(ownedSlots),
          prefix,
          write -> {
            if (!isExpired(write.expiryTime()) && !StagingKeys.isStagingKey(write.key())) {
              visitor.accept(write);
            }
          });
    }
  }

  /** Returns whether {@link #scanRecords} lists {@code key}, which is in an owned slot. */
  public boolean containsKey(byte[] key) {
    try (RowSnapshot snapshot = openSnapshot()) {
      RowKey rowKey = RowKeys.forRecord(key);
      byte[] row = snapshot.getValue(rowKey);
      return row != null && !isExpired(new StoredRecord(rowKey, row).getExpiryTime());
    }
  }

  public IndexCatalog readIndexCatalog() {
    try (RowSnapshot snapshot = openSnapshot()) {
      return CatalogRows.readCatalog(snapshot);
    }
  }

  private boolean isExpired(long expiryTime) {
    return expiryTime != StoredRecord.NO_EXPIRY && expiryTime <= timeMillis;
  }

  public LogPosition getPosition() {
    return requireNonNull(store).getAppliedState().position();
  }

  /** Returns the epoch of the highest version. */
  public int readVersionEpoch() throws IOException {
    return VersionEpochs.readEpoch(disk, prepareCheckpoint());
  }

  ImageSource openImage() throws IOException {
    return openImage(historyId);
  }

  /** Returns a snapshot of the rows that a member of {@code historyId} accepts. */
  public ImageSource openImage(HistoryId historyId) throws IOException {
    return new LocalImage(
        disk,
        RocksStoreFactory.createOffline(),
        prepareCheckpoint(),
        historyId,
        null,
        LogRange.createEmpty(getPosition()),
        () -> {});
  }

  /** Returns the directory of a checkpoint, which the first call writes. */
  private String prepareCheckpoint() throws IOException {
    if (!disk.isDirectory(CHECKPOINT_DIRECTORY)) {
      requireNonNull(store).checkpoint(CHECKPOINT_DIRECTORY);
    }
    return CHECKPOINT_DIRECTORY;
  }

  @Override
  public void close() throws IOException {
    if (store != null) {
      store.close();
    }
    disk.close();
    Directories.deleteTree(directory);
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  /** Leaves no copy of the records after a signal. RocksDB may still create and delete files. */
  private static void deleteAtExit(Path directory) {
    for (int attempt = 0;
        attempt < MAX_DELETE_ATTEMPT_COUNT && Files.exists(directory);
        attempt++) {
      try {
        Directories.deleteTree(directory);
      } catch (IOException | UncheckedIOException _) {
        // The next attempt lists the files again.
      }
    }
  }

  private void loadState(RestorePoint point, GroupBackup backup) throws IOException {
    GroupId group = backup.group();
    Path source =
        point
            .repository()
            .getDirectory()
            .path()
            .resolve(BackupRepository.getGroupDirectory(point.backupName(), group));
    Path target = Files.createDirectory(directory.resolve(STORE_DIRECTORY));
    for (BackupManifest.BackupFile file : backup.files()) {
      linkOrCopyFile(source.resolve(file.name()), target.resolve(file.name()));
    }
    store = (RocksStateStore) RocksStoreFactory.createOffline().open(disk, STORE_DIRECTORY);
    GroupReplay.Result result = GroupReplay.replayArchive(point, group, new Rows());
    ownedSlots = result.ownedSlots();
    timeMillis = result.timeMillis();
    gap = result.earlyEnd();
  }

  private final class Rows implements ReplayStore {
    @Override
    public LogPosition getPosition() {
      return RestoredStore.this.getPosition();
    }

    @Override
    public void applyEntries(List<LogEntry> entries) throws IOException {
      requireNonNull(store).apply(entries);
    }

    @Override
    public <T> T readRows(Function<RowReader, T> reader) {
      try (RowSnapshot snapshot = openSnapshot()) {
        return reader.apply(snapshot);
      }
    }
  }

  private RowSnapshot openSnapshot() {
    return requireNonNull(requireNonNull(store).tryOpenSnapshot());
  }

  /** Links only the files that RocksDB never modifies. */
  private static void linkOrCopyFile(Path source, Path target) throws IOException {
    if (!source.toString().endsWith(".sst") && !source.toString().endsWith(".blob")) {
      Files.copy(source, target);
      return;
    }
    try {
      Files.createLink(target, source);
    } catch (FileSystemException onAnotherFileSystem) {
      Files.copy(source, target);
    }
  }

  /**
   * Adds the rows of {@code slots} from {@code source}, which owns them, in further log entries.
   *
   * @param settings those of this group, if it has logged none
   */
  public void importSlots(RestoredStore source, SlotSet slots, GroupSettings settings)
      throws IOException {
    OfflineImport offlineImport = new OfflineImport(new ImportTarget(), settings);
    try (RowSnapshot rows = source.openSnapshot()) {
      if (!offlineImport.canImportFrom(rows)) {
        throw new AdminException(
            "slots %s are in another group's copy, and the backup's format is too old to combine the two; rebuild with --empty and run restore-records, or restore the whole cluster"
                .formatted(slots));
      }
      offlineImport.importSlots(rows, slots);
    }
    ownedSlots = ownedSlots.union(slots);
  }

  private final class ImportTarget implements OfflineImport.Target {
    @Override
    public RowReader getLatestRows() {
      return requireNonNull(store).getLatestRows();
    }

    @Override
    public void applyEntry(byte[] payload) throws IOException {
      LogPosition last = getPosition();
      LogPosition next =
          new LogPosition(
              new Term(Math.max(1, last.term().value())), new LogIndex(last.index().value() + 1));
      requireNonNull(store).apply(List.of(new DataEntry(next, payload)));
    }
  }
}
