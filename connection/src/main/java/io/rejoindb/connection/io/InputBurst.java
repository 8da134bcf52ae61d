package io.rejoindb.connection.io;

import io.rejoindb.connection.session.ClientSession;

/** The input of a connection since all its requests were last answered. */
public final class InputBurst {
  /** Less than a TCP segment. */
  private static final int MAX_SMALL_BURST_BYTES = 1_024;

  private final ClientSession session;
  private long burstBytes;
  private long startCommandCount;
  private boolean hasPipelineWrite;

  public InputBurst(ClientSession session) {
    this.session = session;
  }

  /** {@code isIdle} says whether all earlier input has been answered. */
  public void recordInput(int byteCount, boolean isIdle) {
    if (isIdle) {
      // redis-py sends a large request of a pipeline as a piece of its own.
      hasPipelineWrite &= burstBytes > MAX_SMALL_BURST_BYTES;
      burstBytes = 0;
      startCommandCount = session.getCommandCount();
    }
    burstBytes += byteCount;
  }

  public void recordWrite() {
    hasPipelineWrite = true;
  }

  /** Returns whether it is a single request, or shorter than the pieces of a long pipeline. */
  public boolean isSmall() {
    return burstBytes <= MAX_SMALL_BURST_BYTES
        || session.getCommandCount() - startCommandCount == 1;
  }

  /**
   * Returns whether a write has started in this burst, or in an earlier piece of its pipeline. Some
   * libraries repeat a whole pipeline if the connection closes before its last reply.
   */
  public boolean hasPipelineWrite() {
    return hasPipelineWrite;
  }
}
