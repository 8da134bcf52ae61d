package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ExitCause;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leads a group of five. */
class UnreachableLeaderTest {
  private final LoadedGroup group = new LoadedGroup(0);
  private final long initialCount = group.countEvents(ReplicaEvent.Kind.TRANSFER_STARTED);

  @Test
  void leadershipPassesAnUnreachableStandbyInOneHandover() {
    String standby = group.getStandbyName();
    setUnreachable(standby);
    group.loop.runFor(SECOND / 10);
    setUnreachable("A");

    assertThat(countHandoversAfter(10 * SECOND)).isOne();
    assertThat(group.getLeaderName()).isNotIn("A", standby);
  }

  @ParameterizedTest(name = "{0} are unreachable")
  @ValueSource(strings = {"BCD", "BCE", "BDE", "CDE"})
  void reachableMemberWinsTheElection(String names) {
    setUnreachable(names);
    // The leader fails before it can name another standby.
    group.getProcess("A").crash(ExitCause.KILLED);

    assertThat(countHandoversAfter(5 * SECOND)).isZero();
    assertThat(names).doesNotContain(group.getLeaderName());
  }

  @Test
  void unreachableMembersHandOverOnlyForAShutdown() {
    setUnreachable("BCDE");
    group.loop.runFor(SECOND / 10);
    setUnreachable("A");
    assertThat(countHandoversAfter(10 * SECOND)).isZero();

    group.getProcess("A").stop(SECOND);

    assertThat(countHandoversAfter(10 * SECOND)).isOne();
  }

  private void setUnreachable(String names) {
    for (String name : HealthyGroup.splitNames(names)) {
      group.getCore(name).deliver(replica -> replica.setReachability(Reachability.UNREACHABLE));
    }
  }

  private long countHandoversAfter(long duration) {
    group.loop.runFor(duration);
    return group.countEvents(ReplicaEvent.Kind.TRANSFER_STARTED) - initialCount;
  }
}
