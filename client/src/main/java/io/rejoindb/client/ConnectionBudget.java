package io.rejoindb.client;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the sockets of all I/O threads of a client. Thread-safe. */
final class ConnectionBudget {
  private final AtomicInteger openCount = new AtomicInteger();
  private volatile int optionalLimit = Integer.MAX_VALUE;

  void setOptionalLimit(int connectionCount) {
    optionalLimit = connectionCount;
  }

  /** Returns whether a connection that only saves time may be opened. */
  boolean allowsOptionalConnection() {
    return openCount.get() < optionalLimit;
  }

  void addConnections(int count) {
    openCount.addAndGet(count);
  }
}
