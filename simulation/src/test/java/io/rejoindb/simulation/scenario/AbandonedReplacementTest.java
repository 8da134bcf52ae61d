package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonedReplacementTest {
  /** With the default absence timeout, paused members stay voters. */
  private static final HostSettings SETTINGS =
      new HostSettings(
          Timing.DEFAULT,
          HostSettings.createStorageOptions(4_096),
          5 * MILLISECOND,
          MILLISECOND,
          0,
          true,
          0);

  /** While D and E are paused, the group cannot do without C, so the request has to wait. */
  @ParameterizedTest(name = "the command still runs: {0}")
  @ValueSource(booleans = {false, true})
  void aWaitingReplacementActsOnlyWhileItIsRepeated(boolean isRepeated) {
    Group group =
        Group.create(
            Environment.create(0, Trace.Output.NONE),
            new Group.Shape(5, 0),
            SETTINGS,
            Checkers.Scope.ALL);
    Script script = new Script(group);
    script.createGroup("A");
    Member oldMember = script.listProcesses("C").getFirst().getMember();
    Member newMember = new Member(new MemberName("N"), MemberKind.DATA, oldMember.seatIndex());
    Runnable resumption = script.suspend(script.listProcesses("DE"));
    group.environment().loop().runFor(SECOND);

    for (int second = 0; second < 7; second++) {
      if (second == 0 || isRepeated) {
        group.operator().replaceMember(oldMember, newMember);
      }
      group.environment().loop().runFor(SECOND);
    }
    script.requireRole("C", Role.VOTER);
    resumption.run();

    assertThat(script.waitForEvents(ReplicaEvent.Kind.MEMBER_REPLACED, 1)).isEqualTo(isRepeated);
  }
}
