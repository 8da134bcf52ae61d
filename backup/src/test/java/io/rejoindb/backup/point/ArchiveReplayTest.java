package io.rejoindb.backup.point;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.ArchivedCluster;
import io.rejoindb.backup.archive.ArchiveWriter;
import io.rejoindb.backup.archive.BackupDirectory;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.restore.DamagedArchiveException;
import io.rejoindb.backup.restore.RestoredStore;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replay of one group's archive is exact or refused. */
class ArchiveReplayTest {
  private static final int HOUR_SECONDS = 3600;

  @TempDir Path backups;
  @TempDir Path workDirectory;
  private ArchivedCluster cluster;
  private ArchivedCluster.Group group;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new ArchivedCluster(backups, new ClusterLayout("orders", 1, 3, 0));
    group = cluster.getGroup(0).writeKey("first", 1).archiveAt(1, 2);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void anEarlierBackupReplacesOneWithADamagedTable() throws IOException {
    cluster.createBackup(3);
    group.writeKey("second", 4).archiveAt(4, 6);
    try (Stream<Path> files = Files.walk(backups.resolve("backup-000002"))) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(table);
      bytes[0] ^= 1;
      Files.delete(table);
      Files.write(table, bytes);
    }

    assertThat(restoreKeys(5)).containsExactlyInAnyOrder("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRebuildCanEndBeforeADamagedSegment(boolean isLastSegment) throws Exception {
    group.restartArchiver();
    group.writeKey("lost", 3).archiveAt(3);
    Path segment =
        group.archive.readSegment(group.archive.listSegmentsFrom(LogIndex.ZERO).getLast()).file();
    int damagedOffset = Math.toIntExact(Files.size(segment) - 1);
    if (!isLastSegment) {
      group.restartArchiver();
    }
    group.writeKey("later", 4).archiveAt(5);
    byte[] bytes = Files.readAllBytes(segment);
    bytes[damagedOffset] ^= 1;
    Files.write(segment, bytes);
    GroupId id = new GroupId(0);
    RestorePoint point = cluster.getPoints().selectGroupEnd(id);

    assertThatThrownBy(() -> RestoredStore.openComplete(point, id, workDirectory))
        .isInstanceOf(DamagedArchiveException.class);
    List<String> keys = new ArrayList<>();
    try (RestoredStore store =
        RestoredStore.openComplete(point.selectIntactEnd(id), id, workDirectory)) {
      store.scanRecords(
          SlotSet.ALL, new byte[0], write -> keys.add(new String(write.key(), UTF_8)));
    }

    assertThat(keys).containsExactly("first");
  }

  @Test
  void aFutureTimeWithoutWritesDoesNotEndTheReplay() throws IOException {
    group.archiveAt(HOUR_SECONDS + 2.5, 3).writeKey("second", 4).writeKey("third", 6).archiveAt(7);

    assertThat(restoreKeys(5)).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void writesAtAFutureTimeCauseARefusalUntilTheNextBackup() throws IOException {
    group.writeKey("ahead", HOUR_SECONDS + 3).archiveAt(HOUR_SECONDS + 3, HOUR_SECONDS + 4);
    group.restartArchiver();
    group.archiveAt(5).writeKey("corrected", 6).archiveAt(6, 7, 8);

    assertThat(restoreKeys(1.5)).containsExactly("first");
    assertThatThrownBy(() -> restoreKeys(4)).hasMessageContaining("was then set back");
    assertThatThrownBy(() -> restoreKeys(7)).hasMessageContaining("was then set back");
    assertThat(group.continuesBackup("backup-000001")).isFalse();

    cluster.createBackup(8);
    group.archiveAt(9, 10);
    assertThat(group.continuesBackup("backup-000002")).isTrue();
    assertThat(restoreKeys(9)).containsExactlyInAnyOrder("first", "ahead", "corrected");
  }

  @Test
  @ExpectedToFail(
      value = "The archive does not show whether the clock jumped over the time or ran through it",
      withExceptions = AdminException.class)
  void aTimeThatTheClockJumpedOverIsRestoredAfterTheCorrection() throws IOException {
    group.writeKey("ahead", HOUR_SECONDS + 3).archiveAt(HOUR_SECONDS + 3, 5, 6, 7, 8);

    assertThat(restoreKeys(7)).containsExactlyInAnyOrder("first", "ahead");
  }

  @Test
  void aCorrectionThatOnlyTheEntriesShowCausesARefusal() throws IOException {
    group.writeKey("ahead", HOUR_SECONDS).writeKey("corrected", 6).archiveAt(2 * HOUR_SECONDS);

    assertThatThrownBy(() -> restoreKeys(7)).hasMessageContaining("was then set back");
  }

  @Test
  void aClockThatWasBehindIncludesNoLaterWrite() throws IOException {
    group.archiveAt(3 - HOUR_SECONDS).writeKey("behind", 9 - HOUR_SECONDS);
    group.archiveAt(9 - HOUR_SECONDS, 10, 11, 12);

    assertThatThrownBy(() -> restoreKeys(1.5)).hasMessageContaining("passed that time twice");
    assertThatThrownBy(() -> restoreKeys(5)).hasMessageContaining("its clock was behind");
    assertThat(restoreKeys(11)).containsExactlyInAnyOrder("first", "behind");
  }

  @Test
  void aCorrectionAfterALaterBackupDoesNotAffectEarlierTimes() throws IOException {
    cluster.createBackup(3);
    group.writeKey("second", 4).archiveAt(4, 5 - HOUR_SECONDS);

    assertThat(restoreKeys(1.5)).containsExactly("first");
  }

  @Test
  void writesWhileTheClocksDisagreeHaveNoExactTime() throws IOException {
    group.setClockDisagreement(Duration.ofHours(1)).writeKey("undated", 9 - HOUR_SECONDS);
    group.archiveAt(10, 11, 12);

    assertThat(restoreKeys(1.5)).containsExactly("first");
    assertThatThrownBy(() -> restoreKeys(5)).hasMessageContaining("clocks disagreed");
    assertThat(restoreKeys(11)).containsExactlyInAnyOrder("first", "undated");
  }

  @Test
  void theTimeOfAFrameDatesWritesWhileTheClocksDisagree() throws IOException {
    group.setClockDisagreement(Duration.ofHours(1)).writeKey("second", 2.1).writeKey("third", 2.3);
    group.archiveAt(2.5);

    assertThat(restoreKeys(2.2)).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void aSlowCommitOrASlowReplyIsNoCorrection() throws IOException {
    group.archiveAt(8).writeKey("slow commit", 3).writeKey("slow reply", 12).archiveAt(9, 12, 13);

    assertThat(restoreKeys(7)).containsExactly("first");
    assertThat(restoreKeys(10)).containsExactlyInAnyOrder("first", "slow commit");
    assertThat(group.continuesBackup("backup-000001")).isTrue();
  }

  @Test
  void anEmptySegmentDoesNotHideTheOneThatCoversTheTime() throws IOException {
    group.writeKey("second", 3).writeKey("third", 4).archiveAt(4);
    Files.createFile(group.archive.getPath().resolve("0000000000000000003-000000.log"));
    cluster.createBackup(5);
    group.writeKey("fourth", 6).archiveAt(8);

    assertThat(restoreKeys(7)).hasSize(4);
  }

  @Test
  void aDamagedManifestIsSkippedForATimeButNotForTheLatestBackup() throws IOException {
    cluster.createBackup(3);
    group.writeKey("second", 4).archiveAt(6);
    Files.writeString(backups.resolve("backup-000002/manifest.json"), "{");

    assertThat(restoreKeys(5)).containsExactlyInAnyOrder("first", "second");
    assertThatThrownBy(() -> cluster.getPoints().selectDefault())
        .hasMessageContaining("is damaged");
  }

  @Test
  void aManifestIsCheckedAgainstItsChecksumIfItHasOne() throws IOException {
    Path file = backups.resolve("backup-000001/manifest.json");
    String text = Files.readString(file).replace("\"time_millis\": 1", "\"time_millis\": 3");

    Files.writeString(file, text);
    assertThatThrownBy(() -> cluster.getPoints().selectDefault()).hasMessageContaining("checksum");

    Files.writeString(file, text.replaceFirst(",\\s*\"checksum\": \"\\w+\"", ""));
    assertThat(cluster.getPoints().selectDefault().backupName()).isEqualTo("backup-000001");
  }

  @Test
  void eachAppendAndEachResumptionSyncsTheSegment() throws IOException {
    List<String> syncedFiles = new ArrayList<>();
    BackupDirectory directory = cluster.getRepository().getDirectory();
    GroupArchive archive =
        new GroupArchive(
            new BackupDirectory(recordSyncs(directory.disk(), syncedFiles), backups),
            group.archive.group(),
            group.archive.historyId(),
            0);

    ArchiveWriter writer = ArchiveWriter.tryResumeArchive(archive, 1 << 20);
    assertThat(syncedFiles).singleElement().asString().endsWith(".log");

    for (int seconds = 3; seconds <= 5; seconds++) {
      writer.appendFrame(List.of(), ArchivedCluster.toInstant(seconds).toEpochMilli());
    }
    assertThat(syncedFiles).hasSize(4).allMatch(file -> file.endsWith(".log"));
  }

  private static Disk recordSyncs(Disk disk, List<String> syncedFiles) {
    return createProxy(
        Disk.class,
        (_, method, arguments) -> {
          Object result = method.invoke(disk, arguments);
          return result instanceof DiskFile file
              ? createProxy(
                  DiskFile.class,
                  (_, fileMethod, fileArguments) -> {
                    if (fileMethod.getName().equals("sync")) {
                      syncedFiles.add((String) arguments[0]);
                    }
                    return fileMethod.invoke(file, fileArguments);
                  })
              : result;
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private List<String> restoreKeys(double seconds) throws IOException {
    return ArchivedCluster.restoreKeys(cluster.selectTime(seconds), workDirectory);
  }
}
