package io.rejoindb.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Trace;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Seeds that have shown bugs. A change of the simulated code can make one pass without a fix. */
class OpenSeedsTest {
  @Test
  void subscriberMissesNoMessageIfAClockJumpsInASlotMove() {
    assertSeedPasses(56301863, RunProfile.CHANNELS);
  }

  @Test
  void blockedClientIsServedPromptlyAndInOrder() {
    for (long seed : List.of(56600436L, 488L, 949L, 100681L)) {
      assertSeedPasses(seed, RunProfile.BLOCKING);
    }
  }

  private static void assertSeedPasses(long seed, RunProfile profile) {
    assertThat(SeededRun.run(seed, profile, Trace.Output.NONE, Checkers.Scope.ALL).failure())
        .isNull();
  }
}
