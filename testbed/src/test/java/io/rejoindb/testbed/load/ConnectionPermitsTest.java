package io.rejoindb.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ConnectionPermitsTest {
  private static final int WAITER_COUNT = 100_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A scan of the waiters at each timeout takes minutes. */
  @Test
  void failsALargeBacklogQuicklyAndKeepsThePermit() throws InterruptedException {
    var permits = new ConnectionPermits(1);
    assertThat(permits.acquirePermit(Duration.ofMinutes(1))).isTrue();
    var started = new CountDownLatch(WAITER_COUNT);
    var finished = new CountDownLatch(WAITER_COUNT);
    var timeoutCount = new AtomicInteger();
    for (int index = 0; index < WAITER_COUNT; index++) {
      Thread.startVirtualThread(() -> {
        started.countDown();
        if (permits.acquirePermit(TIMEOUT)) {
          permits.releasePermit();
        } else {
          timeoutCount.incrementAndGet();
        }
        finished.countDown();
      });
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(45);
    started.await();
    Thread.sleep(TIMEOUT.multipliedBy(2));

    permits.releasePermit();

    assertThat(finished.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)).isTrue();
    assertThat(timeoutCount).hasValueGreaterThan(WAITER_COUNT / 2);
    assertThat(permits.acquirePermit(Duration.ofMinutes(1))).isTrue();
  }
}
