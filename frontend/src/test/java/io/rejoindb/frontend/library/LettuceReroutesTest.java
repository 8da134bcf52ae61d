package io.rejoindb.frontend.library;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.topology.GroupView;
import io.rejoindb.topology.LostLeaders;
import io.rejoindb.topology.Topology;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LettuceReroutesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppedGroupDoesNotPreventTheOmissionOfALostLeader(boolean isRemoved) {
    GroupId healthy = new GroupId(0);
    GroupId stopped = new GroupId(1);
    ClusterLayout layout = new ClusterLayout("orders", 1, 3, 0).withAddedGroups(1);
    Address address = new Address("localhost", 7000);
    Topology topology =
        new Topology(layout, layout.getMemberName(healthy, 0), address, _ -> Optional.empty());
    for (GroupId group : layout.getGroups()) {
      MemberAddress leader = new MemberAddress(layout.getMemberName(group, 0), address);
      LostLeaders lostLeaders = new LostLeaders(true, List.of(layout.getMemberName(group, 1)));
      topology.mergeView(
          new GroupView(group, 1, 1, new Term(1), leader, List.of(leader), List.of(), lostLeaders));
    }
    topology.refreshConfiguration(isRemoved ? layout.withoutGroup(stopped) : layout);

    LettuceReroutes reroutes =
        new LettuceReroutes(
            topology, groups -> CompletableFuture.completedFuture(!groups.contains(stopped)));

    assertThat(reroutes.confirmOmissions().join()).containsExactly(healthy);
    assertThat(topology.listActiveViews()).hasSize(isRemoved ? 1 : 2);
  }
}
