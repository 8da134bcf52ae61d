package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.run.RunResult;
import io.rejoindb.simulation.run.Verdict;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class ScenarioTest {
  private static final int SEED_COUNT = 3;

  /**
   * Each has a step in which a witness stands in for a member. By default the group waits there.
   */
  private static final Set<Scenario> STAND_IN_SCENARIOS =
      EnumSet.of(
          Scenario.RESTART_TWO_BESIDE_HUNG_VOTER,
          Scenario.RESTART_FOLLOWERS_OF_HUNG_LEADER,
          Scenario.LOSE_MEMBER_IN_POWER_CUT,
          Scenario.LOSE_MEMBER_BESIDE_PLACEHOLDER,
          Scenario.RESTART_CURRENT_VOTER_LATE,
          Scenario.ROLL_BACK_WITNESS_BESIDE_PREPARING_ZOMBIE,
          Scenario.PAUSE_VERIFYING_DONOR,
          Scenario.RETURN_WITH_UNSEEN_ENTRIES,
          Scenario.RETURN_WITH_UNSEEN_ENTRIES_TO_SNAPSHOT,
          Scenario.READ_FROM_THREE_WITHOUT_WITNESS,
          Scenario.READ_FROM_THREE_BESIDE_EMPTY_VOLUME,
          Scenario.START_EMPTY_BESIDE_WITNESS_VOTER);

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

  @ParameterizedTest
  @MethodSource("listScenariosWithTrustedWitness")
  void scenarioConvergesOrWaitsWithDefaultSettings(Scenario scenario) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      RunResult result =
          scenario.run(seed, Trace.Output.NONE, Checkers.Scope.ALL, Scenario.SETTINGS);

      if (STAND_IN_SCENARIOS.contains(scenario)) {
        assertThat(result.failure())
            .as("%s, seed %d", scenario, seed)
            .hasMessageMatching(
                "Script: expected that (a write is acknowledged|a recovery waits for volumes|RECOVERY_USED_WITNESS is emitted|RECOVERY_SKIPPED_VOLUME is emitted|RECOVERY_PREPARE_STARTED is emitted)");
      } else {
        assertThat(result.failure()).as("%s, seed %d", scenario, seed).isNull();
        assertThat(result.verdict()).isEqualTo(Verdict.CONVERGED);
      }
    }
  }

  static Stream<Scenario> listScenariosWithTrustedWitness() {
    return Stream.of(Scenario.values()).filter(Scenario::hasTrustedWitness);
  }
}
