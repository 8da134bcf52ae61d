package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random faults rarely congest most disks, so these runs enable thrifty replication throughout. */
class SpareVoterMutationTest {
  private static final int PASSING_SEED_COUNT = 50;
  private static final int MAX_SEED_COUNT = 500;
  private static final Patch PERMANENT_CONGESTION =
      new Patch("SpareVoter", "areDisksCongested.getAsBoolean()", "true");

  @TempDir Path classDirectory;

  @Test
  void permanentSpareBreaksNoInvariant() throws Exception {
    var runner = MutantLoader.loadRunner(List.of(PERMANENT_CONGESTION), classDirectory);

    assertThat(
            LongStream.range(0, PASSING_SEED_COUNT)
                .mapToObj(seed -> runner.apply(MutantRunner.RANDOM_FAULTS_ALL_CHECKERS, seed)))
        .containsOnly("");
  }

  @ParameterizedTest
  @CsvSource({
    "ProgressTable, holder.getMatchIndex().value(), (holder.isDeferred() ? log.getLastIndex() : holder.getMatchIndex()).value(), AcknowledgedWritesSurvive",
    "SpareVoter, spare.setDeferred(false);, '', Convergence",
  })
  void randomFaultsExposeMutant(
      String className, String original, String replacement, String invariant) throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(PERMANENT_CONGESTION, new Patch(className, original, replacement)),
            classDirectory);

    assertThat(
            SeedSearch.hasMatch(
                MAX_SEED_COUNT,
                seed ->
                    runner.apply(MutantRunner.RANDOM_FAULTS_ALL_CHECKERS, seed).equals(invariant)))
        .as("one of %d seeds breaks %s", MAX_SEED_COUNT, invariant)
        .isTrue();
  }
}
