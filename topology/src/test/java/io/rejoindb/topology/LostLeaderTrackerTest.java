package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.topology.GossipMessage.Views;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LostLeaderTrackerTest {
  private static final MemberName FORMER = new MemberName("orders-0-0");
  private static final MemberName OTHER = new MemberName("orders-0-1");
  private static final LostLeaders ANNOUNCED = new LostLeaders(true, List.of());
  private static final LostLeaders OMITTED = new LostLeaders(true, List.of(FORMER));

  private final LostLeaderTracker tracker = new LostLeaderTracker();

  @Test
  void announcesAnOmissionBeforeItStartsAndAfterItEnds() {
    tracker.inheritView(createView(FORMER, LostLeaders.NONE));

    assertThat(runTicks(1, FORMER)).isEqualTo(LostLeaders.NONE);
    assertThat(runTicks(1, FORMER)).isEqualTo(ANNOUNCED);
    assertThat(runTicks(1, FORMER)).isEqualTo(OMITTED);
    assertThat(runTicks(57, FORMER)).isEqualTo(OMITTED);
    assertThat(runTicks(59, FORMER)).isEqualTo(ANNOUNCED);
    assertThat(runTicks(1, FORMER)).isEqualTo(LostLeaders.NONE);
  }

  @Test
  void omitsNeitherAFollowerNorAFormerLeaderThatAnswers() {
    tracker.inheritView(createView(FORMER, LostLeaders.NONE));
    assertThat(runTicks(3, FORMER, OTHER)).isEqualTo(OMITTED);

    assertThat(runTicks(1, OTHER)).isEqualTo(ANNOUNCED);
  }

  @Test
  void nextLeaderContinuesAnOmission() {
    tracker.inheritView(createView(OTHER, OMITTED));

    assertThat(tracker.getLostLeaders()).isEqualTo(ANNOUNCED);
    assertThat(runTicks(3, FORMER)).isEqualTo(OMITTED);
  }

  @Test
  void announcesANewAddressOnlyOfAFormerLeader() {
    tracker.inheritView(createView(FORMER, LostLeaders.NONE));

    tracker.checkAddresses(createView(OTHER, LostLeaders.NONE).members(), List.of());
    assertThat(tracker.getLostLeaders()).isEqualTo(LostLeaders.NONE);

    tracker.checkAddresses(createView(FORMER, LostLeaders.NONE).members(), List.of());
    assertThat(tracker.getLostLeaders()).isEqualTo(ANNOUNCED);
  }

  @Test
  void encodesLostLeadersOnlyFromPeerProtocol4() {
    Views views = new Views(List.of(createView(OTHER, OMITTED)));

    assertThat(GossipCodec.decode(ByteBuffer.wrap(GossipCodec.encode(views)))).isEqualTo(views);
    assertThat(GossipCodec.encode(views, PeerProtocol.V3))
        .isEqualTo(GossipCodec.encode(new Views(List.of(createView(OTHER, LostLeaders.NONE)))));
  }

  private LostLeaders runTicks(int tickCount, MemberName... silentNames) {
    for (int count = 0; count < tickCount; count++) {
      tracker.runTick(Set.of(silentNames));
    }
    return tracker.getLostLeaders();
  }

  private static GroupView createView(MemberName leaderName, LostLeaders lostLeaders) {
    var leader = new MemberAddress(leaderName, new Address("host", 7000));
    return new GroupView(
        new GroupId(0), 1, 1, new Term(1), leader, List.of(leader), List.of(), lostLeaders);
  }
}
