package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.moveLeaderTo;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForOtherLeader;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForReason;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.QuotaFaults;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A volume whose writes fail with {@code EDQUOT}, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class DiskQuotaTest {
  private static final BulkRecords RECORDS = new BulkRecords(96, 128 << 10);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void leaderAtItsQuotaIsReplacedAndRejoinsOnceThatIsLifted() throws Exception {
    QuotaFaults faults = new QuotaFaults(clusters.createDirectory());
    LocalCluster cluster =
        clusters.create(
            Clusters.createLayout(1, 1), 0, Clusters.STABLE_LEADER, faults.getLauncher());
    BackgroundLoad load = clusters.startLoad(clusters.start(cluster));
    RejoinClient client = clusters.connect(cluster);
    MemberName member = cluster.waitForLeader(GROUP);
    ServerProcess process = cluster.getProcess(member);

    faults.exhaustQuota(process.getVolume());
    RECORDS.writeAll(client);
    waitForOtherLeader(cluster, member);
    process.stop();
    process = cluster.start(member);
    waitForReason(cluster, member, "Its disk is full");
    load.waitForWrites();

    faults.liftQuota();
    cluster.waitUntilHealthy();
    moveLeaderTo(cluster, member);
    RECORDS.assertIntact(client);
    assertThat(process.hasLoggedEvent("VOLUME_CORRUPT")).isFalse();
    load.verify();
  }

  /** The log has room, so the quota meets a flush. */
  @Test
  void storeAtItsQuotaResumesWithoutARestart() throws Exception {
    QuotaFaults faults = new QuotaFaults(clusters.createDirectory());
    LocalCluster cluster =
        clusters.start(
            clusters.create(
                Clusters.createLayout(1, 1), 0, Clusters.STABLE_LEADER, faults.getLauncher()));
    RejoinClient client = clusters.connect(cluster);
    MemberName member = cluster.waitForLeader(GROUP);
    ServerProcess process = cluster.getProcess(member);

    faults.exhaustQuota(process.getVolume().resolve("data-1/store"));
    RECORDS.writeAll(client);
    RECORDS.writeAll(client);
    waitForReason(cluster, member, "Its disk is full");

    faults.liftQuota();
    cluster.waitUntilHealthy();
    moveLeaderTo(cluster, member);
    RECORDS.assertIntact(client);
    assertThat(process.getHandle().isAlive()).isTrue();
    assertThat(process.hasLoggedEvent("VOLUME_CORRUPT")).isFalse();
  }
}
