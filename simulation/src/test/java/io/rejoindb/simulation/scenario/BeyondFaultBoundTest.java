package io.rejoindb.simulation.scenario;

import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.kernel.Violation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults after which the running members cannot tell that they lack an acknowledged write. */
class BeyondFaultBoundTest {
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
    group.checkers().faultBound().tolerateExcess();
  }

  @Test
  @ExpectedToFail(value = "The copies equal a restarted group", withExceptions = Violation.class)
  void copiesBehindAPartitionDoNotServe() {
    var originals = script.listProcesses("ABC");
    var copies = script.copyVolumes("ABC");
    script.requireWrite();
    script.partition(originals);
    script.startOn(copies);

    requireNoLeaderAmong("ABC");
  }

  @Test
  @ExpectedToFail(value = "Nothing that runs knows of the write", withExceptions = Violation.class)
  void aRolledBackGroupWithoutNeighborsDoesNotServe() {
    var copies = script.copyVolumes("ABC");
    script.requireWrite();
    script.cutPower("ABC");
    script.startOn(copies);

    requireNoLeaderAmong("ABC");
  }

  @Test
  @ExpectedToFail(
      value = "Only the operator can know that A runs",
      withExceptions = Violation.class)
  void aCloneAndAFalseDeclarationDoNotMakeASecondLeader() {
    declareServingLeaderLostBesideAClone();

    requireNoLeaderAmong("BC");
  }

  @Test
  void aCloneAndAFalseDeclarationWaitForUnreachableOtherGroups() {
    group.cluster().getWatermarks().setReachable(false);
    declareServingLeaderLostBesideAClone();

    requireNoLeaderAmong("BC");
  }

  private void declareServingLeaderLostBesideAClone() {
    var originals = script.listProcesses("AB");
    var copy = script.copyVolumes("B");
    script.partition(originals);
    script.requireWrite();
    script.cutPower("C");
    script.restart("C");
    script.startOn(copy);
    script.settle();
    var lost = originals.getFirst().getMember();
    group.operator().declareLost(lost, member -> !member.equals(lost));
  }

  private void requireNoLeaderAmong(String names) {
    boolean hasServed =
        group
            .environment()
            .loop()
            .runUntil(
                () ->
                    group.cluster().listServingCores().stream()
                        .anyMatch(core -> script.listProcesses(names).contains(core.getProcess())),
                10 * EventLoop.SECOND);
    script.check("none of " + names + " serves", !hasServed);
  }
}
