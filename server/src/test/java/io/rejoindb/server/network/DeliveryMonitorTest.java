package io.rejoindb.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.server.network.DeliveryMonitor.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryMonitorTest {
  private final DeliveryMonitor monitor = new DeliveryMonitor();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pingsAWorkingConnectionOncePerInterval(boolean hasTraffic) {
    int pingCount = 0;
    for (int check = 0; check < 10 * DeliveryMonitor.PING_INTERVAL_CHECKS; check++) {
      if (hasTraffic) {
        readFrame(false);
        monitor.recordSentFrame();
      }
      if (runCheck() == Action.SEND_PING) {
        pingCount++;
        readFrame(true);
      }
      assertThat(monitor.isStalled()).isFalse();
    }

    assertThat(pingCount).isEqualTo(10);
  }

  @Test
  void reportsUnansweredFramesUntilAByteArrives() {
    assertThat(countChecksUntilStalled(monitor::recordSentFrame))
        .isEqualTo(1 + DeliveryMonitor.SILENCE_TIMEOUT_CHECKS);

    monitor.recordReadBytes();

    assertThat(monitor.isStalled()).isFalse();
  }

  @Test
  void reportsAnIdleConnection() {
    assertThat(countChecksUntilStalled(() -> {}))
        .isEqualTo(DeliveryMonitor.PING_INTERVAL_CHECKS + DeliveryMonitor.SILENCE_TIMEOUT_CHECKS);
  }

  @Test
  void reportsAConnectionThatOnlyReceives() {
    assertThat(countChecksUntilStalled(() -> readFrame(false)))
        .isEqualTo(DeliveryMonitor.PING_INTERVAL_CHECKS + DeliveryMonitor.PONG_TIMEOUT_CHECKS);
  }

  @Test
  void confirmsTheProgressOfASlowFrame() {
    for (int check = 0; check < 100; check++) {
      monitor.recordSentFrame();
      monitor.recordReadBytes();

      assertThat(runCheck()).isEqualTo(Action.SEND_PONG);
      assertThat(monitor.isStalled()).isFalse();
    }
  }

  private int countChecksUntilStalled(Runnable traffic) {
    int checkCount = 0;
    for (; checkCount < 1000 && !monitor.isStalled(); checkCount++) {
      traffic.run();
      runCheck();
    }
    return checkCount;
  }

  private Action runCheck() {
    Action action = monitor.runCheck();
    if (action == Action.SEND_PING) {
      monitor.recordSentPing();
    }
    return action;
  }

  private void readFrame(boolean isPong) {
    monitor.recordReadFrame(isPong);
    monitor.recordReadBytes();
  }
}
