package io.rejoindb.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.backup.archive.ArchiveWriter;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.point.OwnerAlignment;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.point.RestorePoints;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.BackupFile;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.backup.restore.RestoredStore;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.string.StringWrites;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.storage.image.ImageFile;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.store.state.LegacyDisputeRows;
import io.rejoindb.store.state.OwnershipRows;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;

/** Writes the backups and the archive of a cluster without processes, at given times. */
public final class ArchivedCluster implements AutoCloseable {
  /** Times are in seconds since this instant. */
  private static final Instant START_TIME = Instant.parse("2027-01-01T12:00:00Z");

  private final ClusterId clusterId = new ClusterId(UUID.randomUUID());
  private ClusterLayout layout;
  private static final int MAX_SEGMENT_BYTES = 8 << 20;

  private final LocalDisk disk;
  private final BackupRepository repository;
  private final List<Group> groups = new ArrayList<>();

  /** Starts with a backup of empty groups at time 0. */
  public ArchivedCluster(Path backups, ClusterLayout layout) throws IOException {
    this.layout = layout;
    disk = LocalDisk.lock(backups);
    repository = new BackupRepository(disk, backups);
    for (GroupId group : layout.getGroups()) {
      groups.add(new Group(group));
    }
    createBackup(0);
  }

  public static Instant toInstant(double seconds) {
    return START_TIME.plusMillis(Math.round(1000 * seconds));
  }

  public BackupRepository getRepository() {
    return repository;
  }

  public RestorePoints getPoints() {
    return new RestorePoints(repository, null);
  }

  public RestorePoint selectTime(double seconds) throws IOException {
    return getPoints().selectTime(toInstant(seconds));
  }

  /** Returns the keys of all groups at {@code point}. */
  public static List<String> restoreKeys(RestorePoint point, Path workDirectory)
      throws IOException {
    RestorePoint aligned = OwnerAlignment.alignPoint(point, SlotSet.ALL, List.of());
    List<String> keys = new ArrayList<>();
    for (GroupId group : aligned.findOwners(SlotSet.ALL)) {
      try (RestoredStore store = RestoredStore.open(aligned, group, workDirectory)) {
        store.scanRecords(
            SlotSet.ALL, new byte[0], write -> keys.add(new String(write.key(), UTF_8)));
      }
    }
    return keys;
  }

  public Group getGroup(int id) {
    return groups.get(id);
  }

  /** Adds a group without slots, which is archived from its creation and is in no backup. */
  public Group addGroup() throws IOException {
    layout = layout.withAddedGroups(1);
    groups.add(new Group(layout.getGroups().getLast()));
    return groups.getLast();
  }

  public void createBackup(double seconds) throws IOException {
    disk.createDirectory(BackupRepository.PARTIAL_NAME);
    List<GroupBackup> copies = new ArrayList<>();
    for (Group group : groups) {
      copies.add(group.copyStore(seconds));
    }
    repository.commitPartial(
        new BackupManifest(
            BackupManifest.FORMAT, clusterId, layout, null, toInstant(seconds), copies));
  }

  /** Commits and archives the release of {@code slots}, and then their acquisition. */
  public void moveSlots(
      SlotSet slots, Group source, Group target, double releaseSeconds, double acquisitionSeconds)
      throws IOException {
    SlotMove move =
        new SlotMove(
            UUID.randomUUID(),
            slots,
            target.id,
            source.history.id(),
            SlotEpoch.fromLong(1),
            SlotMove.Step.RELEASED,
            1);
    source.setOwnership(
        source.ownership.assignSlots(slots, SlotEpoch.fromLong(1), target.id).withMove(move),
        releaseSeconds);
    target.setOwnership(
        target.ownership.assignSlots(slots, SlotEpoch.fromLong(1), null), acquisitionSeconds);
  }

  @Override
  public void close() throws IOException {
    for (Group group : groups) {
      group.store.close();
    }
    disk.close();
  }

  public final class Group {
    public final GroupArchive archive;
    private final GroupId id;
    private final History history = History.createInitial(HistoryId.draw(new Random()));
    private RocksStateStore store;
    private final List<LogEntry> archivedEntries = new ArrayList<>();
    private long writerId = 1;
    private History versionHistory = history;
    private final List<LogEntry> unarchivedEntries = new ArrayList<>();
    private SlotOwnership ownership;
    private LogPosition position = LogPosition.ZERO;
    private ArchiveWriter writer;
    private Duration disagreement = Duration.ZERO;

    private Group(GroupId id) throws IOException {
      this.id = id;
      archive = new GroupArchive(repository.getDirectory(), id, history.id(), 0);
      ownership = SlotOwnership.createInitial(layout.getInitialSlots(id));
      store = createStore();
      writer = ArchiveWriter.startArchive(archive, position, EntryMark.NONE, MAX_SEGMENT_BYTES);
      commitEntry(0, _ -> {});
    }

    /** Commits a write whose logged clock is {@code seconds}. */
    public Group writeKey(String key, double seconds) throws IOException {
      byte[] bytes = key.getBytes(UTF_8);
      commitEntry(
          seconds,
          keyspace -> StringWrites.putString(keyspace, bytes, null, bytes, StoredRecord.NO_EXPIRY));
      return this;
    }

    /** Archives the new entries in a frame for each of {@code times}. */
    public Group archiveAt(double... times) throws IOException {
      for (double seconds : times) {
        long coveredMillis = toInstant(seconds).toEpochMilli();
        writer.appendFrame(List.copyOf(unarchivedEntries), coveredMillis);
        archivedEntries.addAll(unarchivedEntries);
        unarchivedEntries.clear();
      }
      return this;
    }

    /** Commits the empty entry with which a leader starts its term. */
    public Group commitEmptyEntry() throws IOException {
      commitPayload(new byte[0]);
      return this;
    }

    /** Loses the entries that are not archived, as when the log is compacted, and archives on. */
    public Group skipEntries() throws IOException {
      unarchivedEntries.clear();
      writer = ArchiveWriter.startArchive(archive, position, EntryMark.NONE, MAX_SEGMENT_BYTES);
      return this;
    }

    public ArchiveRequest createNextRequest() {
      return writer.createNextRequest();
    }

    /** Makes later entries have marks of {@code newWriterId}. */
    public Group setWriterId(long newWriterId) {
      writerId = newWriterId;
      return this;
    }

    /** Makes later entries have the versions of {@code epoch}, as a move from there does. */
    public Group enterEpoch(int epoch) {
      versionHistory = history.advanceToEpoch(epoch, new Random(1));
      return this;
    }

    /** Loses the entries that are not archived, and reuses their positions. */
    public Group rollBackToArchive() throws IOException {
      store.close();
      store = createStore();
      store.apply(archivedEntries);
      unarchivedEntries.clear();
      position = archivedEntries.getLast().position();
      return this;
    }

    /** Sets how far the upper bound of later entries' times is above the given time. */
    public Group setClockDisagreement(Duration newDisagreement) {
      disagreement = newDisagreement;
      return this;
    }

    public void restartArchiver() throws IOException {
      writer = ArchiveWriter.tryResumeArchive(archive, MAX_SEGMENT_BYTES);
    }

    public boolean continuesBackup(String backupName) throws IOException {
      return writer.continuesIndex(
          repository.readManifest(backupName).findGroup(id).orElseThrow().position().index());
    }

    public void mergeCatalog(IndexCatalog catalog, double seconds) throws IOException {
      commitEntry(seconds, keyspace -> keyspace.mergeIndexCatalog(catalog));
    }

    public SlotOwnership getOwnership() {
      return ownership;
    }

    public void setOwnership(SlotOwnership updated, double seconds) throws IOException {
      ownership = updated;
      commitEntry(seconds, keyspace -> keyspace.setOwnership(updated, SlotSet.ALL));
      archiveAt(seconds);
    }

    /** Commits the row with which release 0.2.0 stored a dispute about {@code slots}. */
    public Group storeDispute(SlotSet slots, double seconds) throws IOException {
      ownership = ownership.withNeedsConfirmation(false);
      commitEntry(
          seconds,
          keyspace -> {
            keyspace.setOwnership(ownership, slots);
            byte[] row =
                Encoder.encode(
                    List.of(slots),
                    (out, disputes) ->
                        out.writeList(
                            disputes,
                            (_, disputed) -> {
                              out.writeList(disputed.ranges(), OwnershipRows::encodeRange);
                              out.writeLong(0);
                            }));
            SlotRows.insertRow(keyspace, LegacyDisputeRows.STORED_KEY, row);
          });
      return this;
    }

    private RocksStateStore createStore() throws IOException {
      String directory = "store-" + UUID.randomUUID();
      disk.createDirectory(directory);
      return (RocksStateStore) RocksStoreFactory.createOffline().open(disk, directory);
    }

    private void commitEntry(double seconds, Consumer<KeyspaceWriter> change) throws IOException {
      var keyspace =
          new KeyspaceWriter(
              new RowOverlay(store.getLatestRows()), versionHistory, TokenPolicy.DEFAULT);
      // The logged clock goes back only once the writer knows that no key has expired.
      var _ =
          keyspace.getEntries().findExpiredKeys(START_TIME.plus(Duration.ofDays(1)).toEpochMilli());
      long reachedMillis = toInstant(seconds).toEpochMilli();
      AgreedTime time = new AgreedTime(reachedMillis, reachedMillis + disagreement.toMillis());
      assertThat(keyspace.getEntries().beginEntry(time, 0)).isTrue();
      keyspace.getEntries().setWriterId(writerId);
      change.accept(keyspace);
      commitPayload(keyspace.getEntries().sealEntry());
    }

    private void commitPayload(byte[] payload) throws IOException {
      position = new LogPosition(new Term(1), new LogIndex(position.index().value() + 1));
      LogEntry entry = new DataEntry(position, payload);
      store.apply(List.of(entry));
      unarchivedEntries.add(entry);
    }

    private GroupBackup copyStore(double seconds) throws IOException {
      String directory = BackupRepository.getGroupDirectory(BackupRepository.PARTIAL_NAME, id);
      store.checkpoint(directory);
      List<BackupFile> files = new ArrayList<>();
      for (ImageFile file : ImageFile.listFiles(disk, directory)) {
        String path = Disk.join(directory, file.name());
        files.add(new BackupFile(file.name(), file.sizeBytes(), repository.computeSha256(path)));
      }
      long timeMillis = toInstant(seconds).toEpochMilli();
      return new GroupBackup(
          id,
          layout.getMemberName(id, 0),
          history.id(),
          position,
          LoggedState.readMark(disk, directory),
          0,
          VersionEpochs.readEpoch(disk, directory),
          timeMillis,
          ownership,
          0,
          files);
    }
  }
}
