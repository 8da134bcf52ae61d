package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.port.AddedMembers;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.kernel.Violation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetiredMembersTest {
  @Test
  @ExpectedToFail(
      value =
          "With addresses from a template, no witness and no other group, nothing names the successors",
      withExceptions = Violation.class)
  void groupWaitsForSuccessorsThatNoAddressFileLists() {
    Group.Shape shape = new Group.Shape(3, 0);
    Script script =
        new Script(
            Group.create(
                Environment.create(0, Trace.Output.NONE),
                shape,
                Scenario.SETTINGS,
                Checkers.Scope.ALL));
    script.getGroup().cluster().setAddedMembers(AddedMembers.NONE);
    script.createGroup("A");

    ReplacementScenarios.startRetiredMembersBesideRollback(script);

    script.requireRefusal();
  }
}
