package io.rejoindb.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotMove;
import io.rejoindb.consensus.status.ReplicaEvent.Kind;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.simulation.client.ReplyKind;
import io.rejoindb.simulation.control.MoveOperator;
import io.rejoindb.simulation.fault.FaultKind;
import io.rejoindb.simulation.host.RarePath;
import io.rejoindb.simulation.serving.ServingPath;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A fixed set of seeds. {@code .ci/run} runs a larger one through {@code scripts/simulate}. */
class SeedRangeTest {
  private static final int SEED_COUNT = 1_000;
  private static final int MAX_RANGE_COUNT = 6;

  private static Summary summary;

  @BeforeAll
  static void runSeeds() {
    summary = runSeedsFrom(0);
  }

  private static Summary runSeedsFrom(long firstSeed) {
    Summary results = new Summary();
    new SeedRunner(Runtime.getRuntime().availableProcessors(), RunProfile::ofSeed)
        .runSeeds(
            new SeedRange(firstSeed, firstSeed + SEED_COUNT),
            ChronoUnit.FOREVER.getDuration(),
            results::add);
    return results;
  }

  @Test
  void noSeedBreaksSafetyOrLiveness() {
    assertThat(summary.getFailures()).as("replay with scripts/simulate replay SEED").isEmpty();
  }

  @Test
  void mostSeedsStayWithinTheFaultBound() {
    assertThat(summary.countSeedsWith(Verdict.CONVERGED)).isGreaterThan(SEED_COUNT * 8 / 10);
  }

  @Test
  void seedsReachEveryFaultAndDecision() {
    List<Enum<?>> expected =
        Stream.<Enum<?>[]>of(
                FaultKind.values(),
                Kind.values(),
                RarePath.values(),
                ReplyKind.values(),
                SlotMove.Step.values(),
                MoveOperator.Action.values(),
                ServingPath.values(),
                Workers.Pool.values())
            .flatMap(Stream::of)
            .filter(key -> key != RarePath.CORRUPTION_FOUND_WHILE_RUNNING) // Too rare for this set.
            .filter(key -> key != Workers.Pool.LONG_READS) // No seed has that much data.
            .filter(
                key -> key != Kind.DIVERGED) // A seed ends at a recovery beyond the fault bound.
            .toList();

    List<Enum<?>> unreached = new ArrayList<>(expected);
    unreached.removeIf(key -> summary.countSeedsWith(key) > 0);
    // The rarest decisions take about 1,000 seeds each, so a range can lack one by chance.
    for (int range = 1; range < MAX_RANGE_COUNT && !unreached.isEmpty(); range++) {
      Summary further = runSeedsFrom((long) range * SEED_COUNT);
      assertThat(further.getFailures()).isEmpty();
      unreached.removeIf(key -> further.countSeedsWith(key) > 0);
    }

    assertThat(unreached).isEmpty();
  }
}
