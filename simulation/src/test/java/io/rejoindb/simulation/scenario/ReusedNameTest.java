package io.rejoindb.simulation.scenario;

import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;

class ReusedNameTest {
  /** E gets its seat back, with a generation number below the one in B's old log. */
  @Test
  void memberWithAnOldLogAcceptsTheLossOfAReusedName() {
    Script script =
        new Script(
            Group.create(
                Environment.create(0, Trace.Output.NONE),
                new Group.Shape(5, 0),
                Scenario.SETTINGS,
                Checkers.Scope.ALL));
    script.createGroup("A");
    for (int count = 0; count < 3; count++) {
      script.cutPower("E");
      script.requireConvergence();
    }
    script.requireCompaction();
    var backup = script.copyVolumes("B");
    ReplacementScenarios.replaceMember(script, "E", "N");
    ReplacementScenarios.replaceMember(script, "N", "E");
    script.cutPower("ABCDE");
    script.restart("ACD");
    script.startOn(backup);

    script.requireWaitUntilDeclaredLost("E");
  }
}
