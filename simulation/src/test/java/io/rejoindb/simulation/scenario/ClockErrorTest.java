package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClockErrorTest {
  private final Environment environment = Environment.create(0, Trace.Output.NONE);
  private final Script script =
      new Script(
          Group.create(environment, new Group.Shape(5, 1), Scenario.SETTINGS, Checkers.Scope.ALL));
  private ReplicaProcess leader;

  @BeforeEach
  void createGroup() {
    script.createGroup("A");
    script.activateLatestFormat();
    leader = script.listProcesses("A").getFirst();
  }

  @Test
  @ExpectedToFail(
      value = "The witness's clock takes no part in the agreed time",
      withExceptions = AssertionError.class)
  void timeIsCertainDespiteOneWrongClockWhileTwoMembersAreDown() {
    script.listProcesses("C").getFirst().getClocks().setWallSkew(3_600 * SECOND);
    script.cutPower("DE");
    environment.loop().runFor(10 * SECOND);

    AgreedTime time = requireNonNull(leader.getCore().findAgreedTime());
    assertThat(time.currentMillis() - time.reachedMillis()).isLessThan(1_000);
  }

  /** The time of an entry decides whether a restore to an earlier time includes it. */
  @Test
  @ExpectedToFail(
      value = "A jump of the monotonic clock below the election timeout is not detected",
      withExceptions = AssertionError.class)
  void leaderDoesNotServeWithATimeInTheFuture() {
    long jump = Scenario.SETTINGS.timing().electionTimeout() / 3;
    leader.advanceClock(jump);

    AgreedTime time = leader.getCore().findAgreedTime();
    long error =
        time == null
            ? 0
            : time.reachedMillis() * MILLISECOND - leader.getClocks().getCorrectUnixTime();
    assertThat(error).isLessThan(jump / 2);
  }
}
