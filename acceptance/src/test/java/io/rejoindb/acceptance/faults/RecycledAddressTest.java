package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static io.rejoindb.acceptance.faults.GroupAssertions.moveLeaderTo;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.MemberState;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A dead leader's address passes to another leader, while peers and clients still use it. */
@Execution(ExecutionMode.CONCURRENT)
class RecycledAddressTest {

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void leaderOfAnotherGroupGetsNoneOfTheGroupsTraffic() throws Exception {
    LocalCluster cluster = clusters.startWithStableLeaders(2, 0);
    BackgroundLoad load = clusters.startLoad(cluster);
    List<MemberName> leaders =
        List.of(cluster.waitForLeader(GROUP), cluster.waitForLeader(new GroupId(1)));

    cluster.kill(leaders);
    cluster.getAddresses().exchangeAddresses(leaders.getFirst(), leaders.getLast());
    cluster.start(leaders.getLast()).waitForEvent("PROVEN", TIMEOUT);
    cluster.getAddresses().publishAddresses(List.of(leaders.getLast()));
    moveLeaderTo(cluster, leaders.getLast());
    load.waitForWrites();

    GroupStatus status = cluster.waitUntil(GROUP, GroupStatus::available);
    assertThat(status.findMember(leaders.getFirst()).orElseThrow().state())
        .isEqualTo(MemberState.UNREACHABLE);
    cluster.start(leaders.getFirst()).waitForEvent("PROVEN", TIMEOUT);
    load.verify();
  }

  @Test
  void leaderOfAnotherClusterWithTheSameNamesIsRejected() throws Exception {
    LocalCluster cluster = clusters.startWithStableLeaders(1, 0);
    LocalCluster otherCluster = clusters.startWithStableLeaders(1, 0);
    BackgroundLoad load = clusters.startLoad(cluster);
    BackgroundLoad otherLoad = clusters.startLoad(otherCluster);
    RejoinClient client = clusters.connect(cluster);
    RejoinClient otherClient = clusters.connect(otherCluster);
    client.execute(Commands.set(KEY, "own"));
    otherClient.execute(Commands.set(KEY, "other"));
    MemberName name = cluster.waitForLeader(GROUP);

    otherCluster.kill(List.of(name));
    cluster.kill(List.of(name));
    otherCluster.getAddresses().assignAddress(name, cluster.getAddresses().getAddress(name));
    otherCluster.getAddresses().publishAddresses(List.of(name));
    otherCluster.start(name).waitForEvent("PROVEN", TIMEOUT);
    moveLeaderTo(otherCluster, name);

    Conditions.waitUntil(
        "a rejected connection",
        () ->
            cluster.getAllProcesses().stream()
                .anyMatch(process ->
                    process
                        .readLog()
                        .contains("the address belongs to a process of another cluster")));
    assertValue(client, KEY, "own");
    assertValue(clusters.connect(cluster), KEY, "own");
    client.execute(Commands.set(KEY, "own, changed"));
    assertValue(otherClient, KEY, "other");
    assertThat(cluster.waitUntil(GROUP, GroupStatus::available).voterCount()).isEqualTo(4);
    load.waitForWrites();

    cluster.getAddresses().moveToSpareAddress(name);
    cluster.getAddresses().publishAddresses(List.of(name));
    cluster.start(name);
    cluster.waitUntilHealthy();
    load.verify();
    otherLoad.verify();
  }
}
