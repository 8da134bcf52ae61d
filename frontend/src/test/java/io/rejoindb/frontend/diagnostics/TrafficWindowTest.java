package io.rejoindb.frontend.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.protocol.RecentTraffic;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.metrics.LatencyHistogram;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TrafficWindowTest {
  private final ConnectionMetrics metrics = new ConnectionMetrics();
  private long nowNanos;

  @Test
  void dropsRequestsAfterThreeIntervals() {
    TrafficWindow window = new TrafficWindow(() -> nowNanos, this::copyMetrics);
    metrics.getWriteLatency().recordLatency(1_000_000);
    metrics.addCount(ConnectionCounter.REPLIES_NOT_APPLIED, 2);
    advanceWindow(window);
    metrics.getReadLatency().recordLatency(1_000);
    advanceWindow(window);

    assertThat(window.getTraffic())
        .isEqualTo(new RecentTraffic(10_000, Map.of(33L, 1L), Map.of(1_049L, 1L), 2, null));
    advanceWindow(window);
    assertThat(window.getTraffic())
        .isEqualTo(new RecentTraffic(10_000, Map.of(33L, 1L), Map.of(), 0, null));
  }

  @Test
  void reportsThePartOfTheWindowSinceTheStartOfServing() {
    TrafficWindow window = new TrafficWindow(() -> nowNanos, this::copyMetrics);
    advanceWindow(window);
    window.recordServingStart();
    advanceWindow(window);
    assertThat(window.getTraffic().servingMillis()).isEqualTo(5_000);

    advanceWindow(window);
    advanceWindow(window);
    assertThat(window.getTraffic().servingMillis()).isEqualTo(10_000);
  }

  @Test
  void roundsLatenciesUpByAtMostAnEighth() {
    for (long micros = 33; micros < 9_000_000; micros += 1 + micros / 100) {
      LatencyHistogram histogram = new LatencyHistogram();
      histogram.recordLatency(1_000 * micros);

      assertThat(histogram.subtractCounts(new LatencyHistogram()).keySet().iterator().next())
          .isBetween(micros, micros + Math.ceilDiv(micros, 8));
    }
  }

  private void advanceWindow(TrafficWindow window) {
    nowNanos += TimeUnit.SECONDS.toNanos(5);
    window.advanceWindow();
  }

  private ConnectionMetrics copyMetrics() {
    ConnectionMetrics copy = new ConnectionMetrics();
    copy.addAll(metrics);
    return copy;
  }
}
