package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.scenario.DivergenceRunner;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that each part of the comparison of committed logs is needed. */
class DivergenceMutationTest {

  @TempDir Path classDirectory;

  @ParameterizedTest
  @CsvSource({
    "witness, WitnessLog, update.lineage(), null",
    "observer, WatermarkTable, watermark.lineage().findLastRecovery(), null",
    "observer of a later term, DivergenceMonitor, state.observeTerm(watermark.position().term());, ''",
    "restart, StateCodec, = state.divergence();, = null;",
    "many recoveries, AppliedState, RecoveryMark.ofEntry(membershipEntry)), RecoveryMark.ofEntry(membershipEntry)).keepLast(8)",
    "small disk, DivergenceMonitor, else if (committed != null), else if (false)",
  })
  void mutantServesOnAfterTheEvidence(
      String caseName, String className, String original, String replacement) throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)),
            classDirectory,
            DivergenceRunner.class);

    assertThat(runner.apply(caseName, 0L)).contains("ABC").endsWith("report DIVERGED");
  }

  @ParameterizedTest
  @CsvSource({
    "entry committed in a later term, 'log.getCommitIndex(), \"an observer', 'log.getLastIndex(), \"an observer'",
    "two trusted witnesses, if (trustsWitness &&, if (false &&",
  })
  void falseStopIsDetected(String caseName, String original, String replacement) throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch("DivergenceMonitor", original, replacement)),
            classDirectory,
            DivergenceRunner.class);

    assertThat(runner.apply(caseName, 0L)).startsWith("HealthyGroupsNeverStop");
  }
}
