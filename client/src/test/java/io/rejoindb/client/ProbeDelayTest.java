package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProbeDelayTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  private final ProbeDelay delay = new ProbeDelay(0);

  @Test
  void growsWhenManyGroupsAreProbedNeedlesslyAndThenShrinks() {
    for (int group = 0; group < 400; group++) {
      delay.recordNeedlessProbe(SECOND);
    }

    assertThat(delay.getNanos(SECOND)).isEqualTo(ProbeDelay.MAX_NANOS);
    assertThat(delay.getNanos(5 * SECOND))
        .isStrictlyBetween(ProbeDelay.MIN_NANOS, ProbeDelay.MAX_NANOS);
    assertThat(delay.getNanos(15 * SECOND)).isEqualTo(ProbeDelay.MIN_NANOS);
  }

  @Test
  void staysShortWithOccasionalNeedlessProbes() {
    for (int second = 0; second < 100; second++) {
      assertThat(delay.getNanos(second * SECOND)).isEqualTo(ProbeDelay.MIN_NANOS);
      delay.recordNeedlessProbe(second * SECOND);
    }
  }
}
