package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of three zones is lost, and the remaining processes restart before the absence timeout. */
class ZoneOutageTest {
  private final Environment environment = Environment.create(0, Trace.Output.NONE);
  private final Script script =
      new Script(
          Group.create(
              environment,
              new Group.Shape(5, 1),
              Scenario.createSettings(Timing.DEFAULT),
              Checkers.Scope.ALL));

  @ParameterizedTest(name = "the zone of {0}")
  @CsvSource({"AB, CDEW", "DE, ABCW", "CW, ABDE"})
  void groupSurvivesARollAndAColdRestartOfTheOtherZones(String lostNames, String remainingNames) {
    script.createGroup("A");
    script.activateLatestFormat();
    script.partition(lostNames);
    environment.loop().runFor(5 * SECOND);

    for (String name : remainingNames.split("", remainingNames.length())) {
      restartAndWrite(name);
    }
    restartAndWrite(remainingNames);

    script.requireConvergence();
  }

  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"AB", "BC", "AW", "BW"})
  void twoVotersRestartTogetherBesideSuspendedMembers(String names) {
    script.createGroup("A");
    script.activateLatestFormat();
    script.partition("DE");
    environment.loop().runFor(5 * SECOND);

    restartAndWrite(names);

    script.requireConvergence();
  }

  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"AB", "BC"})
  void twoVotersRestartTogetherDespiteAFailedPrepare(String names) {
    script.createGroup("A");
    script.activateLatestFormat();
    script.partition("DE");
    environment.loop().runFor(5 * SECOND);
    script.dropMessages((_, _, message) -> message instanceof Message.Promise);
    script.cutPower(names);
    script.restart(names);
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_PROMISED);
    environment.loop().runFor(2 * SECOND);

    script.dropMessages((_, _, _) -> false);

    script.requireWrite();
    script.requireRole("D", Role.ABSENT);
    script.requireConvergence();
  }

  @Test
  void suspendedMemberOnAnEmptyVolumeDoesNotBlockARestart() {
    script.createGroup("A");
    script.activateLatestFormat();
    script.partition("DE");
    environment.loop().runFor(5 * SECOND);
    script.cutPower("CDE");
    script.heal();
    script.startEmpty("D");
    script.settle();

    script.restart("C");

    script.requireWrite();
    script.requireConvergence();
  }

  @Test
  @ExpectedToFail(
      value = "Clones would serve beside originals that use the suspended members",
      withExceptions = AssertionError.class)
  void groupSurvivesAColdRestartBesideSuspendedMembers() {
    script.createGroup("A");
    script.activateLatestFormat();
    script.partition("DE");
    environment.loop().runFor(5 * SECOND);

    script.cutPower("ABCW");
    script.restart("ABCW");

    assertThat(script.tryWrite()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A clone of the remaining voter could recover with the failed one",
      withExceptions = AssertionError.class)
  void returnedMemberReplacesAFailedVoterInAGroupOfThree() {
    Environment other = Environment.create(0, Trace.Output.NONE);
    Script three =
        new Script(
            Group.create(
                other,
                new Group.Shape(3, 0),
                Scenario.createSettings(Timing.DEFAULT),
                Checkers.Scope.ALL));
    three.createGroup("A");
    three.activateLatestFormat();
    three.partition("C");
    other.loop().runFor(5 * SECOND);

    three.cutPower("B");
    three.heal();

    assertThat(three.tryWrite()).isTrue();
  }

  @Test
  void aSilentMemberKeepsItsRoleWhileASpareVoterRemains() {
    script.createGroup("A");
    script.partition("E");

    environment.loop().runFor(60 * SECOND);

    script.requireRole("E", Role.VOTER);
  }

  @ParameterizedTest(name = "the zone of {0}")
  @ValueSource(strings = {"AB", "DE", "CW"})
  void lossOfAZoneStallsWritesForAtMostASecond(String lostNames) {
    script.createGroup("A");

    script.cutPower(lostNames);

    assertWriteWithinASecond();
  }

  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"A", "B", "D", "E"})
  void fourVotersServeWhileOneOfThemRestarts(String name) {
    stopDuringOutage("CW", name);

    assertWriteWithinASecond();
  }

  @ParameterizedTest(name = "{0}, {1} s into the outage")
  @CsvSource({"stop, 5", "pause, 5", "hang, 5", "stop, 400"})
  void threeVotersGoOnWithoutTheirWitness(String fault, long outageSeconds) {
    script.createGroup("A");
    script.activateLatestFormat();
    script.partition("DE");
    environment.loop().runFor(outageSeconds * SECOND);
    ReplicaProcess witness = script.listProcesses("W").getFirst();

    switch (fault) {
      case "stop" -> witness.stop(SECOND / 10);
      case "pause" -> witness.pause();
      default -> witness.setDiskHung(true);
    }
    environment.loop().runFor(SECOND / 5);

    script.requireWrite();
    restartAndWrite("ABC");
    witness.setDiskHung(false);
    script.cutPower("W");
    script.requireConvergence();
  }

  @Test
  @ExpectedToFail(
      value = "The voters have promised, and so are no longer proven",
      withExceptions = AssertionError.class)
  void threeVotersGoOnWithoutTheirWitnessAfterAFailedPrepare() {
    script.createGroup("A");
    script.activateLatestFormat();
    script.partition("DE");
    environment.loop().runFor(5 * SECOND);
    script.dropMessages((_, _, message) -> message instanceof Message.Promise);
    script.cutPower("W");
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_PROMISED);
    environment.loop().runFor(2 * SECOND);

    script.dropMessages((_, _, _) -> false);

    assertThat(script.tryWrite()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A recovery gives the witness the witness delay to return",
      withExceptions = AssertionError.class)
  void threeVotersServeWhileTheirWitnessRestarts() {
    stopDuringOutage("DE", "W");

    assertWriteWithinASecond();
  }

  @ParameterizedTest(name = "{0} without {1}")
  @CsvSource({"A, CW", "E, CW", "A, DE", "B, DE", "W, DE", "C, AB", "W, AB"})
  void groupSurvivesAPlannedRestartJustAfterTheLossOfAZone(String name, String lostNames) {
    script.createGroup("A");
    script.partition(lostNames);

    assertThat(script.measurePlannedStop(name)).isBetween(3 * SECOND, 5 * SECOND);
    script.restart(name);

    script.requireWrite();
    script.requireConvergence();
  }

  @ParameterizedTest(name = "{0} without [{1}]")
  @CsvSource({"A, '', 10", "B, '', 10", "W, '', 10", "B, E, 10", "B, W, 10", "B, CDE, 400"})
  void plannedStopDoesNotWaitIfThatSavesNoQuorum(String name, String lostNames, long maxMillis) {
    script.createGroup("A");
    script.partition(lostNames);

    assertThat(script.measurePlannedStop(name)).isLessThan(maxMillis * MILLISECOND);
  }

  @Test
  @ExpectedToFail(
      value = "The recovery needs the reports of D and E",
      withExceptions = AssertionError.class)
  void groupSurvivesTheLossOfTwoMembersWhileAThirdRestarts() {
    assertWriteAfterLossDuringRestart("DE");
  }

  @Test
  @ExpectedToFail(
      value = "Three data voters are no quorum beside a witness, and the recovery needs C's report",
      withExceptions = AssertionError.class)
  void groupSurvivesTheLossOfAMemberAndItsWitnessWhileAThirdRestarts() {
    assertWriteAfterLossDuringRestart("CW");
  }

  @ParameterizedTest(name = "{0} without {1}")
  @CsvSource({"A, DE", "B, DE", "W, DE", "C, AB", "E, AB", "W, AB"})
  void threeVotersServeSoonAfterARestartedProcessHasReturned(String name, String lostNames) {
    script.createGroup("A");
    script.partition(lostNames);
    script.getGroup().cluster().getWatermarks().setMinoritySilent(true);
    environment.loop().runFor(5 * SECOND);

    // The first recovery extends the timeouts, as in a rolling restart.
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      script.listProcesses(name).getFirst().stop(SECOND / 10);
      environment.loop().runFor(SECOND / 5);
      script.restart(name);

      long recoveryCount = countRecoveries();
      environment.loop().runFor(SECOND / 20);
      assertThat(countRecoveries()).isGreaterThan(recoveryCount);
      script.requireWrite();
      environment.loop().runFor(SECOND / 10);
    }
  }

  @Test
  void coldRestartGivesSilentObserversTheirTimeout() {
    script.createGroup("A");
    script.getGroup().cluster().getWatermarks().setMinoritySilent(true);
    long recoveryCount = countRecoveries();

    script.cutPower("ABCDEW");
    script.restart("ABCDEW");
    environment.loop().runFor(SECOND);

    assertThat(countRecoveries()).isEqualTo(recoveryCount);
    script.requireWrite();
  }

  /** A silent minority makes each request last for the timeout. */
  @Test
  void recoveryNeedsOnlyOneQuorumOfAnswersAfterAFailedRequest() {
    script.createGroup("A");
    script.getGroup().cluster().getWatermarks().setMinoritySilent(true);
    script.setObserversReachable(false);
    script.dropEntriesTo("BCDE"); // A gets the longest log, so no other member coordinates.
    script.submitWrites();
    script.settle();
    script.cutPower("ABCDEW");
    script.heal();
    script.restart("ABCDEW");
    script.requireObstacle("A", RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS);
    long recoveryCount = countRecoveries();

    script.setObserversReachable(true);
    environment.loop().runFor(Timing.DEFAULT.getObserverTimeout().toNanos() + SECOND / 10);

    assertThat(countRecoveries()).isEqualTo(recoveryCount + 1);
  }

  @Test
  void membersKeepTheirVotesThroughADiskStall() {
    stallDisks("DE", 10 * SECOND);
    script.listProcesses("DE").forEach(process -> process.setDiskHung(false));

    script.cutPower("AB");

    script.requireWrite();
  }

  @Test
  void groupSurvivesARestartOnceTwoDisksHaveHungForLong() {
    stallDisks("DE", 35 * SECOND);

    restartAndWrite("B");
  }

  private void assertWriteAfterLossDuringRestart(String lostNames) {
    script.createGroup("A");
    var _ = script.measurePlannedStop("B");

    script.partition(lostNames);
    script.restart("B");

    assertThat(script.tryWrite()).isTrue();
  }

  private void stallDisks(String names, long duration) {
    script.createGroup("A");
    script.listProcesses(names).forEach(process -> process.setDiskHung(true));
    script.requireWrite();
    environment.loop().runFor(duration);
  }

  private long countRecoveries() {
    return environment.counters().getCount(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
  }

  private void stopDuringOutage(String lostNames, String name) {
    script.createGroup("A");
    script.partition(lostNames);
    environment.loop().runFor(5 * SECOND);
    script.listProcesses(name).getFirst().stop(SECOND / 10);
    environment.loop().runFor(SECOND / 10);
  }

  private void assertWriteWithinASecond() {
    long startTime = environment.loop().getTime();
    assertThat(script.tryWrite()).isTrue();
    assertThat(environment.loop().getTime() - startTime).isLessThanOrEqualTo(SECOND);
  }

  private void restartAndWrite(String names) {
    script.cutPower(names);
    script.restart(names);
    script.requireWrite();
    environment.loop().runFor(SECOND);
  }
}
