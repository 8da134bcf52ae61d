package io.rejoindb.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.PipelinedWriters;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.LeaderMover;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills or pauses either end of a forwarding connection while requests pass over it. */
class ForwardingFaultsTest {
  private static final GroupId GROUP = new GroupId(0);

  /** Longer than the election timeout, and than a forwarder waits for replies. */
  private static final Duration PAUSE = Duration.ofMillis(2_500);

  private static final int MAX_HANDOVER_COUNT = 20;

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private RejoinClient reader;
  private List<Reply> watermarksAfterForwarding;

  private interface Fault {
    void inject(ServerProcess forwarder, ServerProcess successor) throws Exception;
  }

  @Test
  void everyForwardedWriteIsAppliedAsItsReplySays() throws Exception {
    cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER));
    // A recovery replaces the generations with which the processes have started.
    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilHealthy();
    reader = clusters.connect(cluster);
    BackgroundLoad load = clusters.startLoad(cluster);

    assertThat(handOver(true, (_, _) -> {})).as("a planned stop").containsOnly("MOVED");
    assertThat(handOver(false, (forwarder, _) -> forwarder.kill())).isSubsetOf("MOVED", "CLOSED");
    handOver(false, (_, successor) -> successor.kill());
    handOver(false, (forwarder, _) -> pauseProcess(forwarder));
    handOver(false, (_, successor) -> pauseProcess(successor));

    load.verify();
  }

  @Test
  void formerLeaderGivesNoWatermarkAfterAForwardedWrite() throws Exception {
    cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER));
    reader = clusters.connect(cluster);

    for (int count = 0; count < MAX_HANDOVER_COUNT; count++) {
      handOver(false, (_, _) -> {});
      if (!watermarksAfterForwarding.isEmpty()) {
        break;
      }
    }

    assertThat(watermarksAfterForwarding)
        .isNotEmpty()
        .hasOnlyElementsOfType(Reply.SimpleError.class);
  }

  /**
   * Moves the leader to its standby until a handover forwards a write, which a slow one need not,
   * and injects {@code fault} at that moment. Returns the first error of each connection.
   */
  private List<String> handOver(boolean stopsLeader, Fault fault) throws Exception {
    for (int count = 0; count < MAX_HANDOVER_COUNT; count++) {
      cluster.waitUntilHealthy();
      GroupView.Responder leader = waitForLeaderWithStandby();
      ServerProcess forwarder = cluster.getProcess(leader.name());
      ServerProcess successor = cluster.getProcess(leader.report().standby().name());
      PipelinedWriters writers = new PipelinedWriters(forwarder.getAddress(), reader);
      FutureTask<?> handover =
          new FutureTask<>(() ->
              stopsLeader
                  ? forwarder.stop()
                  : new LeaderMover(cluster.getAdmin())
                      .moveLeaderTo(successor.getName(), createPoller()));
      Thread.ofPlatform().daemon().start(handover);

      boolean hasForwarded = writers.awaitForwardedWrite(successor.getAddress());
      if (hasForwarded) {
        fault.inject(forwarder, successor);
      }
      List<String> firstErrors = writers.verify();
      watermarksAfterForwarding = writers.listWatermarksAfterForwarding();
      if (stopsLeader) {
        handover.get();
      }
      for (ServerProcess process : List.of(forwarder, successor)) {
        if (!process.isAlive()) {
          cluster.start(process.getName());
        }
      }
      handover.get();
      if (hasForwarded) {
        return firstErrors;
      }
    }
    throw new AssertionError("none of " + MAX_HANDOVER_COUNT + " handovers forwarded a write");
  }

  private GroupView.Responder waitForLeaderWithStandby() {
    for (Poller poller = createPoller(); ; poller.waitFor("a standby")) {
      var leader = cluster.getAdmin().observeGroup(GROUP).findLeader();
      if (leader.isPresent() && leader.get().report().standby() != null) {
        return leader.get();
      }
    }
  }

  private static Poller createPoller() {
    return new Poller(LocalCluster.TIMEOUT, _ -> {});
  }

  private static void pauseProcess(ServerProcess process) throws InterruptedException {
    process.pause();
    Thread.sleep(PAUSE);
    process.resume();
  }
}
