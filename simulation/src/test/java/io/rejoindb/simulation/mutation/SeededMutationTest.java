package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;

/** The assertions of a test whose mutants the random seeds of one scenario must expose. */
abstract class SeededMutationTest {
  private final String scenarioName;
  private final int maxSeedCount;

  @TempDir Path classDirectory;

  /** {@code scenarioName} is a constant of {@link MutantRunner}. */
  SeededMutationTest(String scenarioName, int maxSeedCount) {
    this.scenarioName = scenarioName;
    this.maxSeedCount = maxSeedCount;
  }

  /** Asserts that the unchanged code passes the first {@code seedCount} seeds. */
  void assertSeedsPass(int seedCount) {
    assertThat(
            LongStream.range(0, seedCount)
                .parallel()
                .filter(seed -> !new MutantRunner().apply(scenarioName, seed).isEmpty()))
        .as("the failed seeds")
        .isEmpty();
  }

  /** Asserts that a seed breaks an invariant whose name matches {@code invariantPattern}. */
  void assertMutantFails(String description, Patch patch, String invariantPattern)
      throws Exception {
    var runner = MutantLoader.loadRunner(List.of(patch), classDirectory);

    assertThat(
            SeedSearch.hasMatch(
                maxSeedCount, seed -> runner.apply(scenarioName, seed).matches(invariantPattern)))
        .as(description)
        .isTrue();
  }
}
