package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HungDonorTest {
  @Test
  @ExpectedToFail(
      value = "A hung verification cannot be told from a slow one",
      withExceptions = AssertionError.class)
  void intactMajorityRecoversBesideAHungDonorOfUncommittedEntries() {
    Script script = createGroupWithoutEntriesTo("BC");
    script.submitWrites();
    script.settle();
    script.cutPower("ABC");
    script.heal();
    script.startDonor(script.getVolumes("A"), 3_600 * EventLoop.SECOND);
    script.settle();

    script.startEmpty("A");
    script.restart("BC");

    assertThat(script.tryWrite()).isTrue();
  }

  /** A's and C's volumes are intact. The reports equal those of a donor of uncommitted entries. */
  @Test
  void waitsForAHungDonorOfTheLastCopyOfAWrite() {
    Script script = createGroupWithoutEntriesTo("C");
    var backup = script.copyVolumes("B");
    var intactVolume = script.getVolumes("A");
    script.requireWrite();
    script.cutPower("ABC");
    script.heal();
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.startDonor(intactVolume, 15 * EventLoop.SECOND);
    script.settle();

    script.startEmpty("A");
    script.startOn(backup);
    script.restart("C");

    script.requireRefusal();
    script.requireWrite();
  }

  private static Script createGroupWithoutEntriesTo(String names) {
    Group.Shape shape = new Group.Shape(3, 0);
    Environment environment = Environment.create(0, Trace.Output.NONE);
    Script script =
        new Script(Group.create(environment, shape, Scenario.SETTINGS, Checkers.Scope.ALL));
    script.createGroup("A");
    script.dropEntriesTo(names);
    return script;
  }
}
