package io.rejoindb.simulation.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.scenario.Script;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpisodeRunTest {
  private static final double OUTAGE_SECONDS = 1_800;

  private final Episode powerCutThatLosesC =
      new Episode(
          Episode.Category.POWER_CUTS,
          1,
          List.of(
              new Episode.Phase(EpisodeRunTest::restartAllButC, OUTAGE_SECONDS, 1, true),
              new Episode.Phase(script -> script.restart("C"), 10, 0, true)));

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void groupWithoutTrustedWitnessWaitsForLostMachineWhereRaftGoesOn(int witnessCount) {
    EpisodeRun.Loss loss = EpisodeRun.measureLoss(powerCutThatLosesC, 0, witnessCount, false);

    assertThat(loss.seconds()).isGreaterThanOrEqualTo(OUTAGE_SECONDS);
    assertThat(loss.raftSeconds()).isLessThan(1);
  }

  @Test
  void groupWithTrustedWitnessLosesOnlyTheWitnessDelay() {
    assertThat(EpisodeRun.measureLoss(powerCutThatLosesC, 0, 1, true).seconds())
        .isBetween(3.0, 4.0);
  }

  private static void restartAllButC(Script script) {
    script.cutPower("ABCDEW");
    script.restart("ABDEW");
  }
}
