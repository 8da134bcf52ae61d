package io.rejoindb.simulation.scenario;

import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The last copy of a write is on an intact volume that is attached to no process. */
class DetachedVolumeTest {
  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(5, 1),
          Scenario.SETTINGS,
          Checkers.Scope.ALL);
  private final Script script = new Script(group);

  /** The write is on A, B, C and the witness. A starts empty, and the others from older copies. */
  @BeforeEach
  void damageEveryHolder() {
    script.createGroup("A");
    var backups = script.copyVolumes("BCW");
    WitnessScenarios.cutPowerAfterWriteWithoutDAndE(script);
    group.checkers().faultBound().tolerateExcess();
    script.startOn(backups);
    script.startEmpty("A");
    script.restart("DE");
  }

  @Test
  void groupWaitsForTheIntactVolume() {
    script.requireRefusal();
  }
}
