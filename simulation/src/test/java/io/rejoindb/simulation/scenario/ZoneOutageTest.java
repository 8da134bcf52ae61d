package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of three zones is lost, and the remaining processes restart before the absence timeout. */
class ZoneOutageTest {
  private final Environment environment = Environment.create(0, Trace.Output.NONE);
  private final Script script =
      new Script(
          Group.create(
              environment,
              new Group.Shape(5, 1),
              Scenario.createSettings(Timing.DEFAULT),
              Checkers.Scope.ALL));

  @ParameterizedTest(name = "the zone of {0}")
  @CsvSource({"AB, CDEW", "DE, ABCW", "CW, ABDE"})
  void groupSurvivesARollAndAColdRestartOfTheOtherZones(String lostNames, String remainingNames) {
    script.createGroup("A");
    script.partition(lostNames);
    environment.loop().runFor(5 * SECOND);

    for (String name : remainingNames.split("", remainingNames.length())) {
      restartAndWrite(name);
    }
    restartAndWrite(remainingNames);

    script.requireConvergence();
  }

  @Test
  void aSilentMemberKeepsItsRoleWhileASpareVoterRemains() {
    script.createGroup("A");
    script.partition("E");

    environment.loop().runFor(60 * SECOND);

    script.requireRole("E", Role.VOTER);
  }

  private void restartAndWrite(String names) {
    script.cutPower(names);
    script.restart(names);
    script.requireWrite();
    environment.loop().runFor(SECOND);
  }
}
