package io.rejoindb.client;

import java.util.concurrent.TimeUnit;

/** A server has closed its connection at {@code nanos}, with a call in flight. */
record ServerLoss(ServerAddress address, long nanos) {
  /** Servers that end closer together have a common fault, such as the loss of their zone. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * Returns whether a call that was in flight at {@code earlier} and at this loss may be their
   * cause.
   *
   * @param lastReadNanos when this server has last sent anything
   */
  boolean repeats(ServerLoss earlier, long lastReadNanos) {
    return !address.equals(earlier.address)
        && lastReadNanos - earlier.nanos > 0
        && nanos - earlier.nanos >= MIN_INTERVAL_NANOS;
  }
}
