package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.run.RunResult;
import io.rejoindb.simulation.run.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScenarioTest {
  private static final int SEED_COUNT = 3;

  /** A verdict of {@code CONVERGED} also shows that the scenario stays within the fault bound. */
  @ParameterizedTest
  @EnumSource
  void scenarioConvergesWithoutViolation(Scenario scenario) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      RunResult result = scenario.run(seed, Trace.Output.NONE, Checkers.Scope.ALL);

      assertThat(result.failure())
          .as("scripts/simulate scenario %s --seed %d", scenario, seed)
          .isNull();
      assertThat(result.verdict())
          .isEqualTo(
              scenario == Scenario.SWAP_COPIES_OF_RUNNING_MEMBERS
                      || scenario == Scenario.ROLL_BACK_WITNESS_BESIDE_PREPARING_ZOMBIE
                  ? Verdict.BEYOND_FAULT_BOUND
                  : Verdict.CONVERGED);
    }
  }
}
