package io.rejoindb.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.transfer.ArchiveReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores slots of group 1 to times after second 2, at which the archive of group 0 ends. */
class UnarchivedClaimCheckTest {
  private static final GroupId CLAIMANT = new GroupId(0);
  private static final GroupId OWNER = new GroupId(1);
  private static final SlotSet SLOTS = SlotSet.ofRange(12_000, 12_000);
  private static final long CLAIM_EPOCH = SlotAssignment.computeAdoptionEpoch(0);

  @TempDir Path backups;
  private ArchivedCluster cluster;
  private ArchivedCluster.Group claimant;
  private ArchivedCluster.Group owner;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new ArchivedCluster(backups, new ClusterLayout("orders", 2, 3, 0));
    claimant = cluster.getGroup(0).archiveAt(1, 2);
    owner = cluster.getGroup(1).archiveAt(1, 2, 3, 4);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusesTimesInAndAfterAnOutageOfTheOwner() throws IOException {
    owner.archiveAt(10, 11, 12);

    assertRefused(7);
    assertRefused(11);
    assertThatThrownBy(() -> selectPoint(7).alignToOwners(SlotSet.ALL, List.of(OWNER)))
        .hasMessageContaining("it ends at " + ArchivedCluster.toInstant(1.999));
    assertAccepted(1.999);
  }

  @Test
  void refusesAnOutageInAGapOfTheOtherArchive() throws IOException {
    LogPosition logEnd = new LogPosition(new Term(1), new LogIndex(100));
    ArchiveWriter.startArchive(claimant.archive, LogIndex.ZERO, null, logEnd)
        .appendReply(
            new ArchiveReply(null, List.of(), ArchivedCluster.toInstant(12).toEpochMilli(), null));
    owner.archiveAt(10);

    assertRefused(7);
  }

  @Test
  void acceptsAnOutageThatTheOtherArchiveCovers() throws IOException {
    claimant.archiveAt(10);
    owner.archiveAt(10);

    assertAccepted(7);
  }

  @Test
  void acceptsAnOutageIfALaterBackupHasNoClaim() throws IOException {
    owner.archiveAt(10);
    cluster.createBackup(11);

    assertAccepted(7);
  }

  @Test
  void acceptsATimeBeforeAnUnarchivedClaimOnlyWithTheOperatorsAssertion() throws IOException {
    owner.archiveAt(10);
    yieldSlots(11);
    claimant.setOwnership(claimant.getOwnership().assignSlots(SLOTS, CLAIM_EPOCH, null), 12);
    cluster.createBackup(13);
    Directories.deleteTree(claimant.archive.getDirectory());

    assertRefused(7);
    assertRefused(3.5);
    assertThat(
            selectPoint(3.5)
                .withNonClaimants(List.of(CLAIMANT))
                .alignToOwners(SLOTS)
                .findOwners(SLOTS))
        .containsExactly(OWNER);
  }

  @Test
  void refusesAnOwnerThatLearnsOfAClaimWithoutAnOutage() throws IOException {
    owner.archiveAt(5, 6, 7, 8);
    yieldSlots(9);

    assertRefused(7);
  }

  @Test
  void refusesAnOwnerThatHasNotLearnedOfAClaimInAPartition() throws IOException {
    claimant.setOwnership(claimant.getOwnership().assignSlots(SLOTS, CLAIM_EPOCH, null), 5);
    Directories.deleteTree(claimant.archive.getDirectory());
    owner.archiveAt(5, 6, 7, 8);

    assertRefused(7);
  }

  @Test
  void refusesATimeBeyondTheArchiveOfAnAddedGroupWithoutSlots() throws IOException {
    cluster.addGroup().archiveAt(3);

    assertThatThrownBy(
            () -> selectPoint(3.5).withNonClaimants(List.of(CLAIMANT)).alignToOwners(SLOTS))
        .hasMessageEndingWith("--no-claims-by 2");
  }

  @Test
  void refusesATimeIfTheOwnerNamesAClaimantWithoutAnArchive() throws IOException {
    claimant.archiveAt(10);
    owner.logClaimant(new GroupId(2), SLOTS, 9).archiveAt(10);

    assertThatThrownBy(() -> selectPoint(7).alignToOwners(SLOTS))
        .hasMessageEndingWith("--no-claims-by 2");
  }

  @Test
  void refusesATimeIfOnlyASegmentNamesTheClaimant() throws IOException {
    claimant.archiveAt(10);
    owner.logClaimant(new GroupId(2), SLOTS, 9).archiveAt(10);
    LogIndex index = owner.getArchivedEntries().getLast().index();
    Files.delete(owner.archive.getFile(index, GroupArchive.CLAIMANTS_SUFFIX));

    assertThatThrownBy(() -> selectPoint(7).alignToOwners(SLOTS))
        .hasMessageEndingWith("--no-claims-by 2");
  }

  @Test
  void refusesATimeIfAConfiguredGroupHasNeverAnswered() throws IOException {
    cluster.recordAddedGroup(cluster.addGroup());
    claimant.archiveAt(4);

    assertThatThrownBy(() -> selectPoint(3).alignToOwners(SLOTS))
        .hasMessageEndingWith("--no-claims-by 2");
  }

  @Test
  void refusesATimeIfOnlyALaterBackupHasTheClaimant() throws IOException {
    ArchivedCluster.Group added = cluster.addGroup();
    added.setOwnership(added.getOwnership().assignSlots(SLOTS, CLAIM_EPOCH, null), 2);
    Directories.deleteTree(added.archive.getDirectory());
    claimant.archiveAt(4);
    cluster.createBackup(5);

    assertThatThrownBy(() -> selectPoint(3).alignToOwners(SLOTS))
        .hasMessageEndingWith("--no-claims-by 2");
  }

  @Test
  void acceptsAConfiguredGroupThatIsArchivedFromItsCreation() throws IOException {
    cluster.recordAddedGroup(cluster.addGroup().archiveAt(4));
    claimant.archiveAt(4);

    assertAccepted(3);
  }

  @Test
  void acceptsAnEarlierBackupAfterTheRemovalOfAGroup() throws IOException {
    cluster.recordAddedGroup(cluster.addGroup().archiveAt(1));
    cluster.removeLastGroup();
    cluster.createBackup(2);
    claimant.archiveAt(4);

    assertAcceptedFromFirstBackup(3);
  }

  @Test
  void acceptsAnEarlierBackupIfTheArchiveOfAnAddedGroupContinuesTheLatest() throws IOException {
    ArchivedCluster.Group added = cluster.addGroup().archiveAt(1);
    cluster.recordAddedGroup(added);
    cluster.createBackup(2);
    Directories.deleteTree(added.archive.getDirectory());
    added.restartArchiver();
    added.archiveAt(4);
    claimant.archiveAt(4);

    assertAcceptedFromFirstBackup(3);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/time-restore-misses-unarchived-claim.md",
      withExceptions = AssertionError.class)
  void refusesATimeAfterAClaimByAGroupThatNoFileNames() throws IOException {
    ArchivedCluster.Group added = cluster.addGroup();
    added.setOwnership(added.getOwnership().assignSlots(SLOTS, CLAIM_EPOCH, null), 5);
    Directories.deleteTree(added.archive.getDirectory());
    claimant.archiveAt(8);
    owner.archiveAt(8);

    assertThatThrownBy(() -> selectPoint(7).alignToOwners(SLOTS)).hasMessageContaining("claimed");
  }

  private void yieldSlots(double seconds) throws IOException {
    owner.setOwnership(owner.getOwnership().assignSlots(SLOTS, CLAIM_EPOCH, CLAIMANT), seconds);
  }

  private void assertRefused(double seconds) {
    assertThatThrownBy(() -> selectPoint(seconds).alignToOwners(SLOTS))
        .hasMessageContainingAll("the archive of group 0 does not cover", "may have claimed");
  }

  private void assertAccepted(double seconds) throws IOException {
    assertThat(selectPoint(seconds).alignToOwners(SLOTS).findOwners(SLOTS)).containsExactly(OWNER);
  }

  private void assertAcceptedFromFirstBackup(double seconds) throws IOException {
    Path firstBackup = backups.resolve(selectPoint(0).backupName());
    RestorePoint point = RestorePoint.select(firstBackup, ArchivedCluster.toInstant(seconds));
    assertThat(point.alignToOwners(SLOTS)).isEqualTo(point);
  }

  private RestorePoint selectPoint(double seconds) throws IOException {
    return RestorePoint.select(backups, ArchivedCluster.toInstant(seconds));
  }
}
