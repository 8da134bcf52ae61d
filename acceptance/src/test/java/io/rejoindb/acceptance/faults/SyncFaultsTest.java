package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.acceptance.faults.GroupAssertions.moveLeaderTo;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForOtherLeader;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForReason;
import static io.rejoindb.acceptance.fixture.Conditions.assertWithin;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.SyncFaults;
import io.rejoindb.client.Commands;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A disk whose syncs hang or fail, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class SyncFaultsTest {

  @RegisterExtension final Clusters clusters = new Clusters();

  private SyncFaults faults;
  private LocalCluster cluster;
  private BackgroundLoad load;

  @BeforeEach
  void startCluster() throws Exception {
    faults = new SyncFaults(clusters.createDirectory());
    cluster =
        clusters.start(
            clusters.create(Clusters.createLayout(1, 1), 0, Map.of(), faults.getLauncher()));
    load = clusters.startLoad(cluster);
  }

  @Test
  void leaderWhoseDiskHangsIsReplacedAndVotesAgainAfterwards() throws Exception {
    ServerProcess leader = cluster.getProcess(cluster.waitForLeader(GROUP));

    faults.blockSyncs(leader);
    assertWithin(Duration.ofSeconds(2), () -> waitForOtherLeader(cluster, leader.getName()));
    load.waitForWrites();
    waitForReason(cluster, leader.getName(), "a write to its volume does not complete");
    assertThat(cluster.getAdmin().getGroupStatus(GROUP).healthy()).isFalse();

    faults.unblockSyncs(leader);
    cluster.waitUntilHealthy();
    moveLeaderTo(cluster, leader.getName());
    load.verify();
  }

  @Test
  void leaderWithSlowSyncsIsReplacedAndReportsWhy() throws Exception {
    ServerProcess leader = cluster.getProcess(cluster.waitForLeader(GROUP));
    faults.slowSyncs(leader);

    assertWithin(Duration.ofSeconds(3), () -> waitForOtherLeader(cluster, leader.getName()));
    Conditions.waitUntil(
        "the slow syncs to be reported",
        () ->
            GroupAssertions.findStatus(cluster, leader.getName()).stream()
                .flatMap(status -> status.health().stream())
                .anyMatch(member ->
                    member.peer().name().equals(leader.getName())
                        && String.valueOf(member.degradedReason()).startsWith("its syncs take")));
    load.verify();
  }

  @Test
  void writeIsNotAcknowledgedWhileThreeDisksHang() throws Exception {
    List<ServerProcess> followers =
        listLeaderFirst(cluster).subList(1, 4).stream().map(cluster::getProcess).toList();
    for (ServerProcess follower : followers) {
      faults.blockSyncs(follower);
    }

    CompletableFuture<Boolean> write = clusters.connect(cluster).submit(Commands.set(KEY, "value"));
    for (ServerProcess follower : followers) {
      waitForReason(cluster, follower.getName(), "a write to its volume does not complete");
    }
    assertThat(write).isNotDone();

    faults.unblockSyncs(followers.getFirst());
    assertThat(write.join()).isTrue();
    load.verify();
  }

  @Test
  void leaderWhoseSyncFailsExitsAndRejoins() throws Exception {
    ServerProcess leader = cluster.getProcess(cluster.waitForLeader(GROUP));
    leader.expectExit();

    faults.failSyncs(leader);

    assertThat(leader.waitForExit(TIMEOUT)).isEqualTo(ServerProcess.EXIT_VOLUME_FAILED);
    assertThat(leader.readLog()).contains("Input/output error");
    load.waitForWrites();
    cluster.start(leader.getName());
    cluster.waitUntilHealthy();
    load.verify();
  }
}
