package io.rejoindb.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.controller.core.Decision;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.run.RunProfile;
import io.rejoindb.simulation.run.RunResult;
import io.rejoindb.simulation.run.SeededRun;
import io.rejoindb.simulation.run.Verdict;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ControllerSimulationTest {
  private static final int SEED_COUNT = 40;

  @ParameterizedTest
  @EnumSource
  void scenarioPasses(ControllerScenario scenario) {
    for (long seed = 0; seed < 3; seed++) {
      assertThat(scenario.run(seed, Checkers.Scope.ALL).failure()).as("seed %d", seed).isNull();
    }
  }

  @Test
  void randomFaultsLoseNoWriteAndMostNeedNoOperator() {
    List<RunResult> results =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(ControllerSimulationTest::runSeed)
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.failure()).as("seed %d", result.seed()).isNull());
    assertThat(results)
        .filteredOn(result -> result.verdict() == Verdict.CONVERGED)
        .hasSizeGreaterThan(SEED_COUNT / 2);
    assertThat(runSeed(0).fingerprint()).isEqualTo(results.getFirst().fingerprint());
  }

  @Test
  void returningMachineDoesNotEvictAReplacementOfTheSameName() {
    returnMachineAfterReplacement(false);
  }

  @Test
  void erasedMachineDoesNotEvictAReplacementOfTheSameName() {
    returnMachineAfterReplacement(true);
  }

  private static void returnMachineAfterReplacement(boolean isErased) {
    Environment environment = Environment.create(0, Trace.Output.NONE);
    Machines machines = new Machines(environment, Machines.Kind.SYSTEMD, 1, Checkers.Scope.ALL);
    Placement.Machine lostMachine = Machines.ALL.get(1);
    machines.cutPower(lostMachine);
    machines.moveMember(
        machines.listAssignedNames(lostMachine).getFirst(),
        Machines.ALL.get(7),
        machines.getGroup().cluster().createVolume());
    assertThat(machines.waitUntilConverged()).isTrue();

    if (isErased) {
      machines.eraseVolumes(lostMachine);
    }
    machines.bringUp(lostMachine);
    environment.loop().runFor(20 * EventLoop.SECOND);

    machines.requireConvergence();
  }

  @Test
  void keepsAFenceAfterTheMachineHasReturnedErased() {
    Machines machines = createKubernetesMachines();
    EventLoop loop = machines.getGroup().environment().loop();
    new SimulatedSite(machines).restart();
    loop.runFor(2 * EventLoop.SECOND);
    Machines.ALL.forEach(machines::cutPower);
    machines.fence(Machines.ALL.get(1));
    loop.runFor(2 * EventLoop.SECOND);

    Machines.ALL.forEach(machines::bringUp);

    machines.requireConvergence();
  }

  @Test
  @ExpectedToFail(
      value = "No inventory that this controller has read showed the fence",
      withExceptions = Violation.class)
  void recoversAlthoughTheFencedMachineHasReturnedErased() {
    Machines machines = createKubernetesMachines();
    Machines.ALL.forEach(machines::cutPower);
    machines.fence(Machines.ALL.get(1));
    Machines.ALL.forEach(machines::bringUp);

    new SimulatedSite(machines).restart();

    machines.requireConvergence();
  }

  @Test
  @ExpectedToFail(
      value = "No address shows which volume has the generation",
      withExceptions = Violation.class)
  void recoversAlthoughTheFencedMemberHasAnEarlierVolume() {
    Machines machines = createKubernetesMachines();
    Placement.Machine lostMachine = Machines.ALL.get(7);
    machines.cutPower(Machines.ALL.get(1));
    MemberName name = machines.listAssignedNames(Machines.ALL.get(1)).getFirst();
    machines.moveMember(name, lostMachine, machines.getGroup().cluster().createVolume());
    assertThat(machines.waitUntilConverged()).isTrue();
    Machines.ALL.forEach(machines::cutPower);
    machines.fence(lostMachine);
    Machines.ALL.stream().filter(other -> !other.equals(lostMachine)).forEach(machines::bringUp);

    new SimulatedSite(machines).restart();

    machines.requireConvergence();
  }

  @Test
  @ExpectedToFail(value = "The hook cannot attach a volume again", withExceptions = Violation.class)
  void recoversAlthoughAReplacementHasJustDetachedAnIntactVolume() {
    Machines machines = createKubernetesMachines();
    Placement.Machine downMachine = Machines.ALL.get(1);
    Machines.ALL.forEach(machines::cutPower);
    machines.bringUp(Machines.ALL.get(7));
    MemberName name = machines.listAssignedNames(downMachine).getFirst();
    machines.applyStart(
        new Decision.Start(name, MemberKind.DATA, Machines.ALL.get(7).host(), downMachine.host()));
    Machines.ALL.forEach(machines::bringUp);

    new SimulatedSite(machines).restart();

    machines.requireConvergence();
  }

  @Test
  @ExpectedToFail(value = "The intact member may run on a copy", withExceptions = Violation.class)
  void recoversFromTwoFencedMembersAlthoughAThirdHasAFencedEarlierVolume() {
    Machines machines = createKubernetesMachines();
    MemberName name = machines.listAssignedNames(Machines.ALL.get(1)).getFirst();
    machines.fence(Machines.ALL.get(1));
    machines.moveMember(name, Machines.ALL.get(7), machines.getGroup().cluster().createVolume());
    assertThat(machines.waitUntilConverged()).isTrue();
    Machines.ALL.subList(2, Machines.ALL.size()).forEach(machines::cutPower);
    machines.cutPower(Machines.ALL.getFirst());
    List.of(2, 3).forEach(index -> machines.fence(Machines.ALL.get(index)));
    List.of(0, 4, 5, 6, 7, 8).forEach(index -> machines.bringUp(Machines.ALL.get(index)));

    new SimulatedSite(machines).restart();

    machines.requireConvergence();
  }

  private static Machines createKubernetesMachines() {
    return new Machines(
        Environment.create(0, Trace.Output.NONE), Machines.Kind.KUBERNETES, 0, Checkers.Scope.ALL);
  }

  private static RunResult runSeed(long seed) {
    return SeededRun.run(seed, RunProfile.CONTROLLER, Trace.Output.NONE, Checkers.Scope.ALL);
  }
}
