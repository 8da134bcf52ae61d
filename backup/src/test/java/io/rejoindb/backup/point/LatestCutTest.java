package io.rejoindb.backup.point;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.backup.ArchivedCluster;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Without a time, a restore takes as much of each group's archive as gives each slot one owner. */
class LatestCutTest {
  /** The slots of group 0 that have the tag {@code {b}}. The tag {@code {a}} is in group 2. */
  private static final SlotSet MOVED_SLOTS = SlotSet.ofRange(3000, 3999);

  @TempDir Path backups;
  @TempDir Path workDirectory;
  private ArchivedCluster cluster;
  private ArchivedCluster.Group source;
  private ArchivedCluster.Group target;
  private ArchivedCluster.Group other;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new ArchivedCluster(backups, new ClusterLayout("orders", 3, 3, 0));
    source = cluster.getGroup(0).setWriterId(1).writeKey("{b}first", 1).archiveAt(2);
    target = cluster.getGroup(1).archiveAt(2);
    other = cluster.getGroup(2).writeKey("{a}late", 100).archiveAt(101);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void anArchiveThatEndsEarlyHoldsBackNoOtherGroupAndIsNamed() throws IOException {
    assertThat(restoreKeys()).containsExactly("{b}first", "{a}late");
    assertThat(cluster.getPoints().selectDefault().describeState())
        .contains("up to " + ArchivedCluster.toInstant(1.999), "groups [0, 1] end early");
  }

  @Test
  void aNamedBackupIsRestoredAloneUnlessTheLatestPointIsRequested() throws IOException {
    RestorePoints points = new RestorePoints(cluster.getRepository(), "backup-000001");

    assertThat(ArchivedCluster.restoreKeys(points.selectDefault(), workDirectory)).isEmpty();
    assertThat(ArchivedCluster.restoreKeys(points.selectLatest(), workDirectory)).hasSize(2);
  }

  @Test
  void aReleaseWithoutItsAcquisitionIsUndone() throws IOException {
    source.setOwnership(
        source.getOwnership().assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(1), new GroupId(1)), 5);

    assertThat(restoreKeys()).containsExactly("{b}first", "{a}late");
    assertThat(cluster.getPoints().selectGroupEnd(new GroupId(0)).findOwners(MOVED_SLOTS))
        .isEmpty();
  }

  @Test
  void anAcquisitionWithoutItsReleaseIsUndoneWithTheMovesThatFollow() throws IOException {
    target.setOwnership(
        target.getOwnership().assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(1), null), 5);
    target.setOwnership(
        target.getOwnership().assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(2), new GroupId(2)), 102);
    other.setOwnership(
        other.getOwnership().assignSlots(MOVED_SLOTS, SlotEpoch.fromLong(2), null), 103);
    other.writeKey("{b}second", 104).archiveAt(105);

    assertThat(restoreKeys()).containsExactly("{b}first", "{a}late");
  }

  /** The backup has the first owner before both moves, and the second one after both. */
  @Test
  void anImportFromAnOwnerThatTheBackupSkipsIsUndone() throws IOException {
    UUID moveId = UUID.randomUUID();
    HistoryId history = new HistoryId(UUID.randomUUID());
    SlotEpoch epoch = SlotEpoch.fromLong(2);
    target.setOwnership(
        target
            .getOwnership()
            .assignSlots(MOVED_SLOTS, epoch, new GroupId(2))
            .withMove(
                new SlotMove(
                    moveId,
                    MOVED_SLOTS,
                    new GroupId(2),
                    history,
                    epoch,
                    SlotMove.Step.RELEASED,
                    1)),
        102);
    cluster.createBackup(103);
    other
        .writeKey("{a}later", 104)
        .setOwnership(
            other
                .getOwnership()
                .withMove(
                    new SlotMove(
                        moveId,
                        MOVED_SLOTS,
                        new GroupId(1),
                        history,
                        epoch,
                        SlotMove.Step.IMPORTING,
                        0)),
            105);

    assertThat(restoreKeys()).containsExactlyInAnyOrder("{b}first", "{a}late", "{a}later");
  }

  @Test
  void aMoveToAnAddedGroupWhoseClockIsBehindIsKept() throws IOException {
    ArchivedCluster.Group added = cluster.addGroup();
    cluster.moveSlots(MOVED_SLOTS, source, added, 50, 3);
    added.writeKey("{b}second", 4).archiveAt(5);

    assertThat(restoreKeys()).containsExactly("{a}late", "{b}second");
  }

  @Test
  void theReplayEndsAtAGap() throws IOException {
    source.writeKey("{b}missed", 3).skipEntries().writeKey("{b}after", 5).archiveAt(6);

    assertThat(restoreKeys()).containsExactly("{b}first", "{a}late");
  }

  @Test
  void anArchiveOfOtherEntriesIsNotReplayedOntoTheBackup() throws IOException {
    source.writeKey("{b}backedUp", 102);
    cluster.createBackup(103);
    source.rollBackToArchive().setWriterId(2).writeKey("{b}x", 104).writeKey("{b}y", 105);
    source.archiveAt(106);

    assertThat(restoreKeys()).containsExactlyInAnyOrder("{b}first", "{b}backedUp", "{a}late");
  }

  @Test
  void aRefusalNamesTheTimesThatAllGroupsCover() throws IOException {
    source.archiveAt(20);
    target.archiveAt(10);

    assertThatThrownBy(() -> ArchivedCluster.restoreKeys(cluster.selectTime(200), workDirectory))
        .hasMessageContaining(
            "all selected groups cover %s to %s",
            ArchivedCluster.toInstant(0), ArchivedCluster.toInstant(9.999));
    assertThat(ArchivedCluster.restoreKeys(cluster.selectTime(9.999), workDirectory)).hasSize(1);
  }

  private List<String> restoreKeys() throws IOException {
    return ArchivedCluster.restoreKeys(cluster.getPoints().selectDefault(), workDirectory);
  }
}
