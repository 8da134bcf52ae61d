package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Treatment;
import io.rejoindb.testbed.scheduler.FaultKind;
import io.rejoindb.testbed.scheduler.FaultPlanner;
import io.rejoindb.testbed.scheduler.Scheduler;
import io.rejoindb.testbed.scheduler.SchedulerReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each fault of the scheduler, on a leader or a witness, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class SchedulerFaultsTest {
  private static final Duration FAULT_DURATION = Duration.ofMillis(500);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void leaderFaultsEndWithTheExpectedTreatment() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(Clusters.createLayout(2, 1), 1, Map.of()));
    BackgroundLoad load = clusters.startLoad(cluster);

    for (FaultKind kind : FaultKind.listWithinBound()) {
      assertTreatment(cluster, kind, cluster.waitForLeader(GROUP));
    }

    load.verify();
  }

  @Test
  void witnessFaultsEndWithTheExpectedTreatment() throws Exception {
    LocalCluster cluster = clusters.start(2, 1);
    BackgroundLoad load = clusters.startLoad(cluster);

    for (FaultKind kind : FaultKind.listWithinBound()) {
      if (kind.appliesToWitness()) {
        assertTreatment(cluster, kind, cluster.getLayout().getAllWitnesses().getFirst());
      }
    }

    load.verify();
  }

  @Test
  void isolatedLeaderIsReplacedAndAnswersNoStaleRead() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(Clusters.createLayout(1, 1), 1, Map.of()));
    RejoinClient client = clusters.connect(cluster);
    client.execute(Commands.set(KEY, "old"));
    ServerProcess leader = cluster.getProcess(cluster.waitForLeader(GROUP));

    cluster.getLinks().setIsolated(leader.getAddress(), true);
    client.execute(Commands.set(KEY, "new"));

    cluster.waitUntil(
        GROUP, status -> status.available() && !leader.getName().equals(status.leader()));
    try (RespConnection connection = new RespConnection(leader.getAddress())) {
      assertThat(connection.call("GET", KEY)).isInstanceOf(Reply.SimpleError.class);
    }
    cluster.getLinks().setIsolated(leader.getAddress(), false);
    cluster.waitUntilHealthy();
    assertValue(client, KEY, "new");
  }

  @Test
  void rollingRestartReplacesEveryProcessWithNoFailedRequest() throws Exception {
    LocalCluster cluster = clusters.start(1, 1);
    BackgroundLoad load = clusters.startLoad(cluster);
    List<ServerProcess> originals = cluster.getAllProcesses();

    SchedulerReport report =
        new Scheduler(cluster, _ -> {})
            .run(FaultPlanner.create(cluster, 1).planRollingRestart(), Duration.ofHours(1));

    assertThat(report.problems()).isEmpty();
    assertThat(report.countTreatments()).isEqualTo(Map.of(Treatment.ADMITTED, 6L));
    assertThat(originals).noneMatch(ServerProcess::isAlive);
    load.verifyNoFailedRequest();
  }

  private static void assertTreatment(LocalCluster cluster, FaultKind kind, MemberName member)
      throws InterruptedException {
    SchedulerReport report =
        new Scheduler(cluster, _ -> {})
            .run(FaultPlanner.create(cluster, 1).planEvent(kind, member, FAULT_DURATION), TIMEOUT);

    assertThat(report.problems()).isEmpty();
    assertThat(report.countFaults()).isEqualTo(Map.of(kind, 1L));
    assertThat(report.countTreatments().keySet())
        .as("treatments after %s of %s", kind, member)
        .containsExactlyElementsOf(listExpectedTreatments(kind));
  }

  private static List<Treatment> listExpectedTreatments(FaultKind kind) {
    return switch (kind) {
      case PAUSE, CUT_LINK, ISOLATE -> List.of();
      case WIPE, REPLACE_DIRECTORY -> List.of(Treatment.REBUILT);
      case SWAP_IN_GROUP, SWAP_ACROSS_GROUPS, SWAP_ACROSS_CLUSTERS ->
          List.of(Treatment.ADMITTED, Treatment.REFUSED);
      case RUNNING_ZOMBIE, PAUSED_ZOMBIE -> List.of(Treatment.ADMITTED, Treatment.FENCED);
      default -> List.of(Treatment.ADMITTED);
    };
  }
}
