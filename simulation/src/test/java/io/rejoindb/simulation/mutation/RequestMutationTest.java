package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Shows that random load exposes each defect of the request path. All mutants share one copy of the
 * classes, which is therefore compiled and warmed up only once.
 */
class RequestMutationTest {
  private static final int MAX_SEED_COUNT = 2_000;

  private static BiFunction<String, Long, String> runner;

  @BeforeAll
  static void loadMutants(@TempDir Path classDirectory) throws Exception {
    runner =
        MutantLoader.loadRunner(
            Stream.of(RequestMutation.values()).map(RequestMutation::createPatch).toList(),
            classDirectory);
  }

  @ParameterizedTest
  @EnumSource
  void randomLoadExposesMutant(RequestMutation mutation) {
    System.setProperty(mutation.getPropertyName(), "true");
    try {
      assertThat(
              SeedSearch.hasMatch(
                  MAX_SEED_COUNT,
                  seed ->
                      runner.apply(mutation.getScenarioName(), seed).equals(mutation.invariant)))
          .as("one of %d seeds breaks %s", MAX_SEED_COUNT, mutation.invariant)
          .isTrue();
    } finally {
      System.clearProperty(mutation.getPropertyName());
    }
  }

  @Test
  void patchedClassesPassWithoutAMutation() {
    assertThat(runSeeds(MutantRunner.LEADER_CHANGES, 20)).containsOnly("");
    assertThat(runSeeds(MutantRunner.SLOT_MOVES, 5)).containsOnly("");
  }

  private static Stream<String> runSeeds(String scenarioName, int seedCount) {
    return LongStream.range(0, seedCount)
        .parallel()
        .mapToObj(seed -> runner.apply(scenarioName, seed));
  }
}
