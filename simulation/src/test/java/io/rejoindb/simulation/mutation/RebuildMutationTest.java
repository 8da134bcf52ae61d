package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that each rule of a group's rebuild, and of a machine's replacement, is needed. */
class RebuildMutationTest {
  private static final int SEED_COUNT = 5;

  @TempDir Path classDirectory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          the observers' epoch is ignored ~ RETURN_OLD_VOLUMES_AFTER_REBUILD ~ RebuildBase ~ observerReports.getHighestEpoch() ~ 0
          the witness's epoch is ignored ~ REBUILD_BESIDE_WITNESS ~ RebuildBase ~ histories.add(other.report().history()) ~ other.name()
          the lost history is no ancestor ~ REBUILD_BESIDE_WITNESS ~ model.History ~ other.epoch() < epoch() ~ false
          a running log is ignored ~ REBUILD_BESIDE_LOG ~ RebuildBase ~ report.kind() == MemberKind.DATA ~ false
          a base log outlasts a returned log ~ RETURN_LOG_DURING_REBUILD ~ Fencing ~ history.isRebuildBase() && ~ false &&
          an abandoned history recovers by itself ~ RETURN_ABANDONED_VOLUMES ~ ObserverReports ~ watermarks.isEmpty() ~ true
          """)
  void scenarioFails(
      String description, String scenario, String className, String original, String replacement)
      throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)), classDirectory);

    assertThat(LongStream.range(0, SEED_COUNT).mapToObj(seed -> runner.apply(scenario, seed)))
        .as(description)
        .containsAnyOf("Script", "Convergence");
  }
}
