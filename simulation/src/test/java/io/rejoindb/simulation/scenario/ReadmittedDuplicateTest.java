package io.rejoindb.simulation.scenario;

import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;

class ReadmittedDuplicateTest {
  @Test
  void oneDuplicateSurvivesALeaderChange() {
    Environment environment = Environment.create(0, Trace.Output.NONE);
    Script script =
        new Script(
            Group.create(
                environment, new Group.Shape(3, 0), Scenario.SETTINGS, Checkers.Scope.ALL));
    script.createGroup("A");

    RecoveryScenarios.pauseDuplicatesInTurn(script, () -> script.transferLeadership("B"));
  }
}
