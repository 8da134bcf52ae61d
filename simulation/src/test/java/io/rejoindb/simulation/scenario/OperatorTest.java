package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which volumes the simulated operator empties. Each emptied volume can hide a stalled group. */
class OperatorTest {
  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(5, 1),
          Scenario.SETTINGS,
          Checkers.Scope.ALL);
  private final Script script = new Script(group);

  /** The partition prevents a recovery, so E reports A's history in both cases. */
  @ParameterizedTest
  @CsvSource({"AB, true", "ABC, false"})
  void detachesAnUncommittedHistoryOnlyFromAMinority(String holderNames, boolean isExpected) {
    script.createGroup("A");
    var intactVolumes =
        ForcedRecoveryScenarios.startOnWrongVolumes(script, script.copyVolumes("A"));
    ForcedRecoveryScenarios.forceUncommittedHistoryOnMajority(script);
    script.cutPower("ABCDW");
    script.heal();
    intactVolumes.keySet().removeIf(member -> holderNames.contains(member.name().value()));
    script.restart(holderNames);
    script.startOn(intactVolumes);
    script.partition("AE");
    script.requireRefusal();
    script.requireObstacle("E", RecoveryObstacle.Kind.OTHER_HISTORY);

    assertThat(group.operator().detachOtherHistories()).isEqualTo(isExpected);
  }
}
