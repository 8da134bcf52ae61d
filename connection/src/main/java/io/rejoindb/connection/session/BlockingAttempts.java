package io.rejoindb.connection.session;

import java.util.concurrent.TimeUnit;

/**
 * The attempts of a port's blocking commands, which a stop ends before it closes any connection. A
 * worker that has taken a job records it on another connection, and otherwise drops it.
 * Thread-safe.
 */
public final class BlockingAttempts {
  /** How long a client may need its other connections after it has got an element. */
  private static final long SETTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private volatile boolean isSuspended;
  private int runningCount;
  private boolean hasDelivered;
  private long deliveryNanos;

  /** Returns whether an attempt may start. If so, {@link #finishAttempt} must follow. */
  public synchronized boolean tryStartAttempt() {
    runningCount += isSuspended ? 0 : 1;
    return !isSuspended;
  }

  public synchronized void finishAttempt(boolean hasElement, long nowNanos) {
    runningCount--;
    if (hasElement) {
      hasDelivered = true;
      deliveryNanos = nowNanos;
    }
  }

  /** Lets no further attempt start. */
  public synchronized void suspendAttempts() {
    isSuspended = true;
  }

  public boolean isSuspended() {
    return isSuspended;
  }

  /** Returns whether no attempt is running, and none has recently delivered an element. */
  public synchronized boolean isSettled(long nowNanos) {
    return runningCount == 0 && (!hasDelivered || nowNanos - deliveryNanos >= SETTLE_NANOS);
  }
}
