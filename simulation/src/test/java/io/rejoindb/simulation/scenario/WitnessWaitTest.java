package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When the bounded wait for a silent witness starts and ends. */
class WitnessWaitTest {
  private static final long WITNESS_DELAY = Scenario.SETTINGS.timing().witnessDelay();

  private final Environment environment = Environment.create(0, Trace.Output.NONE);
  private final Group group =
      Group.create(environment, new Group.Shape(5, 1), Scenario.SETTINGS, Checkers.Scope.ALL);
  private final Script script = new Script(group);

  @BeforeEach
  void createGroup() {
    script.createGroup("A");
  }

  @ParameterizedTest
  @CsvSource({"A, 80", "A, 30", "AB, 80", "ABC, 80", "ABCD, 50"})
  void restartsOfTheMemberWithTheBestLogDoNotExtendTheWait(String names, int uptimePercent) {
    script.dropEntriesTo("BCDEW");
    script.submitWrites();
    script.settle();
    script.cutPower("ABCDEW");
    script.heal();
    script.restart("ABCDE");
    long uptime = WITNESS_DELAY * uptimePercent / 100;
    long deadline = environment.loop().getTime() + WITNESS_DELAY * 3 / 2;

    while (!environment
        .loop()
        .runUntil(() -> !group.cluster().listServingCores().isEmpty(), uptime)) {
      assertThat(environment.loop().getTime()).isLessThan(deadline);
      script.cutPower(names);
      script.restart(names);
    }

    script.requireWrite();
  }

  /** The timers of D and E expire, and they promise, but they never hear the resulting leader. */
  @Test
  void expiryBeforeAPromiseDoesNotEndALaterWait() {
    var copies = script.copyVolumes("ABC");
    script.cutPower("ABCDEW");
    script.setObserversReachable(false);
    script.restart("ABCDE");
    environment.loop().runFor(2 * WITNESS_DELAY);
    script.restart("W");
    script.dropMessages((_, recipient, _) ->
        "DE".contains(recipient.name().value())
            && script.countEvents(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED) > 0);
    script.settle();
    script.setObserversReachable(true);
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);

    requireRefusalAfterUnseenWrite(copies);
  }

  /** The timers of D and E expire while A, B, C and the witness are proven and have no leader. */
  @Test
  void expiryBeforeAnUnseenElectionDoesNotEndALaterWait() {
    var copies = script.copyVolumes("ABC");
    script.setObserversReachable(false);
    script.partition("W");
    script.dropMessages((_, _, message) -> message instanceof Message.Append);
    script.cutPower("DE");
    script.restart("DE");
    environment.loop().runFor(3 * WITNESS_DELAY);
    script.heal();

    requireRefusalAfterUnseenWrite(copies);
  }

  private void requireRefusalAfterUnseenWrite(Map<Member, SimulatedVolume> copies) {
    script.partition("DE");
    script.requireWrite();
    script.cutPower("ABCW");
    script.heal();
    script.setObserversReachable(true);
    group.checkers().faultBound().tolerateExcess();
    script.startOn(copies);
    environment.loop().runFor(WITNESS_DELAY / 2);

    script.restart("W");

    script.requireRefusal();
  }

  @Test
  void waitStartsOnlyWhenEveryDataMemberHasReported() {
    var copies = script.copyVolumes("ABC");
    WitnessScenarios.cutPowerAfterWriteWithoutDAndE(script);
    group.checkers().faultBound().tolerateExcess();
    script.startOn(copies);
    environment.loop().runFor(2 * WITNESS_DELAY);
    script.restart("DE");
    environment.loop().runFor(WITNESS_DELAY / 2);

    script.restart("W");

    script.requireRefusal();
  }

  @Test
  @ExpectedToFail(
      value = "The timers of the wait are only in memory",
      withExceptions = AssertionError.class)
  void restartsOfAllVotersDoNotExtendTheWait() {
    script.cutPower("W");
    boolean isServing = false;
    for (int count = 0; count < 10 && !isServing; count++) {
      script.cutPower("ABCDE");
      script.restart("ABCDE");
      isServing =
          environment
              .loop()
              .runUntil(() -> !group.cluster().listServingCores().isEmpty(), WITNESS_DELAY * 4 / 5);
    }

    assertThat(isServing).isTrue();
  }
}
