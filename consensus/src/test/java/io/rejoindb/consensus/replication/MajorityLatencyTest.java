package io.rejoindb.consensus.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityLatencyTest {
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int LATENCY_MILLIS = 8;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 7, 8, 20})
  void averageDoesNotDependOnTheSendInterval(int intervalMillis) {
    MajorityLatency average = new MajorityLatency(MILLISECOND, 50 * MILLISECOND);

    for (int millis = 0; millis < 2_000; millis++) {
      long sentValue = millis / intervalMillis;
      long acknowledgedValue = Math.max(0, millis - LATENCY_MILLIS) / intervalMillis;
      average.recordProgress(sentValue, acknowledgedValue, millis * MILLISECOND);
    }

    assertThat(average.getLatency()).isCloseTo(LATENCY_MILLIS * MILLISECOND, withinPercentage(1));
  }
}
