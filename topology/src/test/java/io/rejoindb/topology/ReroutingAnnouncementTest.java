package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** When a new leader's view announces that Lettuce may reroute commands. */
class ReroutingAnnouncementTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final GroupId GROUP = new GroupId(0);
  private static final List<MemberName> NAMES = LAYOUT.getMembers(GROUP);

  private final ManualNetwork network = new ManualNetwork(LAYOUT);
  private final List<ManualNetwork.Replica> replicas = network.startAllReplicas();
  private final ManualNetwork.Replica leader = replicas.getFirst();

  @Test
  void firstLeaderOfANewGroupAnnouncesNothing() {
    startServing(1);

    assertThat(isRerouting()).isFalse();
  }

  @Test
  void leaderWithoutAViewAnnouncesForAMinuteAfterARestart() {
    startServing(2);
    assertThat(isRerouting()).isTrue();

    network.advanceTime(Duration.ofMinutes(1));
    assertThat(isRerouting()).isFalse();
  }

  @Test
  void reelectedLeaderAnnouncesNothing() {
    mergeView(new Term(2), leader.topology.getSelf());

    startServing(2);

    assertThat(isRerouting()).isFalse();
  }

  @Test
  void reelectedLeaderAnnouncesAfterAGapInTerms() {
    mergeView(new Term(1), leader.topology.getSelf());

    startServing(2);

    assertThat(isRerouting()).isTrue();
  }

  @Test
  void reelectedLeaderAnnouncesItsOwnNewAddress() {
    mergeView(new Term(1), new MemberAddress(NAMES.getFirst(), new Address("previous-host", 7000)));

    startServing(2);

    assertThat(isRerouting()).isTrue();
  }

  @Test
  void leaderWithAnOutdatedViewContinuesTheAnnouncement() {
    MemberAddress predecessor = replicas.get(1).topology.getSelf();
    mergeView(new Term(1), predecessor);
    GroupView announcement =
        createView(new Term(2), predecessor, new LostLeaders(true, List.of(NAMES.getLast())));
    replicas.get(1).partitionId = 1;
    replicas.get(1).topology.mergeView(announcement);

    startServing(1);

    assertThat(isRerouting()).isTrue();
  }

  private void mergeView(Term term, MemberAddress viewLeader) {
    assertThat(leader.topology.mergeView(createView(term, viewLeader, LostLeaders.NONE))).isTrue();
  }

  private static GroupView createView(
      Term term, MemberAddress viewLeader, LostLeaders lostLeaders) {
    long version = GroupView.computeNextVersion(0, term);
    return new GroupView(
        GROUP, version, 1, term, viewLeader, List.of(viewLeader), List.of(), lostLeaders);
  }

  private void startServing(long generationNumber) {
    var generation = new Generation(GenerationId.draw(new SplittableRandom(1)), generationNumber);
    List<Seat> seats =
        NAMES.stream()
            .map(name ->
                new Seat(
                    name,
                    MemberKind.DATA,
                    Role.VOTER,
                    generation,
                    false,
                    null,
                    GossipCluster.getAddress(name)))
            .toList();
    leader.status = new OwnStatus(null, new Term(3), seats);
    network.advanceTime(Duration.ofSeconds(2));
  }

  private boolean isRerouting() {
    return replicas.getLast().topology.getLostLeaders(GROUP).isRerouting();
  }
}
