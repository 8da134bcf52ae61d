package io.rejoindb.testbed.load;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Sends requests at Poisson-distributed times. A thread that is late sends at once and keeps the
 * original schedule, so that a pause of the generator or the system shows as latency.
 */
final class OpenLoopDriver implements Driver {
  private static final double MAX_RATE_PER_THREAD = 100_000;

  private final RequestExecutor executor;
  private final Supplier<Request> requests;
  private final CountDownLatch completion = new CountDownLatch(1);

  /** Outstanding requests plus running threads. */
  private final AtomicLong pendingCount = new AtomicLong();

  private volatile boolean isStopped;

  private OpenLoopDriver(RequestExecutor executor, Supplier<Request> requests) {
    this.executor = executor;
    this.requests = requests;
  }

  static Driver start(RequestExecutor executor, double rate, Supplier<Request> requests) {
    var driver = new OpenLoopDriver(executor, requests);
    int threadCount = (int) Math.ceil(rate / MAX_RATE_PER_THREAD);
    driver.pendingCount.set(threadCount);
    for (int index = 0; index < threadCount; index++) {
      Thread.ofPlatform()
          .name("load-" + index)
          .daemon()
          .start(() -> driver.sendUntilStopped(1e9 * threadCount / rate));
    }
    return driver;
  }

  @Override
  public void requestStop() {
    isStopped = true;
  }

  @Override
  public void awaitCompletion() throws InterruptedException {
    completion.await();
  }

  private void sendUntilStopped(double meanIntervalNanos) {
    try {
      long intendedNanos = HistoryClock.getNanos();
      while (!isStopped) {
        long remainingNanos = intendedNanos - HistoryClock.getNanos();
        if (remainingNanos > 0) {
          LockSupport.parkNanos(remainingNanos);
          continue;
        }
        Request request = requests.get();
        pendingCount.incrementAndGet();
        executor.executeScheduled(request, intendedNanos, _ -> decrementPendingCount());
        intendedNanos +=
            Math.round(meanIntervalNanos * ThreadLocalRandom.current().nextExponential());
      }
    } finally {
      decrementPendingCount();
    }
  }

  private void decrementPendingCount() {
    if (pendingCount.decrementAndGet() == 0) {
      completion.countDown();
    }
  }
}
