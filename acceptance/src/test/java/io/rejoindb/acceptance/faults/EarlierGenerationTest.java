package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.Links;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * A leader and one follower lack a quorum, and the only other process that they hear has a member's
 * name but not its generation.
 */
@Execution(ExecutionMode.CONCURRENT)
class EarlierGenerationTest {

  /** The leader keeps its role for this long without a quorum, and so could count a message. */
  private static final Map<String, Object> SETTINGS =
      Clusters.createSettings(Duration.ofSeconds(6));

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private BackgroundLoad load;
  private List<MemberName> members;
  private MemberName member;
  private Links links;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = clusters.start(clusters.create(Clusters.createLayout(1, 0), 1, SETTINGS));
    load = clusters.startLoad(cluster);
    members = listLeaderFirst(cluster);
    member = members.get(2);
    links = cluster.getLinks();
  }

  @Test
  void delayedAcknowledgementsAndReadConfirmationsOfAZombieCountForNothing() throws Exception {
    ServerProcess zombie = cluster.getProcess(member);
    Address leaderAddress = cluster.getAddresses().getAddress(members.getFirst());
    Path clone = cluster.getVolumes().copyVolume(zombie);
    links.setCut(zombie.getAddress(), leaderAddress, true);
    load.waitForWrites();
    links.setIsolated(zombie.getAddress(), true);
    startAtSpareAddress(clone).waitForEvent("PROVEN", TIMEOUT);

    assertNoQuorumWith(
        zombie,
        cluster.getProcess(member),
        () -> links.setCut(zombie.getAddress(), leaderAddress, false));

    assertThat(zombie.waitForExit(TIMEOUT)).isEqualTo(ServerProcess.EXIT_SUPERSEDED);
    cluster.waitUntilHealthy();
    load.verify();
  }

  @Test
  void promotionOfAnEarlierGenerationDoesNotProveItsSuccessor() throws Exception {
    Address address = cluster.getProcess(member).getAddress();
    cluster.kill(List.of(member));
    links.setIsolated(address, true);
    ServerProcess predecessor = cluster.start(member);
    predecessor.waitForEvent("GENERATION_OPENED", TIMEOUT);
    Path copyBeforePromotion = cluster.getVolumes().copyVolume(predecessor);
    links.setIsolated(address, false);
    predecessor.waitForEvent("PROVEN", TIMEOUT);
    LogIndex promotionIndex = cluster.waitUntil(GROUP, GroupStatus::healthy).commitIndex();
    links.setIsolated(cluster.getAddresses().getSpareAddress(member), true);
    ServerProcess successor = startAtSpareAddress(copyBeforePromotion);
    successor.waitForEvent("GENERATION_OPENED", TIMEOUT);

    assertNoQuorumWith(successor, predecessor, () -> waitUntilLogReaches(promotionIndex));

    assertThat(predecessor.waitForExit(TIMEOUT)).isEqualTo(ServerProcess.EXIT_SUPERSEDED);
    cluster.waitUntilHealthy();
    load.verify();
  }

  private void waitUntilLogReaches(LogIndex index) {
    Conditions.waitUntil(
        "entry " + index + " in the log of " + member,
        () ->
            cluster
                .getAdmin()
                .observeGroup(GROUP)
                .getObservation(member)
                .findCore(GROUP)
                .filter(core -> core.report().lastPosition().index().isAtLeast(index))
                .isPresent());
  }

  private ServerProcess startAtSpareAddress(Path volume) throws Exception {
    cluster.getVolumes().attachVolume(member, volume);
    cluster.getAddresses().moveToSpareAddress(member);
    cluster.getAddresses().publishAddresses(List.of(member));
    return cluster.start(member);
  }

  /** Cuts off {@code holder} and two more voters, and connects {@code other} instead. */
  private void assertNoQuorumWith(
      ServerProcess other, ServerProcess holder, Runnable deliverMessages) throws Exception {
    List<ServerProcess> voters =
        List.of(holder, cluster.getProcess(members.get(3)), cluster.getProcess(members.get(4)));
    Address leaderAddress = cluster.getAddresses().getAddress(members.getFirst());
    RespConnection reader = clusters.closeLater(new RespConnection(leaderAddress));
    RespConnection writer = clusters.closeLater(new RespConnection(leaderAddress));
    assertThat(writer.call("SET", KEY, "with a quorum")).isEqualTo(Reply.OK);
    boolean wasProven = other.hasLoggedEvent("PROVEN");

    voters.forEach(voter -> links.setIsolated(voter.getAddress(), true));
    reader.send("GET", KEY);
    writer.send("SET", KEY, "without a quorum");
    links.setIsolated(other.getAddress(), false);
    deliverMessages.run();

    assertThat(reader.readReply()).isInstanceOf(Reply.SimpleError.class);
    assertThat(writer.readReply()).isInstanceOf(Reply.SimpleError.class);
    assertThat(other.hasLoggedEvent("PROVEN")).isEqualTo(wasProven);
    voters.forEach(voter -> links.setIsolated(voter.getAddress(), false));
  }
}
