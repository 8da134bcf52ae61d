package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForOtherLeader;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForReason;
import static io.rejoindb.acceptance.fixture.Conditions.assertWithin;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.testbed.cluster.Addresses;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Peer links that carry traffic in one direction or none, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class LinkFaultsTest {

  /** Long enough that a busy machine causes no election. */
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(2);

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private BackgroundLoad load;
  private List<MemberName> members;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = clusters.startProxiedGroup(1, ELECTION_TIMEOUT);
    load = clusters.startLoad(cluster);
    members = listLeaderFirst(cluster);
  }

  @Test
  void leaderThatSendsButDoesNotReceiveIsReplaced() throws Exception {
    MemberName leader = members.getFirst();
    List<MemberName> sources = cluster.getLayout().getAllProcesses();

    sources.forEach(source -> setCut(source, leader, true));
    assertWithin(ELECTION_TIMEOUT, () -> waitForOtherLeader(cluster, leader));
    load.waitForWrites();

    sources.forEach(source -> setCut(source, leader, false));
    cluster.waitUntilHealthy();
    load.verify();
  }

  @ParameterizedTest(name = "to the follower: {0}, to the leader: {1}")
  @CsvSource({"true, true", "true, false", "false, true"})
  void oneCutLinkCausesNoElection(boolean cutsToFollower, boolean cutsToLeader) throws Exception {
    MemberName leader = members.getFirst();
    MemberName follower = members.getLast();
    Term term = cluster.getAdmin().getGroupStatus(GROUP).term();

    setCut(leader, follower, cutsToFollower);
    setCut(follower, leader, cutsToLeader);
    waitForReason(cluster, follower, "the leader does not hear from it");
    Thread.sleep(ELECTION_TIMEOUT.multipliedBy(2));
    load.waitForWrites();
    setCut(leader, follower, false);
    setCut(follower, leader, false);
    cluster.waitUntilHealthy();
    load.waitForWrites();

    assertThat(cluster.waitUntil(GROUP, GroupStatus::available).term()).isEqualTo(term);
    load.verifyNoFailedRequest();
  }

  @Test
  void connectionsThatStayOpenButDeliverNothingAreReplaced() throws Exception {
    cluster.getLinks().stallOpenConnections();

    assertWithin(Duration.ofSeconds(4), load::waitForWrites);
    cluster.waitUntilHealthy();
    // An election needs the connections between followers, which may have been idle so far.
    cluster.kill(List.of(cluster.waitForLeader(GROUP)));
    load.waitForWrites();
    load.verify();
  }

  private void setCut(MemberName source, MemberName destination, boolean isCut) {
    Addresses addresses = cluster.getAddresses();
    cluster
        .getLinks()
        .setCut(addresses.getAddress(source), addresses.getAddress(destination), isCut);
  }
}
