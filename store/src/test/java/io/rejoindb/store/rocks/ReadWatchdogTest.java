package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadWatchdogTest {
  private final ReadWatchdog watchdog = new ReadWatchdog();

  @Test
  void measuresAReadUntilItEnds() {
    ReadWatchdog.Reader reader = watchdog.beginRead();
    assertThat(watchdog.measureBlockedNanos(100)).isZero();
    assertThat(watchdog.measureBlockedNanos(350)).isEqualTo(250);

    reader.endRead();

    assertThat(watchdog.measureBlockedNanos(400)).isZero();
    assertThat(watchdog.measureBlockedNanos(500)).isZero();
  }

  @Test
  void consecutiveReadsDoNotAddUp() {
    for (long nowNanos = 100; nowNanos < 500; nowNanos += 100) {
      ReadWatchdog.Reader reader = watchdog.beginRead();
      assertThat(watchdog.measureBlockedNanos(nowNanos)).isZero();
      reader.endRead();
    }
  }
}
