package io.rejoindb.backup.archiver;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.backup.ArchivedCluster;
import io.rejoindb.backup.archiver.ArchiveState.Plain;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.EntryQueryResult.Failure;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archiver is current only if a restore of the present time would succeed. */
class GroupArchiverTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 1, 3, 0);
  private static final Instant NOW = ArchivedCluster.toInstant(10);

  @TempDir Path backups;
  private ArchivedCluster cluster;
  private ArchivedCluster.Group group;
  private ArchiveSupervisor supervisor;
  private long nowNanos;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new ArchivedCluster(backups, LAYOUT);
    group = cluster.getGroup(0).writeKey("first", 1).archiveAt(1);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void isCurrentUntilItsRepliesStop() throws IOException {
    GroupArchiver archiver = startArchiver();
    assertThat(archiver.getState()).isEqualTo(Plain.CURRENT);
    assertThat(supervisor.needsBackup()).isFalse();

    nowNanos += Duration.ofSeconds(11).toNanos();
    supervisor.reportLag();

    assertThat(archiver.getState()).isEqualTo(Plain.BEHIND);
  }

  /** The rollback precedes the end of the archive, so the leader confirms every request. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replacesABackupOfEntriesThatARollbackHasLost(int newKeyCount) throws IOException {
    group.writeKey("lost", 2);
    cluster.createBackup(3);
    group.rollBackToArchive().setWriterId(2);
    for (int number = 0; number < newKeyCount; number++) {
      group.writeKey("new" + number, 4);
    }
    group.archiveAt(5);

    assertThat(startArchiver().getState()).isEqualTo(Plain.WAITING_FOR_BACKUP);
    assertThat(supervisor.needsBackup()).isTrue();
  }

  @Test
  void archivesNoTimeThatTheLeaderHasNotCheckedAgainstAMark() throws IOException {
    group.writeKey("missed", 2).skipEntries().archiveAt(3);

    assertThat(startArchiver().getState()).isEqualTo(Plain.WAITING_FOR_BACKUP);

    LogIndex index = group.createNextRequest().after().index();
    assertThat(group.archive.findEnd(index).timeMillis())
        .isEqualTo(ArchivedCluster.toInstant(2.999).toEpochMilli());
  }

  @Test
  void reportsAGapOnceSlotsHaveHadNoOwnerForOverASecond() throws IOException {
    SlotSet slots = new SlotSet(List.of(new SlotRange(0, 99)));
    group.setOwnership(
        group.getOwnership().assignSlots(slots, SlotEpoch.fromLong(1), new GroupId(1)), 2);
    GroupArchiver archiver = startArchiver();
    assertThat(archiver.getState()).isEqualTo(Plain.STARTING);

    nowNanos += Duration.ofMillis(1_001).toNanos();
    answerPoll(archiver);

    assertThat(archiver.getState().describeState())
        .isEqualTo("GAP: slots 0-99 have no single owner");
  }

  /** Resumes the archive of a group that commits nothing further. */
  private GroupArchiver startArchiver() throws IOException {
    ClusterId clusterId = cluster.getPoints().selectBackup().manifest().clusterId();
    supervisor =
        new ArchiveSupervisor(
            new ArchiverContext(
                cluster.getRepository(), clusterId, () -> nowNanos, () -> NOW, 1 << 20, _ -> {}));
    GroupArchiver archiver = supervisor.refreshGroups(LAYOUT).getFirst();
    supervisor.verifyFiles();
    assertThat(archiver.createRequest()).isEqualTo(ArchiveRequest.PROBE);
    archiver.handleReply(
        new ArchiveReply(Failure.OTHER_HISTORY, List.of(), 0, group.createNextRequest()));
    answerPoll(archiver);
    return archiver;
  }

  private static void answerPoll(GroupArchiver archiver) throws IOException {
    archiver.createRequest();
    archiver.handleReply(new ArchiveReply(null, List.of(), NOW.toEpochMilli(), null));
  }
}
