package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A alone has an uncommitted entry. The network delivers its reports, but none of its entries. */
class RepeatedRecoveryTest {
  private final Script script =
      new Script(
          Group.create(
              Environment.create(0, Trace.Output.NONE),
              new Group.Shape(5, 0),
              Scenario.SETTINGS,
              Checkers.Scope.ALL));

  @Test
  @ExpectedToFail(
      value = "The other members yield to the latest log after each failed recovery",
      withExceptions = AssertionError.class)
  void intactMajorityRecoversBesideACoordinatorThatCannotReplicate() {
    restartAndDropAppends(_ -> true);

    assertThat(script.tryWrite()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A coordinator whose heartbeats are answered leads without a commit",
      withExceptions = AssertionError.class)
  void intactMajorityRecoversBesideACoordinatorThatDeliversOnlyHeartbeats() {
    restartAndDropAppends(append -> !append.entries().isEmpty());

    assertThat(script.tryWrite()).isTrue();
  }

  @Test
  void recoveryRepeatsUntilTheEntriesArrive() {
    restartAndDropAppends(_ -> true);
    for (int count = 0; count < 10; count++) {
      script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    }

    script.requireConvergence();
  }

  private void restartAndDropAppends(Predicate<Message.Append> isDropped) {
    script.createGroup("A");
    script.dropMessages((sender, _, message) ->
        sender.name().value().equals("A")
            && message instanceof Message.Append append
            && isDropped.test(append));
    script.submitWrites();
    script.settle();
    script.cutPower("ABCDE");
    script.restart("ABCDE");
  }
}
