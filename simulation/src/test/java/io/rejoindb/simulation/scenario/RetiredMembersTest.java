package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.port.AddedMembers;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A single group without a witness. */
class RetiredMembersTest {
  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(3, 0),
          Scenario.SETTINGS,
          Checkers.Scope.ALL);

  @Test
  void groupWaitsForSuccessorsThatNoAddressFileLists() {
    group.cluster().setAddedMembers(AddedMembers.NONE);

    requireRefusalBesideRetiredMembers();
  }

  @Test
  void groupWaitsForSuccessorsIfEveryAddressFileIsOutdated() {
    Stream.of("A", "B", "C").map(MemberName::new).forEach(group.cluster()::revertAddressFile);

    requireRefusalBesideRetiredMembers();
  }

  private void requireRefusalBesideRetiredMembers() {
    Script script = new Script(group);
    script.createGroup("A");
    ReplacementScenarios.startRetiredMembersBesideRollback(script, () -> {});
    script.requireRefusal();
  }
}
