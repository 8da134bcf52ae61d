package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.control.Scheduler;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replaced volume boots at its former address. */
class ReturningVolumeTest {
  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(3, 0),
          Scenario.SETTINGS,
          Checkers.Scope.ALL);
  private final Script script = new Script(group);

  @BeforeEach
  void createGroup() {
    script.createGroup("A");
    script.activateLatestFormat();
  }

  @Test
  void volumeOfAReplacedHistoryDoesNotEvictItsReplacement() {
    ReplicaProcess lost = script.listProcesses("B").getFirst();
    script.cutPower("BC");
    ReplicaProcess replacement = startReplacement(lost);
    script.startEmpty("C");
    script.requireObstacle("A", RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);
    group.operator().forceRecover();
    script.requireConvergence();
    script.requireWrite();

    bootMachine(lost);

    assertKeepsRunning(replacement);
  }

  @Test
  void corruptVolumeDoesNotEvictItsReplacement() {
    ReplicaProcess lost = script.listProcesses("B").getFirst();
    script.cutPower("B");
    ReplicaProcess replacement = startReplacement(lost);
    script.requireConvergence();
    script.requireWrite();

    ReplicaProcess returned = bootMachine(lost);
    script.requireEvent(ReplicaEvent.Kind.JOIN_DEFERRED);
    returned.handleCorruption();

    assertKeepsRunning(replacement);
  }

  @ParameterizedTest(name = "the replacement restarts: {0}")
  @ValueSource(booleans = {false, true})
  void erasedMachineDoesNotEvictItsReplacement(boolean restarts) {
    ReplicaProcess lost = script.listProcesses("B").getFirst();
    script.cutPower("B");
    startReplacement(lost);
    script.requireConvergence();

    ReplicaProcess returned =
        group
            .cluster()
            .startProcess(lost.getMember(), group.cluster().createVolume(), lost.getAddress());
    script.settle();
    if (restarts) {
      script.listProcesses("B").getFirst().crash(ExitCause.KILLED);
      group.environment().loop().runFor(SECOND);
      script.restart("B");
    }

    assertKeepsRunning(script.listProcesses("B").getFirst());
    assertThat(returned.isRunning()).as("the returned process runs").isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "A seat records only one former address",
      withExceptions = AssertionError.class)
  void machineDoesNotEvictItsSecondReplacement() {
    ReplicaProcess lost = script.listProcesses("B").getFirst();
    script.cutPower("B");
    ReplicaProcess first = startReplacement(lost);
    script.requireConvergence();
    script.cutPower("B");
    ReplicaProcess second =
        startReplacement(lost, group.cluster().createVolume(), first.getAddress());
    script.requireConvergence();

    group
        .cluster()
        .startProcess(lost.getMember(), group.cluster().createVolume(), lost.getAddress());

    assertKeepsRunning(second);
  }

  @Test
  @ExpectedToFail(
      value = "Copies of one volume displace each other",
      withExceptions = AssertionError.class)
  void originalDoesNotEvictAReplacementOnItsCopy() {
    ReplicaProcess lost = script.listProcesses("B").getFirst();
    script.cutPower("B");
    ReplicaProcess replacement =
        startReplacement(lost, group.cluster().copyVolume(lost.getVolume()));
    script.requireConvergence();

    bootMachine(lost);

    assertKeepsRunning(replacement);
  }

  private ReplicaProcess startReplacement(ReplicaProcess lost) {
    return startReplacement(lost, group.cluster().createVolume());
  }

  private ReplicaProcess startReplacement(ReplicaProcess lost, SimulatedVolume volume) {
    return startReplacement(lost, volume, lost.getAddress());
  }

  private ReplicaProcess startReplacement(
      ReplicaProcess lost, SimulatedVolume volume, Address lastAddress) {
    Scheduler scheduler = group.scheduler();
    Address address =
        Stream.generate(scheduler::drawFreeAddress)
            .filter(free -> !free.equals(lost.getAddress()) && !free.equals(lastAddress))
            .findFirst()
            .orElseThrow();
    ReplicaProcess replacement = scheduler.start(lost.getMember(), volume, address);
    scheduler.publishAddress(lost.getMember());
    return replacement;
  }

  private ReplicaProcess bootMachine(ReplicaProcess lost) {
    return group.cluster().startProcess(lost.getMember(), lost.getVolume(), lost.getAddress());
  }

  private void assertKeepsRunning(ReplicaProcess replacement) {
    group.environment().loop().runFor(20 * SECOND);
    assertThat(replacement.isRunning()).as("the replacement runs").isTrue();
  }
}
