package io.rejoindb.testbed.load;

import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Hands out permits in the order of the requests. A waiter learns of its timeout only when its turn
 * comes, so every holder must have a timeout of its own. {@link Semaphore#tryAcquire} would scan
 * all waiters at each timeout, and a generator with a backlog would never recover.
 */
final class ConnectionPermits {
  private final Semaphore semaphore;

  ConnectionPermits(int permitCount) {
    semaphore = new Semaphore(permitCount, true);
  }

  /** Returns false, without a permit, if the wait took longer than {@code timeout}. */
  boolean acquirePermit(Duration timeout) {
    long startNanos = System.nanoTime();
    semaphore.acquireUninterruptibly();
    if (System.nanoTime() - startNanos > timeout.toNanos()) {
      semaphore.release();
      return false;
    }
    return true;
  }

  void releasePermit() {
    semaphore.release();
  }
}
