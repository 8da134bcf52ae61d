package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.kernel.Counters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionCostTest {
  private static final int GROUP_COUNT = 40;

  @ParameterizedTest
  @ValueSource(longs = {2 * MILLISECOND, 200 * MILLISECOND})
  void coldRestartCostsOneTermInAnyStartOrder(long maxDiskLatency) {
    var conditions = new ColdRestart.Conditions(0, 5 * SECOND, maxDiskLatency);

    assertThat(ColdRestart.restartGroups(conditions, GROUP_COUNT))
        .extracting(ColdRestart.Result::termCount)
        .containsOnly(1L);
  }

  @Test
  void handoverOnSlowDisksRarelyNeedsSecondElection() {
    long electionCount = 0;
    for (int seed = 0; seed < GROUP_COUNT; seed++) {
      HealthyGroup healthy = HealthyGroup.create(5L * seed, 0, Timing.DEFAULT, 250 * MILLISECOND);
      Counters counters = healthy.group().environment().counters();
      long earlierCount = counters.getCount(ReplicaEvent.Kind.ELECTION_STARTED);

      healthy.script().transferLeadership("B");

      electionCount += counters.getCount(ReplicaEvent.Kind.ELECTION_STARTED) - earlierCount;
    }

    assertThat(electionCount).isBetween((long) GROUP_COUNT, GROUP_COUNT * 5L / 4);
  }
}
