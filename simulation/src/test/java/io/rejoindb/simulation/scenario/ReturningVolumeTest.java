package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.control.Scheduler;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replaced volume boots at its former address, and sets its data aside. */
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
  @ExpectedToFail(
      value = "A volume gets a new join position with the forced history",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "A volume gets a new join position after it has set corrupt data aside",
      withExceptions = AssertionError.class)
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

  private ReplicaProcess startReplacement(ReplicaProcess lost) {
    Scheduler scheduler = group.scheduler();
    Address address =
        Stream.generate(scheduler::drawFreeAddress)
            .filter(free -> !free.equals(lost.getAddress()))
            .findFirst()
            .orElseThrow();
    ReplicaProcess replacement =
        scheduler.start(lost.getMember(), group.cluster().createVolume(), address);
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
