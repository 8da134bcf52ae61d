package io.rejoindb.server.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.topology.GroupView;
import io.rejoindb.topology.Topology;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LeaderCountTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 3, 3, 0);
  private static final Address FIRST_MACHINE = new Address("first", 7000);
  private static final Address SECOND_MACHINE = new Address("second", 7000);

  private final Topology topology =
      new Topology(LAYOUT, new MemberName("orders-0-0"), FIRST_MACHINE, _ -> Optional.empty());
  private final LeaderCounter counter = new LeaderSpreadCache(topology);

  @Test
  void countsPerHostFollowTheGossipedViews() {
    assertThat(counter.countLeadersAt(FIRST_MACHINE)).isZero();

    mergeView(new GroupId(1), 1, FIRST_MACHINE);
    mergeView(new GroupId(2), 1, new Address(FIRST_MACHINE.host(), 7003));
    assertThat(counter.countLeadersAt(FIRST_MACHINE)).isEqualTo(2);

    mergeView(new GroupId(2), 2, SECOND_MACHINE);
    assertThat(counter.countLeadersAt(FIRST_MACHINE)).isOne();
    assertThat(counter.countLeadersAt(SECOND_MACHINE)).isOne();
  }

  private void mergeView(GroupId group, int version, Address leaderAddress) {
    var leader = new MemberAddress(LAYOUT.getMemberName(group, 0), leaderAddress);
    topology.mergeView(new GroupView(group, version, version, Term.ZERO, leader, List.of(leader)));
  }
}
