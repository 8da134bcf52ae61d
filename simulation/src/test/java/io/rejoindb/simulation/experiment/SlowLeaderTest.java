package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import org.junit.jupiter.api.Test;

class SlowLeaderTest {
  private final HealthyGroup healthy = HealthyGroup.create(0, 1, Timing.DEFAULT, MILLISECOND);
  private final Cluster cluster = healthy.group().cluster();
  private final EventLoop loop = healthy.group().environment().loop();

  @Test
  void toleratesStallsOnlyForWhileAfterRecovery() {
    healthy.script().cutPower("ABCDEW");
    healthy.script().restart("ABCDEW");
    healthy.script().requireConvergence();

    assertThat(stallLeader(900 * MILLISECOND)).isZero();

    loop.runFor(35 * SECOND);
    assertThat(stallLeader(900 * MILLISECOND)).isOne();
  }

  @Test
  void toleratesLongerStallAfterNearMiss() {
    // The first failover raises the standby's timeout to the election timeout.
    assertThat(stallLeader(150 * MILLISECOND)).isOne();
    loop.runFor(35 * SECOND);

    assertThat(stallLeader(220 * MILLISECOND)).isZero();
    assertThat(stallLeader(550 * MILLISECOND)).isZero();
  }

  @Test
  void repeatsNoNeedlessElection() {
    assertThat(stallLeader(600 * MILLISECOND)).isOne();
    assertThat(stallLeader(600 * MILLISECOND)).isZero();
  }

  @Test
  void toleratesStallsOnlyWhileEveryProcessIsStarved() {
    for (int stall = 0; stall < 3; stall++) {
      healthy.script().listProcesses("ABCDEW").forEach(ReplicaProcess::pause);
      loop.runFor(500 * MILLISECOND);
      healthy.script().listProcesses("ABCDEW").forEach(ReplicaProcess::resume);
      loop.runFor(SECOND);
    }

    assertThat(stallLeader(600 * MILLISECOND)).isZero();

    loop.runFor(50 * SECOND);
    assertThat(stallLeader(600 * MILLISECOND)).isOne();
  }

  @Test
  void staysQuickAfterOutage() {
    assertThat(stallLeader(3 * SECOND)).isOne();
    assertThat(stallLeader(450 * MILLISECOND)).isOne();
  }

  /** Returns how many leaders were elected as a result. */
  private long stallLeader(long duration) {
    long earlierCount = countLeaders();
    ReplicaProcess leader = cluster.listServingCores().getFirst().getProcess();
    leader.pause();
    loop.runFor(duration);
    leader.resume();
    loop.runFor(SECOND);
    return countLeaders() - earlierCount;
  }

  private long countLeaders() {
    return healthy.group().environment().counters().getCount(ReplicaEvent.Kind.BECAME_LEADER);
  }
}
