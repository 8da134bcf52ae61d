package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * All three holders of a write are damaged, and no running witness has its position. The last three
 * tests cover the availability that a fix must keep.
 */
class UnwitnessedWriteTest {
  private final Environment environment = Environment.create(0, Trace.Output.NONE);
  private final Group group =
      Group.create(environment, new Group.Shape(5, 1), Scenario.SETTINGS, Checkers.Scope.ALL);
  private final Script script = new Script(group);

  @BeforeEach
  void createGroup() {
    script.createGroup("A");
  }

  @Test
  void refusesWithoutAWriteAcknowledgedWhileTheWitnessWasAbsent() {
    makeAbsent("W");

    restartAllWithDamagedHolders();

    assertRefusal();
  }

  @Test
  void refusesWithoutAWriteAcknowledgedAfterTheLastWatermark() {
    makeAbsent("W");
    script.recordWatermark();

    restartAllWithDamagedHolders();

    assertRefusal();
  }

  @Test
  @ExpectedToFail(
      value = "The reports equal those of five intact volumes",
      withExceptions = AssertionError.class)
  void refusesThreeMatchingCopiesWhileTheWitnessIsDown() {
    restartDataMembersWithMatchingCopies();

    assertRefusal();
  }

  @Test
  void refusesThreeMatchingCopiesIfTheWitnessStartsWithinTheWitnessDelay() {
    restartDataMembersWithMatchingCopies();
    environment.loop().runFor(Scenario.SETTINGS.timing().witnessDelay() / 2);

    script.restart("W");

    assertRefusal();
  }

  @Test
  void refusesAfterARestartOfAWitnessThatStartedLast() {
    blockRecoveryWithLateWitness();

    assertThatNoException().isThrownBy(this::restartWitnessWithinDelay);

    assertRefusal();
  }

  @Test
  void refusesAfterARestartOfAWitnessThatStartedWithTheDataMembers() {
    restartDataMembersWithMatchingCopies();
    script.restart("W");
    script.requireRefusal();

    assertThatNoException().isThrownBy(this::restartWitnessWithinDelay);

    assertRefusal();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ABCD", "BCDE", "ABC DE"})
  void refusesWithoutTheWitnessWhileOneMemberRetainsItsPosition(String restartBatches) {
    blockRecoveryWithLateWitness();
    killMembers("W");

    for (String names : restartBatches.split(" ", -1)) {
      killMembers(names);
      script.restart(names);

      assertRefusal();
    }
  }

  @Test
  void refusesWithoutTheWitnessAfterAllDataMembersRestartAtOnce() {
    blockRecoveryWithLateWitness();

    killMembers("ABCDEW");
    script.restart("ABCDE");

    assertRefusal();
  }

  @Test
  void refusesAfterTheWitnessLosesItsVolumeUntilAForcedRecovery() {
    blockRecoveryWithLateWitness();
    killMembers("W");
    script.startEmpty("W");
    assertRefusal();
    script.requireObstacle("A", RecoveryObstacle.Kind.BEHIND_WATERMARK);

    group.operator().forceRecover();

    script.requireWrite();
    script.requireConvergence();
  }

  @Test
  void recoversWithoutTheWitnessOnceAVolumeWithItsPositionReturns() {
    var intactVolume = script.getVolumes("B");
    blockRecoveryWithLateWitness();
    killMembers("BW");

    script.startOn(intactVolume);

    script.requireWrite();
  }

  @Test
  void intactVolumesRecoverWhileTheWitnessIsDown() {
    WitnessScenarios.cutPowerAfterWriteWithoutDAndE(script);

    script.restart("ABCDE");

    script.requireWrite();
  }

  @Test
  void threeMembersServeAndRecoverWhileTheWitnessIsAbsent() {
    makeAbsent("W");
    makeAbsent("DE");
    script.requireWrite();

    script.cutPower("ABC");
    script.restart("ABC");

    script.requireWrite();
  }

  @Test
  void acknowledgesWritesWithoutTheWitnessAndOtherGroups() {
    makeAbsent("W");

    group.cluster().getWatermarks().setReachable(false);
    script.partition("DE");

    script.requireWrite();
  }

  private void makeAbsent(String names) {
    script.cutPower(names);
    script.requireRole(names, Role.ABSENT);
  }

  /** A write is on A, B and C. A starts empty, and B and C from older copies. */
  private void restartAllWithDamagedHolders() {
    var copies = script.copyVolumes("BC");
    WitnessScenarios.cutPowerAfterWriteWithoutDAndE(script);
    group.checkers().faultBound().tolerateExcess();
    script.startOn(copies);
    script.startEmpty("A");
    script.restart("DEW");
  }

  /** A write is on A, B, C and the witness. A, B and C start from older copies. */
  private void restartDataMembersWithMatchingCopies() {
    var copies = script.copyVolumes("ABC");
    WitnessScenarios.cutPowerAfterWriteWithoutDAndE(script);
    group.checkers().faultBound().tolerateExcess();
    script.startOn(copies);
    script.restart("DE");
  }

  /** The timers of the data members start before the witness does, and expire while it runs. */
  private void blockRecoveryWithLateWitness() {
    restartDataMembersWithMatchingCopies();
    environment.loop().runFor(Scenario.SETTINGS.timing().witnessDelay() / 2);
    script.restart("W");
    script.requireRefusal();
  }

  /** Unlike a power cut, a kill resets the connections, so peers drop the report at once. */
  private void killMembers(String names) {
    script.listProcesses(names).forEach(process -> process.crash(ExitCause.KILLED));
  }

  private void restartWitnessWithinDelay() {
    killMembers("W");
    environment.loop().runFor(Scenario.SETTINGS.timing().witnessDelay() * 2 / 3);
    script.restart("W");
  }

  /** Throws an {@link AssertionError}, which no failed setup step does. */
  private void assertRefusal() {
    assertThatNoException().isThrownBy(script::requireRefusal);
  }
}
