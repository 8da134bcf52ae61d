package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;

/** All members of a group without a leader get a planned stop at once. */
class GroupShutdownTest {
  private final Environment environment = Environment.create(0, Trace.Output.NONE);
  private final Script script =
      new Script(
          Group.create(environment, new Group.Shape(5, 0), Scenario.SETTINGS, Checkers.Scope.ALL));

  @Test
  void stoppingMemberCopiesNoLongerLog() {
    script.createGroup("A");
    script.dropEntriesTo("BCDE");
    script.submitWrites();
    script.settle();
    script.cutPower("ABCDE");
    script.heal();
    script.restart("ABCD");
    script.settle();

    script.listProcesses("ABCD").forEach(process -> process.stop(2 * SECOND));
    environment.loop().runFor(3 * SECOND);

    assertThat(script.countEvents(ReplicaEvent.Kind.LOG_COPY_STARTED)).isZero();
    script.restart("ABCDE");
    script.requireWrite();
  }
}
