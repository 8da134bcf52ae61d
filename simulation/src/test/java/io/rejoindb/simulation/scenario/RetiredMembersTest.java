package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.AddedMembers;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "Without other groups, no running process knows of the successors",
      withExceptions = AssertionError.class)
  void retiredNamesDoNotServeOnTheirOldVolumes() {
    HostSettings withoutObservers =
        new HostSettings(
            Timing.DEFAULT, Scenario.SETTINGS.storage(), MILLISECOND, MILLISECOND, 0, true, 1);
    Environment environment = Environment.create(0, Trace.Output.NONE);
    Group single =
        Group.create(environment, new Group.Shape(3, 0), withoutObservers, Checkers.Scope.ALL);
    single.cluster().setAddedMembers(AddedMembers.NONE);
    Script script = new Script(single);
    script.createGroup("C");
    var copies = script.copyVolumes("ABC");
    ReplacementScenarios.replaceMember(script, "A", "N");
    ReplacementScenarios.replaceMember(script, "B", "O");
    script.requireWrite();
    script.cutPower("NOC");
    single.checkers().faultBound().tolerateExcess();

    script.startOn(copies);

    assertThat(script.waitForEvents(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED, 1)).isFalse();
  }

  private void requireRefusalBesideRetiredMembers() {
    Script script = new Script(group);
    script.createGroup("A");
    ReplacementScenarios.startRetiredMembersBesideRollback(script, () -> {});
    script.requireRefusal();
  }
}
