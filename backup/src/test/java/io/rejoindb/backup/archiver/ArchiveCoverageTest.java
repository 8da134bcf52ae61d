package io.rejoindb.backup.archiver;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.backup.ArchivedCluster;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveCoverageTest {
  private static final SlotSet SLOTS = new SlotSet(List.of(new SlotRange(0, 99)));
  private static final SlotSet NEXT_SLOTS = new SlotSet(List.of(new SlotRange(100, 199)));

  @TempDir Path backups;
  private ArchivedCluster cluster;
  private ArchivedCluster.Group source;
  private ArchivedCluster.Group target;
  private ArchiveCoverage coverage;
  private long nowNanos;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new ArchivedCluster(backups, new ClusterLayout("orders", 2, 3, 0));
    source = cluster.getGroup(0);
    target = cluster.getGroup(1);
    coverage = new ArchiveCoverage(cluster.getRepository().getDirectory(), () -> nowNanos);
    recordLatestBackup();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void aMoveIsNoGapWhileTheTargetsArchiveLags() throws IOException {
    cluster.moveSlots(SLOTS, source, target, 1, 1.01);

    pollGroups(0, source);
    pollGroups(5, source);
    assertThat(coverage.isExact()).isFalse();
    assertThat(coverage.findGapSlots()).isEqualTo(SlotSet.EMPTY);

    pollGroups(6, target);
    assertThat(coverage.isExact()).isTrue();
  }

  @Test
  void consecutiveMovesAreNoGapAlthoughTheArchivesNeverAgree() throws IOException {
    cluster.moveSlots(SLOTS, source, target, 1, 1.01);
    pollGroups(0, source);
    coverage.recordOwnership(
        source.archive,
        source
            .getOwnership()
            .assignSlots(NEXT_SLOTS, SlotEpoch.fromLong(1), target.archive.group()));

    pollGroups(2, source, target);

    assertThat(coverage.isExact()).isFalse();
    assertThat(coverage.findGapSlots()).isEqualTo(SlotSet.EMPTY);
  }

  @Test
  void twoOwnersAreAGapUntilOneReleasesTheSlots() throws IOException {
    target.setOwnership(target.getOwnership().assignSlots(SLOTS, SlotEpoch.fromLong(1), null), 1);
    pollGroups(0, source, target);
    pollGroups(2, source, target);
    assertThat(coverage.findGapSlots()).isEqualTo(SLOTS);

    source.setOwnership(
        source.getOwnership().assignSlots(SLOTS, SlotEpoch.fromLong(1), target.archive.group()), 3);
    pollGroups(3, source);
    assertThat(coverage.isExact()).isTrue();
  }

  @Test
  void aSecondOwnerIsAGapAlthoughTheEarlierOwnerNeverAnswers() throws IOException {
    target.setOwnership(target.getOwnership().assignSlots(SLOTS, SlotEpoch.fromLong(1), null), 1);

    pollGroups(0, target);
    pollGroups(11, target);

    assertThat(coverage.findGapSlots()).isEqualTo(SLOTS);
  }

  @Test
  void theArchivedOwnershipOfAGroupThatIsDownCountsAfterARestart() throws IOException {
    cluster.moveSlots(SLOTS, source, target, 1, 1.01);

    recordLatestBackup();
    pollGroups(0, source);

    assertThat(coverage.isExact()).isTrue();
  }

  private void recordLatestBackup() throws IOException {
    coverage.recordBackup(cluster.getPoints().selectBackup().manifest());
  }

  private void pollGroups(int seconds, ArchivedCluster.Group... groups) {
    nowNanos = Duration.ofSeconds(seconds).toNanos();
    for (ArchivedCluster.Group group : groups) {
      coverage.recordOwnership(group.archive, group.getOwnership());
      coverage.recordCaughtUp(group.archive.group(), nowNanos);
    }
  }
}
