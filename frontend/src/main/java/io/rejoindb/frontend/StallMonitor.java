package io.rejoindb.frontend;

/** Takes memory back from a connection that holds it, or waits for it, without progress. */
final class StallMonitor {
  /** While memory is scarce, each connection is checked this many times per stall timeout. */
  static final int CHECKS_PER_TIMEOUT = 10;

  /** A snapshot keeps overwritten rows on the disk, so it ends even if memory is plentiful. */
  private static final int TIMEOUTS_PER_SNAPSHOT = 6;

  private final ClientState client;
  private final RequestReader reader;
  private final ReplyWriter writer;
  private final OutputQueue output;
  private int blockingCheckCount;

  StallMonitor(ClientState client, RequestReader reader, ReplyWriter writer, OutputQueue output) {
    this.client = client;
    this.reader = reader;
    this.writer = writer;
    this.output = output;
  }

  /** Restarts the time for which the connection may keep others waiting for its overdraft. */
  void recordGrant() {
    blockingCheckCount = 0;
  }

  /**
   * Ends an overdue wait for memory, refuses a paused request whose memory others need, and returns
   * whether the connection must be closed.
   *
   * @param stallNanos the time since the connection last sent or received
   */
  boolean checkConnection(long stallNanos) {
    long timeoutNanos = client.context.options().stallTimeout().toNanos();
    long timeoutCount = stallNanos / timeoutNanos;
    if (reader.isWaitingForMemory()) {
      if (timeoutCount > 0) {
        reader.endWaitForMemory();
      }
      return false;
    }
    if (stallNanos >= timeoutNanos / CHECKS_PER_TIMEOUT
        && !client.isQuitting
        && writer.isIdle()
        && reader.isWaitingForLargeRequest()
        && client.context.memoryBudget().hasWaiters()) {
      reader.refusePartialRequest();
      return false;
    }
    boolean isWaitingForClient = !output.isEmpty() || writer.getQueuedCount() == 0;
    boolean holdsMemory = isWaitingForClient && client.memory.exceedsAllowance();
    blockingCheckCount =
        holdsMemory && client.memory.isBlockingOthers() ? blockingCheckCount + 1 : 0;
    return blockingCheckCount > CHECKS_PER_TIMEOUT
        || (holdsMemory && timeoutCount > 0 && client.context.memoryBudget().isScarce())
        || (timeoutCount >= TIMEOUTS_PER_SNAPSHOT
            && isWaitingForClient
            && writer.hasStreamedReply());
  }
}
