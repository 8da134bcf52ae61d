package io.rejoindb.backup.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.ArchivedCluster;
import io.rejoindb.backup.export.RecordExport;
import io.rejoindb.backup.export.RecordSelection;
import io.rejoindb.backup.live.ClusterBackup;
import io.rejoindb.backup.point.FormerOwners;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.Ports;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.keyspace.CatalogRows;
import io.rejoindb.resp.StagingKeys;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.VolumeInspector;
import io.rejoindb.storage.VolumeReport;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.testbed.cluster.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores single groups, while slots move from group 0 to the added group 2. */
class MovedSlotsRestoreTest {
  private static final SlotSet MOVED_SLOTS = SlotSet.ofRange(3000, 3999);

  @TempDir Path backups;
  @TempDir Path directory;
  private ArchivedCluster cluster;
  private final List<String> progressLines = new ArrayList<>();

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new ArchivedCluster(backups, new ClusterLayout("orders", 2, 3, 0).withAddedGroups(1));
    cluster.getGroup(0).writeKey("{b}moved", 1);
    archiveAllGroups(2);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void theTimeMovesBackAlikeForEachNamedGroup() throws IOException {
    moveSlots(5.5);

    assertThat(exportGroups(5.2, 0)).contains("{b}moved");
    assertThat(exportGroups(5.2, 1)).isEmpty();
    assertThat(exportGroups(5.2, 0, 1, 2)).contains("{b}moved");
    assertThat(progressLines)
        .filteredOn(line -> line.startsWith("Exporting"))
        .hasSize(3)
        .allMatch(line -> line.endsWith(ArchivedCluster.toInstant(4.999).toString()));
  }

  @Test
  void aTimeIsRefusedWhileTheOnlyOwnerDisputesItsSlots() throws IOException {
    cluster.getGroup(0).storeDispute(MOVED_SLOTS, 5);
    cluster.getGroup(0).storeDispute(SlotSet.EMPTY, 8);
    archiveAllGroups(10);

    assertThatThrownBy(() -> exportGroups(7)).hasMessageContaining("3000-3999 are disputed");
    assertThat(exportGroups(7, 1)).isEmpty();
    assertThat(exportGroups(4)).contains("{b}moved");
    assertThat(exportGroups(9)).contains("{b}moved");
  }

  @Test
  void anUnconfirmedCopyCountsAsASecondOwner() throws IOException {
    ArchivedCluster.Group recovered = cluster.getGroup(0);
    recovered.setOwnership(recovered.getOwnership().withNeedsConfirmation(true), 3);
    cluster.moveSlots(MOVED_SLOTS, cluster.getGroup(1), cluster.getGroup(2), 4, 4);
    archiveAllGroups(10);

    assertThatThrownBy(() -> exportGroups(7)).hasMessageContaining("have no single owner");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRebuildTakesASlotFromTheLastStateOfItsLatestOwner(boolean damagesOwnershipFiles)
      throws IOException {
    cluster.getGroup(0).writeKey("{b}archived", 3);
    moveSlots(5.5);
    cluster.getGroup(2).writeKey("{b}later", 11).archiveAt(12);
    ArchivedCluster.Group latestOwner = cluster.getGroup(2);
    latestOwner.setOwnership(
        latestOwner.getOwnership().assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(2), new GroupId(1)),
        13);
    RestorePoint point = cluster.getPoints().selectGroupEnd(new GroupId(1));
    if (damagesOwnershipFiles) {
      for (Path file : listFiles(backups, ".ownership")) {
        Files.writeString(file, "damaged");
      }
    }

    List<String> keys = new ArrayList<>();
    for (FormerOwners.Copy copy :
        new FormerOwners(point, Set.of()).findCopies(SlotSet.ofRange(3300, 3300))) {
      try (RestoredStore source = RestoredStore.open(copy.point(), copy.group(), directory)) {
        source.scanRecords(
            copy.slots(), new byte[0], write -> keys.add(new String(write.key(), UTF_8)));
      }
    }

    // The fixture's moves copy no rows, so the keys show which group's state was taken.
    assertThat(keys).containsExactly("{b}later");
  }

  @Test
  void aRebuildTakesAReturnedSlotFromItsLaterOwner() throws IOException {
    // The archive of group 0 ends before the slots move to group 2 and back.
    ArchivedCluster.Group laterOwner = cluster.getGroup(2);
    GroupId group = new GroupId(0);
    laterOwner.setOwnership(
        laterOwner.getOwnership().assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(1), null), 5);
    laterOwner.setOwnership(
        laterOwner.getOwnership().assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(2), group), 7);

    FormerOwners owners = new FormerOwners(cluster.getPoints().selectGroupEnd(group), Set.of());

    assertThat(owners.findCopies(MOVED_SLOTS.subtract(owners.readLastSlots(group))))
        .extracting(FormerOwners.Copy::group)
        .containsExactly(new GroupId(2));
  }

  @Test
  void aSlotThatAnEarlierRebuildImportedDoesNotPrevailOverAnOlderCopy() throws IOException {
    GroupId olderOwner = new GroupId(0);
    FormerOwners owners =
        new FormerOwners(cluster.getPoints().selectGroupEnd(olderOwner), Set.of());
    SlotOwnership empty = cluster.getGroup(2).getOwnership();
    SlotOwnership imported = empty.assignSlots(MOVED_SLOTS, SlotEpoch.NONE, null);
    SlotOwnership acquired = empty.assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(1), null);

    assertThat(owners.findPrevailingSlots(imported, olderOwner)).isEqualTo(SlotSet.EMPTY);
    assertThat(owners.findPrevailingSlots(imported, new GroupId(1))).isEqualTo(MOVED_SLOTS);
    assertThat(owners.findPrevailingSlots(acquired, olderOwner)).isEqualTo(MOVED_SLOTS);
  }

  @Test
  void aRebuildWithoutAcquiredSlotsNeedsNoOtherArchive() throws IOException {
    moveSlots(5.5);
    GroupId group = new GroupId(1);
    RestorePoint point = cluster.getPoints().selectGroupEnd(group);
    // Reading a directory fails, as reading a bad sector does.
    for (Path segment : listFiles(backups.resolve("archive/group-0"), ".log")) {
      Files.delete(segment);
      Files.createDirectory(segment);
    }

    FormerOwners owners = new FormerOwners(point, Set.of());

    assertThat(owners.readLastSlots(group)).isEqualTo(SlotSet.ofRange(8192, 16383));
    assertThat(owners.findCopies(SlotSet.EMPTY)).isEmpty();
  }

  @Test
  void anExportHasTheLatestCatalogOfAnyGroupAndNoTemporaryKey() throws IOException {
    IndexDefinition definition =
        IndexDefinition.parse(
            1,
            Stream.of("orders", "SCHEMA", "state", "TAG")
                .map(word -> word.getBytes(UTF_8))
                .toList());
    cluster.getGroup(1).mergeCatalog(new IndexCatalog(1, 0, List.of(definition)), 3);
    cluster.getGroup(0).writeKey(new String(StagingKeys.createKey(0), UTF_8), 3);
    archiveAllGroups(5);
    Path export = directory.resolve("export");

    var _ =
        new RecordExport(
                export,
                new RecordSelection(List.of(), ""),
                new ClusterBackup.Options(1, 1, Duration.ZERO, _ -> {}))
            .exportPoint(cluster.selectTime(4));

    assertThat(export.resolve("indexes.json")).content().contains("orders");
    assertThat(export.resolve("group-0.jsonl")).content().hasLineCount(1).contains("{b}moved");
  }

  @Test
  @ExpectedToFail(
      value = "Each group is restored with its own catalog, and no ballot follows",
      withExceptions = AssertionError.class)
  void aRestoredGroupHasTheLatestCatalogOfAnyGroup() throws IOException {
    cluster.getGroup(1).mergeCatalog(new IndexCatalog(1, 0, List.of()), 3);
    archiveAllGroups(10);

    try (PortRange unusedPorts = PortRange.reserve(64)) {
      Path volume = restoreVolume(restoreConfig(unusedPorts.getBasePort()), backups);
      String storeDirectory =
          volume.relativize(listFiles(volume, "CURRENT").getFirst().getParent()).toString();
      try (LocalDisk disk = LocalDisk.lock(volume);
          var store =
              (RocksStateStore) RocksStoreFactory.createOffline().open(disk, storeDirectory)) {
        assertThat(CatalogRows.readCatalog(store.getLatestRows()).version()).isOne();
      }
    }
  }

  @Test
  void aLongMoveIsRefusedOnlyForItsGroups() throws IOException {
    moveSlots(8);

    assertThatThrownBy(() -> exportGroups(7, 0))
        .hasMessageContaining("3000-3999 have no single owner");
    assertThatThrownBy(() -> exportGroups(7, 2))
        .hasMessageContaining("3000-3999 have no single owner");
    assertThat(exportGroups(7, 1)).isEmpty();
  }

  @Test
  void aVolumeIsNotRestoredFromACopyThatEndsBeforeTheGroupGotSlots() throws IOException {
    Path outdatedCopy = directory.resolve("copy");
    Directories.copyTree(backups, outdatedCopy);
    moveSlots(5.5);
    try (PortRange unusedPorts = PortRange.reserve(64)) {
      ClusterConfig config = restoreConfig(unusedPorts.getBasePort());

      assertThatThrownBy(() -> restoreVolume(config, outdatedCopy))
          .hasMessageContaining("the archive of group 2 does not cover");
      assertThat(restoreVolume(config, backups)).isNotEmptyDirectory();

      Path plan = config.getFile().resolveSibling(MemberRestore.FILE_NAME);
      Files.writeString(plan, Files.readString(plan).replace("ownership_revisions", "unknown"));
      assertThatThrownBy(() -> restoreVolume(config, outdatedCopy))
          .as("with the file of an earlier release")
          .hasMessageContaining("the archive of group 2 does not cover");
    }
  }

  @Test
  void volumesOfTheLatestPointHaveOneIndexAlthoughTheArchiveGrows() throws IOException {
    Path outdatedCopy = directory.resolve("copy");
    moveSlots(5);
    Directories.copyTree(backups, outdatedCopy);
    cluster.getGroup(2).writeKey("{b}included", 11).archiveAt(12);
    try (PortRange unusedPorts = PortRange.reserve(64)) {
      ClusterConfig config =
          restoreConfig(unusedPorts.getBasePort(), cluster.getPoints().selectDefault());
      LogIndex firstIndex = readLastIndex(restoreVolume(config, backups));
      cluster.getGroup(2).writeKey("{b}later", 13).archiveAt(14);

      assertThat(readLastIndex(restoreVolume(config, backups))).isEqualTo(firstIndex);
      assertThatThrownBy(() -> restoreVolume(config, outdatedCopy))
          .hasMessageContaining("the archive of group 2 does not cover");
    }
  }

  private static LogIndex readLastIndex(Path volume) throws IOException {
    try (LocalDisk disk = LocalDisk.lock(volume)) {
      return VolumeInspector.inspectVolume(
              disk, RocksStoreFactory.createOffline(), StorageOptions.DEFAULT)
          .log()
          .lastIndex();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10})
  void volumesOfAGroupWithoutSlotsAreRestoredOnlyToOneIndex(int archiveEndSeconds)
      throws IOException {
    Path outdatedCopy = directory.resolve("copy");
    Directories.copyTree(backups, outdatedCopy);
    cluster.getGroup(0).archiveAt(10);
    cluster.getGroup(1).archiveAt(10);
    cluster.getGroup(2).commitEmptyEntry().archiveAt(3, archiveEndSeconds);
    try (PortRange unusedPorts = PortRange.reserve(64)) {
      ClusterConfig config = restoreConfig(unusedPorts.getBasePort());

      assertThatThrownBy(() -> restoreVolume(config, outdatedCopy))
          .hasMessageContaining("the archive of group 2");
      assertThat(restoreVolume(config, backups)).isNotEmptyDirectory();
    }
  }

  @Test
  void aGroupThatSlotsPassedThroughAfterTheBackupIsRestoredAsRemoved() throws IOException {
    GroupId laterGroup = new GroupId(3);
    ArchivedCluster.Group source = cluster.getGroup(0);
    ArchivedCluster.Group target = cluster.getGroup(1);
    source.setOwnership(
        source.getOwnership().assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(1), laterGroup), 3);
    target.setOwnership(
        target.getOwnership().assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(2), null), 5);
    archiveAllGroups(10);

    ClusterLayout layout = restoreConfig(Ports.DEFAULT_BASE_PORT).getLayout();

    assertThat(layout.isRemoved(laterGroup)).isTrue();
    assertThat(layout.getGroups()).hasSize(3);
  }

  @Test
  @ExpectedToFail(
      value = "The owners are compared by unaligned clocks",
      withExceptions = AdminException.class)
  void aTimeIsRestoredWhileSlotsMoveToAGroupWhoseClockIsTwoSecondsBehind() throws IOException {
    moveSlots(3);

    assertThat(exportGroups(4.5)).contains("{b}moved");
  }

  /** The target's write from before the time builds on the source's from over a second after it. */
  @Test
  void aTimeWithoutARightStateIsRefused() throws IOException {
    cluster.getGroup(0).writeKey("{b}late", 5.9);
    cluster.moveSlots(MOVED_SLOTS, cluster.getGroup(0), cluster.getGroup(2), 6, 3);
    cluster.getGroup(2).writeKey("{b}late", 3).writeKey("{b}acknowledged", 3.1);
    archiveAllGroups(10);

    assertThatThrownBy(() -> exportGroups(4.5, 0, 2)).hasMessageContaining("have no single owner");
  }

  @Test
  void aTimeIsRestoredBetweenTheAdditionOfAGroupAndTheNextBackup() throws IOException {
    ArchivedCluster.Group added = cluster.addGroup();
    cluster.moveSlots(MOVED_SLOTS, cluster.getGroup(0), added, 5, 5);
    added.writeKey("{b}later", 6).archiveAt(10);
    archiveAllGroups(10);

    assertThat(exportGroups(7)).contains("{b}later");
  }

  @Test
  void anAddedGroupOfAnEarlierClusterInTheDirectoryIsIgnored() throws IOException {
    Path earlierBackups = Files.createDirectory(directory.resolve("earlier"));
    try (var earlier = new ArchivedCluster(earlierBackups, new ClusterLayout("orders", 3, 3, 0))) {
      earlier.moveSlots(MOVED_SLOTS, earlier.getGroup(0), earlier.addGroup(), 1, 1);
    }
    Directories.copyTree(
        earlierBackups.resolve("archive/group-3"), backups.resolve("archive/group-3"));
    cluster.createBackup(3);
    archiveAllGroups(10);

    assertThat(exportGroups(7)).contains("{b}moved");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void aRestoredGroupStartsAboveTheEpochOfAnotherGroup(int backupSeconds) throws IOException {
    cluster.getGroup(1).enterEpoch(2).writeKey("{a}recovered", backupSeconds);
    cluster.createBackup(backupSeconds);
    archiveAllGroups(10);

    try (PortRange unusedPorts = PortRange.reserve(64);
        LocalDisk disk =
            LocalDisk.lock(restoreVolume(restoreConfig(unusedPorts.getBasePort()), backups))) {
      VolumeReport report =
          VolumeInspector.inspectVolume(
              disk, RocksStoreFactory.createOffline(), StorageOptions.DEFAULT);
      assertThat(report.states().get(new GroupId(2)).history().epoch()).isEqualTo(5);
    }
  }

  @Test
  void aRestoredGroupStartsAboveAnEpochThatNoBackupHasSeen() throws IOException {
    assertRestoreStartsAboveUnseenEpoch(2);
  }

  @Test
  @ExpectedToFail(
      value = "A restore allows for two epochs that no backup has seen",
      withExceptions = AssertionError.class)
  void aRestoredGroupStartsAboveThreeEpochsThatNoBackupHasSeen() throws IOException {
    assertRestoreStartsAboveUnseenEpoch(3);
  }

  private void assertRestoreStartsAboveUnseenEpoch(int epoch) throws IOException {
    cluster.getGroup(1).enterEpoch(epoch).writeKey("{a}recovered", 9);
    archiveAllGroups(10);

    try (PortRange unusedPorts = PortRange.reserve(64);
        LocalDisk disk =
            LocalDisk.lock(restoreVolume(restoreConfig(unusedPorts.getBasePort()), backups))) {
      VolumeReport report =
          VolumeInspector.inspectVolume(
              disk, RocksStoreFactory.createOffline(), StorageOptions.DEFAULT);
      assertThat(report.states().get(new GroupId(2)).history().epoch()).isGreaterThan(epoch);
    }
  }

  @Test
  void aRestoredLayoutHasRemovedAGroupThatOnlyABallotLists() throws IOException {
    ArchivedCluster.Group group = cluster.getGroup(0);
    BallotState ballotState = BallotState.NONE.withAssignment(new GroupList(4, List.of()));
    group.setOwnership(group.getOwnership().withBallotState(ballotState), 5);
    archiveAllGroups(10);

    ClusterLayout layout = restoreConfig(7000).getLayout();

    assertThat(layout.getGroupIdLimit()).isEqualTo(4);
    assertThat(layout.getGroups()).hasSize(3);
  }

  @Test
  void anEarlierBackupWithoutTheSlotsDoesNotReplaceADamagedOneAcrossAGap() throws IOException {
    cluster.moveSlots(MOVED_SLOTS, cluster.getGroup(0), cluster.getGroup(2), 3, 3);
    archiveAllGroups(4);
    cluster.createBackup(5);
    archiveAllGroups(10);
    for (Path file : Directories.listTree(backups.resolve("archive/group-2"))) {
      if (Files.isRegularFile(file)) {
        Files.delete(file);
      }
    }
    Path table = listFiles(backups.resolve("backup-000002/group-2"), ".sst").getFirst();
    byte[] bytes = Files.readAllBytes(table);
    bytes[0] ^= 1;
    Files.delete(table);
    Files.write(table, bytes);

    assertThatThrownBy(
            () -> RestoredStore.open(cluster.selectTime(7), new GroupId(2), directory).close())
        .hasMessageContainingAll("is damaged", "backup-000001 cannot replace it");
  }

  private ClusterConfig restoreConfig(int basePort) throws IOException {
    return restoreConfig(basePort, cluster.selectTime(7));
  }

  private ClusterConfig restoreConfig(int basePort, RestorePoint point) throws IOException {
    return ClusterRestore.restoreCluster(
            point,
            directory.resolve("restored"),
            new ClusterRestore.Options(null, null, basePort, false, 1, _ -> {}))
        .config();
  }

  private Path restoreVolume(ClusterConfig config, Path source) throws IOException {
    Path volume = Files.createTempDirectory(directory, "volume");
    try (BackupSource opened = BackupSource.open(source)) {
      MemberRestore.restoreVolume(
          config, opened.getPoints(), new MemberName("orders-2-0"), volume, directory);
    }
    return volume;
  }

  private static List<Path> listFiles(Path root, String suffix) throws IOException {
    List<Path> files =
        Directories.listTree(root).stream()
            .filter(file -> file.toString().endsWith(suffix))
            .toList();
    assertThat(files).isNotEmpty();
    return files;
  }

  private void moveSlots(double acquisitionSeconds) throws IOException {
    cluster.moveSlots(MOVED_SLOTS, cluster.getGroup(0), cluster.getGroup(2), 5, acquisitionSeconds);
    archiveAllGroups(10);
  }

  private void archiveAllGroups(double seconds) throws IOException {
    for (int group = 0; group < 3; group++) {
      cluster.getGroup(group).archiveAt(seconds);
    }
  }

  private String exportGroups(double seconds, int... groups) throws IOException {
    Path target = Files.createTempDirectory(directory, "export");
    RecordExport export =
        new RecordExport(
            target,
            new RecordSelection(IntStream.of(groups).mapToObj(GroupId::new).toList(), ""),
            new ClusterBackup.Options(1, 1, Duration.ZERO, progressLines::add));
    StringBuilder text = new StringBuilder();
    for (String name : export.exportPoint(cluster.selectTime(seconds))) {
      text.append(Files.readString(target.resolve(name)));
    }
    return text.toString();
  }
}
