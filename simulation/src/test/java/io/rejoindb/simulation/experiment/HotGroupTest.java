package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {0, 1})
class HotGroupTest {
  private static final int PEAK_WRITE_BYTE_COUNT = 4 << 10;
  private static final int HOT_WRITE_BYTE_COUNT = 16 << 10;

  private final LoadedGroup group;

  HotGroupTest(int seed) {
    group = new LoadedGroup(seed);
    group.loop.runFor(8 * SECOND); // With the next 2 s, this ends the leader's warm-up.
    group.setWritePadding(HOT_WRITE_BYTE_COUNT);
    group.loop.runFor(2 * SECOND);
  }

  @Test
  void toleratesPausesBelowTheElectionTimeout() {
    assertThat(group.countElections(() -> group.pauseMembers("A", 250 * MILLISECOND))).isZero();
  }

  @Test
  void replacesAPausedLeaderAfterTheElectionTimeout() {
    group.getProcess("A").pause();

    assertThat(group.measureMaxLatency(SECOND)).isLessThan(350 * MILLISECOND);
  }

  @Test
  void restoresTheStandbyTimeoutAtOrdinaryPeakLoad() {
    group.setWritePadding(PEAK_WRITE_BYTE_COUNT);
    group.loop.runFor(4 * SECOND);
    group.getProcess("A").pause();

    assertThat(group.measureMaxLatency(SECOND)).isLessThan(150 * MILLISECOND);
  }

  @Test
  void keepsASlightlySlowLeader() {
    assertThat(countElectionsWithLeaderDelay(12 * MILLISECOND)).isZero();
  }

  @Test
  void replacesALeaderWithASlowLink() {
    assertThat(countElectionsWithLeaderDelay(25 * MILLISECOND)).isOne();
  }

  private long countElectionsWithLeaderDelay(long delay) {
    group.cluster.getNetwork().getLinks().setSendDelay(group.getProcess("A").getAddress(), delay);
    return group.countElections(() -> group.loop.runFor(5 * SECOND));
  }
}
