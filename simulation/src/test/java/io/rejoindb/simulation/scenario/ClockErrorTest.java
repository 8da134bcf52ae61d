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
import io.rejoindb.simulation.kernel.Violation;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClockErrorTest {
  private static final long JUMP = Scenario.SETTINGS.timing().electionTimeout() / 3;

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
  void leaderDoesNotServeWithATimeInTheFuture() {
    leader.advanceClock(JUMP);

    assertTimeIsNotAhead();
  }

  @Test
  @ExpectedToFail(
      value = "An equal jump of both clocks below the election timeout looks like a stall",
      withExceptions = AssertionError.class)
  void leaderDoesNotServeWithATimeInTheFutureIfBothClocksJump() {
    leader.getClocks().setWallSkew(JUMP);
    leader.advanceClock(JUMP);

    assertTimeIsNotAhead();
  }

  /** The invariant {@code KeysNeverExpireEarly} fails after 30 s. */
  @Test
  @ExpectedToFail(
      value = "A step that lasts for ten times its size counts as correct",
      withExceptions = Violation.class)
  void timeIsNotAheadAfterALastingStepOfAllWallClocks() {
    script.listProcesses("ABCDE").forEach(process -> process.getClocks().setWallSkew(3 * SECOND));
    environment.loop().runFor(40 * SECOND);

    assertTimeIsNotAhead();
  }

  @Test
  @ExpectedToFail(
      value = "A hidden pause looks like a wrong step for ten times its duration",
      withExceptions = AssertionError.class)
  void timeIsCertainSoonAfterAHiddenPauseOfAllMachines() {
    Runnable resume = script.suspend(script.listProcesses("ABCDEW"));
    environment.loop().runFor(2 * SECOND);
    resume.run();
    environment.loop().runFor(10 * SECOND);

    AgreedTime time =
        script.listProcesses("ABCDE").stream()
            .map(process -> process.getCore().findAgreedTime())
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow();
    assertThat(time.currentMillis() - time.reachedMillis()).isLessThan(1_000);
  }

  private void assertTimeIsNotAhead() {
    AgreedTime time = leader.getCore().findAgreedTime();
    long error =
        time == null
            ? 0
            : time.reachedMillis() * MILLISECOND - leader.getClocks().getCorrectUnixTime();
    assertThat(error).isLessThan(JUMP / 2);
  }
}
