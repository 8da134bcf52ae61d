package io.rejoindb.frontend.pipeline;

import io.rejoindb.connection.backend.Connection;

/** The input of a connection since all its requests were last answered. */
final class InputBurst {
  /** Less than a TCP segment. */
  private static final int MAX_SMALL_BURST_BYTES = 1_024;

  private final Connection connection;
  private long burstBytes;
  private long startCommandCount;

  InputBurst(Connection connection) {
    this.connection = connection;
  }

  void recordInput(int byteCount) {
    if (connection.getReplies().isIdle() && connection.getInput().isBetweenRequests()) {
      burstBytes = 0;
      startCommandCount = connection.getSession().getCommandCount();
    }
    burstBytes += byteCount;
  }

  /** Returns whether it is a single request, or shorter than the pieces of a long pipeline. */
  boolean isSmall() {
    return burstBytes <= MAX_SMALL_BURST_BYTES
        || connection.getSession().getCommandCount() - startCommandCount == 1;
  }
}
