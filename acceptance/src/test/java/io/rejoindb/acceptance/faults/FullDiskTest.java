package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.moveLeaderTo;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForOtherLeader;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForReason;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Launchers;
import io.rejoindb.acceptance.fixture.SmallFileSystem;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Volumes on a file system that runs out of space, under checked load and a German locale. */
@Execution(ExecutionMode.CONCURRENT)
class FullDiskTest {

  private static final String DISK_FULL_REASON = "Its disk is full";

  /** More than the log's preallocated space, and more than one memtable. */
  private static final BulkRecords RECORDS = new BulkRecords(96, 128 << 10);

  /** Twice the space that {@link #restartBehindTheLog} leaves free. */
  private static final BulkRecords SNAPSHOT_RECORDS = new BulkRecords(1024, 64 << 10);

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private SmallFileSystem fileSystem;
  private List<MemberName> members;

  @BeforeEach
  void createCluster() throws Exception {
    fileSystem = clusters.closeLater(new SmallFileSystem(clusters.createDirectory(), 384));
    cluster =
        clusters.create(
            Clusters.createLayout(1, 1),
            0,
            Clusters.STABLE_LEADER,
            Launchers.createGerman(clusters.createDirectory()));
    members = cluster.getLayout().getMembers(GROUP);
  }

  @Test
  void leaderWithAFullDiskIsReplacedAndRejoinsOnceThereIsSpace() throws Exception {
    MemberName member = members.getFirst();
    attachSmallVolumes(List.of(member));
    BackgroundLoad load = clusters.startLoad(clusters.start(cluster));
    RejoinClient client = clusters.connect(cluster);
    moveLeaderTo(cluster, member);

    fileSystem.fillFreeSpace();
    RECORDS.writeAll(client);
    waitForOtherLeader(cluster, member);
    waitForReason(cluster, member, DISK_FULL_REASON);
    load.waitForWrites();

    fileSystem.releaseSpace();
    assertHasAllRecords(member, client);
    load.verify();
  }

  @ParameterizedTest(name = "empty volume: {0}")
  @ValueSource(booleans = {false, true})
  void memberThatRestartsOnAFullDiskSaysSoAndRejoinsOnceThereIsSpace(boolean isVolumeEmpty)
      throws Exception {
    MemberName member = members.getFirst();
    attachSmallVolumes(List.of(member));
    BackgroundLoad load = clusters.startLoad(clusters.start(cluster));
    RejoinClient client = clusters.connect(cluster);
    fileSystem.fillFreeSpace();
    RECORDS.writeAll(client);
    waitForReason(cluster, member, DISK_FULL_REASON);

    assertThat(cluster.getProcess(member).stop()).isZero();
    if (isVolumeEmpty) {
      Directories.deleteTree(cluster.getVolumes().getVolume(member));
    }
    fileSystem.fillFreeSpace();
    ServerProcess process = cluster.start(member);
    waitForReason(cluster, member, DISK_FULL_REASON);
    load.waitForWrites();

    fileSystem.releaseSpace();
    assertHasAllRecords(member, client);
    assertThat(process.hasLoggedEvent("VOLUME_CORRUPT")).isFalse();
    load.verify();
  }

  @ParameterizedTest(name = "restart: {0}")
  @ValueSource(booleans = {false, true})
  void groupWithEveryDiskFullAcknowledgesOnlyWhatItStored(boolean restarts) throws Exception {
    attachSmallVolumes(members);
    BackgroundLoad load = clusters.startLoad(clusters.start(cluster));
    RejoinClient client = clusters.connect(cluster);

    fileSystem.fillFreeSpace();
    CompletableFuture<Void> writes = RECORDS.submitWrites(client);
    waitUntilGroupReportsFullDisks();
    if (restarts) {
      cluster.killAll();
      fileSystem.fillFreeSpace();
      cluster.startAll();
      waitUntilGroupReportsFullDisks();
    }
    assertThat(writes).isNotDone();

    fileSystem.releaseSpace();
    writes.join();
    cluster.waitUntilHealthy();
    RECORDS.assertIntact(client);
    load.verify();
  }

  @Test
  void snapshotThatFitsOnlyWithoutTheOldStoreReplacesItUnattended() throws Exception {
    MemberName member = members.getFirst();
    attachSmallVolumes(List.of(member));
    BackgroundLoad load = clusters.startLoad(clusters.start(cluster));
    RejoinClient client = clusters.connect(cluster);
    SNAPSHOT_RECORDS.writeAll(client);
    moveLeaderTo(cluster, member);
    SNAPSHOT_RECORDS.assertIntact(client);
    assertThat(cluster.getProcess(member).stop()).isZero();

    ServerProcess process = restartBehindTheLog(member, client);

    assertHasAllRecords(member, client);
    SNAPSHOT_RECORDS.assertIntact(client);
    assertThat(process.hasLoggedEvent("STORE_DISCARDED")).isTrue();
    load.verify();
  }

  @Test
  void snapshotThatCannotFitIsReportedAndCopiedOnceThereIsSpace() throws Exception {
    MemberName member = members.getFirst();
    attachSmallVolumes(List.of(member));
    BackgroundLoad load = clusters.startLoad(clusters.start(cluster));
    RejoinClient client = clusters.connect(cluster);
    assertThat(cluster.getProcess(member).stop()).isZero();
    SNAPSHOT_RECORDS.writeAll(client);

    ServerProcess process = restartBehindTheLog(member, client);
    waitForReason(cluster, member, DISK_FULL_REASON + ": a snapshot needs");

    fileSystem.releaseSpace();
    assertHasAllRecords(member, client);
    assertThat(process.readLog())
        .containsPattern("event=DISK_FULL .* a snapshot needs \\d+ bytes, but \\d+ are free")
        .doesNotContain("STORE_DISCARDED");
    load.verify();
  }

  /** Overwrites more than the others keep of their logs, and starts the member with 32 MiB free. */
  private ServerProcess restartBehindTheLog(MemberName member, RejoinClient client)
      throws Exception {
    for (int round = 0; round < 30; round++) {
      RECORDS.writeAll(client);
    }
    fileSystem.limitFreeSpace(32 << 20);
    return cluster.start(member);
  }

  private void attachSmallVolumes(List<MemberName> names) throws IOException {
    for (MemberName name : names) {
      cluster.getVolumes().attachVolume(name, fileSystem.createVolume(name));
    }
  }

  private void waitUntilGroupReportsFullDisks() {
    cluster.waitUntil(GROUP, status -> !status.healthy() && status.reason().contains("full disk"));
  }

  private void assertHasAllRecords(MemberName member, RejoinClient client) {
    cluster.waitUntilHealthy();
    moveLeaderTo(cluster, member);
    RECORDS.assertIntact(client);
  }
}
