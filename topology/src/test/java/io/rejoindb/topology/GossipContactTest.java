package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Term;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a replica withholds its slot map from clients. */
class GossipContactTest {
  private ManualNetwork network;
  private List<ManualNetwork.Replica> replicas;
  private Topology topology;

  @Test
  void withholdsTheMapWhileIsolated() {
    startCluster(2);
    assertThat(isUnconfirmedAfter(10)).isFalse();

    replicas.getFirst().partitionId = 1;
    assertThat(isUnconfirmedAfter(12)).isTrue();

    replicas.getFirst().partitionId = 0;
    assertThat(isUnconfirmedAfter(10)).isFalse();
  }

  @Test
  void withholdsTheMapAfterAnIsolatedStartUnlessItsGroupHasALeader() {
    startCluster(2);
    replicas.getFirst().partitionId = 1;
    assertThat(isUnconfirmedAfter(2)).isTrue();

    MemberAddress leader = replicas.get(1).topology.getSelf();
    topology.setOwnLeader(new LeaderHint(leader.name(), leader.address(), new Term(1)));
    assertThat(isUnconfirmedAfter(60)).isFalse();
  }

  @Test
  void withholdsTheInitialMapUntilEachGroupHasAView() {
    startCluster(2);

    for (GroupId group : topology.listGroups()) {
      assertThat(isUnconfirmedAfter(0)).isTrue();
      List<MemberAddress> members = topology.getMembers(group);
      topology.mergeView(
          new GroupView(group, 1, 1, new Term(1), members.getFirst(), members, List.of()));
    }
    assertThat(isUnconfirmedAfter(0)).isFalse();
  }

  @Test
  void servesTheMapOfAnIdleClusterWithoutLeaders() {
    startCluster(2);

    for (int second = 1; second <= 60; second++) {
      assertThat(isUnconfirmedAfter(1)).as("after %d s", second).isFalse();
    }
  }

  @Test
  void alwaysServesTheMapOfASingleGroup() {
    startCluster(1);
    replicas.getFirst().partitionId = 1;

    assertThat(isUnconfirmedAfter(0)).isFalse();
    assertThat(isUnconfirmedAfter(60)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a gossip message does not say whether its sender reaches a leader",
      withExceptions = AssertionError.class)
  void withholdsTheMapWhileIsolatedTogetherWithANeighbor() {
    startCluster(2);
    network.advanceTime(Duration.ofSeconds(10));

    replicas.getFirst().partitionId = 1;
    replicas.getLast().partitionId = 1;

    assertThat(isUnconfirmedAfter(60)).isTrue();
  }

  @Test
  void withholdsTheMapAfterAPauseUntilTheViewsCanHaveArrived() {
    startCluster(2);
    assertThat(isUnconfirmedAfter(10)).isFalse();

    replicas.getFirst().pauseDuration = Duration.ofSeconds(5);

    assertThat(isUnconfirmedAfter(0)).isTrue();
    assertThat(isUnconfirmedAfter(1)).isTrue();
    assertThat(isUnconfirmedAfter(1)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "only an interval of over 3 s between two ticks counts as a pause",
      withExceptions = AssertionError.class)
  void withholdsTheMapAfterAShortPause() {
    startCluster(2);
    network.advanceTime(Duration.ofSeconds(10));

    replicas.getFirst().pauseDuration = Duration.ofMillis(1_500);

    assertThat(isUnconfirmedAfter(0)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "an isolation is noticed only by a timeout",
      withExceptions = AssertionError.class)
  void withholdsTheMapFromTheStartOfAnIsolation() {
    startCluster(2);
    network.advanceTime(Duration.ofSeconds(10));
    replicas.getFirst().partitionId = 1;

    assertThat(isUnconfirmedAfter(1)).isTrue();
  }

  @Test
  @ExpectedToFail(value = "only a leader publishes a move", withExceptions = AssertionError.class)
  void mapOfAColdStartHasAMoveBetweenGroupsWithoutLeaders() {
    startCluster(3);
    ManualNetwork.Replica target = replicas.getLast();
    target.agent.onOwnershipChanged(
        SlotOwnership.createInitial(List.of())
            .assignSlots(SlotSet.ofRange(6000, 6000), SlotEpoch.fromLong(1), null));

    assertThat(
            isUnconfirmedAfter(5)
                || topology.getSlotMap().getOwner(6000).equals(target.topology.getOwnGroup()))
        .isTrue();
  }

  private void startCluster(int groupCount) {
    ClusterLayout layout = new ClusterLayout("orders", groupCount, 3, 0);
    network = new ManualNetwork(layout);
    replicas = network.startAllReplicas();
    topology = replicas.getFirst().topology;
  }

  private boolean isUnconfirmedAfter(int seconds) {
    network.advanceTime(Duration.ofSeconds(seconds));
    return topology.isSlotMapUnconfirmed();
  }
}
