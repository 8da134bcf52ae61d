package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The core cannot distinguish a discarded store from an intact one that a read error closed. */
class ClosedStoreAdviceTest {
  private final Script script =
      new Script(
          Group.create(
              Environment.create(0, Trace.Output.NONE),
              new Group.Shape(5, 0),
              Scenario.SETTINGS,
              Checkers.Scope.ALL));

  @Test
  void forceRecoverAdvisesARestartBeforeAnEmptyVolume() {
    script.createGroup("A");
    script.requireCompaction();
    SmallDiskScenarios.cutPowerAfterDiscarding(script, "E");
    script.restart("E");
    script.requireRefusal();
    CompletableFuture<RequestResult> result = new CompletableFuture<>();

    script
        .listProcesses("E")
        .getFirst()
        .getCore()
        .deliver(replica -> result.complete(replica.forceRecover()));
    script.require("E answers force-recover", result::isDone);

    assertThat(result.join().accepted()).isFalse();
    assertThat(result.join().detail())
        .containsSubsequence(
            "restart it on its volume", "Only if this refusal then persists", "an empty volume")
        .doesNotContain("deleted");
  }
}
