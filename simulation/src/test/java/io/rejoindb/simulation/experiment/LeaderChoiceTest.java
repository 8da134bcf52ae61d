package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which member succeeds the leader A. */
class LeaderChoiceTest {
  private final HealthyGroup healthy = HealthyGroup.create(0, 1, Timing.DEFAULT, MILLISECOND);

  @ParameterizedTest
  @ValueSource(strings = {"B", "C", "D", "E"})
  void handoverPrefersTheMachineWithTheFewestLeaders(String name) {
    setOnlyIdleMachine(name);

    deliverEvent("A", Replica::beginShutdown);

    assertThat(getLeaderName()).isEqualTo(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"B", "C", "D", "E"})
  void electionPrefersTheMachineWithTheFewestLeaders(String name) {
    setOnlyIdleMachine(name);

    healthy.script().cutPower("A");
    healthy.group().environment().loop().runFor(SECOND);

    assertThat(getLeaderName()).isEqualTo(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"B", "C", "D", "E"})
  void restartedCoresAreCreatedWithTheLeaderCounter(String name) {
    setOnlyIdleMachine(name);
    for (String follower : HealthyGroup.splitNames("BCDE")) {
      healthy.script().cutPower(follower);
      healthy.script().restart(follower);
      healthy.script().requireConvergence();
    }
    runUntilWarm();

    healthy.script().cutPower("A");
    healthy.group().environment().loop().runFor(SECOND);

    assertThat(getLeaderName()).isEqualTo(name);
  }

  private void setOnlyIdleMachine(String name) {
    Address idleAddress = healthy.script().listProcesses(name).getFirst().getAddress();
    healthy.group().cluster().setLeaderCounter(address -> address.equals(idleAddress) ? 0 : 1);
    runUntilWarm();
  }

  /** Delivers {@code event} to each of {@code names}, and runs until all members are warm. */
  private void deliverEvent(String names, Consumer<Replica> event) {
    for (ReplicaProcess process : healthy.script().listProcesses(names)) {
      requireNonNull(process.getCore()).deliver(event);
    }
    runUntilWarm();
  }

  private void runUntilWarm() {
    healthy.group().environment().loop().runFor(Timing.DEFAULT.warmUpTime() + SECOND);
  }

  private String getLeaderName() {
    return healthy
        .group()
        .cluster()
        .listServingCores()
        .getFirst()
        .getIdentity()
        .self()
        .name()
        .value();
  }
}
