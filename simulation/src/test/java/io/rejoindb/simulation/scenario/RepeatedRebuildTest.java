package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RepeatedRebuildTest {
  /** The last epoch whose versions are below 2^53. */
  private static final int MAX_EXACT_EPOCH = 127;

  @Test
  @ExpectedToFail(
      value = "A rebuild takes one epoch for its base log, and one for its history",
      withExceptions = AssertionError.class)
  void versionsStayExactAsDoublesAfterSeventyRebuilds() {
    Group group =
        Group.create(
            Environment.create(0, Trace.Output.NONE),
            new Group.Shape(3, 0),
            Scenario.SETTINGS,
            Checkers.Scope.ALL);
    Script script = new Script(group);
    script.createGroup("A");
    for (int count = 0; count < 70; count++) {
      script.recordWatermark();
      script.cutPower("ABC");
      script.startEmpty("ABC");
      script.settle();
      RebuildScenarios.rebuildGroup(script);
    }

    CoreHost leader = group.cluster().listServingCores().getFirst();
    assertThat(leader.getSession().history().epoch()).isLessThanOrEqualTo(MAX_EXACT_EPOCH);
  }
}
