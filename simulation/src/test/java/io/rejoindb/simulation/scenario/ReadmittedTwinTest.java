package io.rejoindb.simulation.scenario;

import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.kernel.Violation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReadmittedTwinTest {
  @Test
  @ExpectedToFail(
      value = "A new leader readmits a generation that its predecessor replaced",
      withExceptions = Violation.class)
  void oneTwinSurvivesALeaderChange() {
    Environment environment = Environment.create(0, Trace.Output.NONE);
    Script script =
        new Script(
            Group.create(
                environment, new Group.Shape(3, 0), Scenario.SETTINGS, Checkers.Scope.ALL));
    script.createGroup("A");

    RecoveryScenarios.pauseTwinsInTurn(script, () -> script.transferLeadership("B"));
  }
}
