package io.rejoindb.connection.io;

import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;

/** Takes memory back from a connection that holds it, or waits for it, without progress. */
public final class StallMonitor {
  /** While memory is scarce, each connection is checked this many times per stall timeout. */
  public static final int CHECKS_PER_TIMEOUT = 10;

  /** A snapshot keeps overwritten rows on the disk, so it ends even if memory is plentiful. */
  private static final int TIMEOUTS_PER_SNAPSHOT = 6;

  private final ConnectionContext context;
  private final ClientSession session;
  private final RequestReader reader;
  private final ReplyWriter writer;
  private final OutputQueue output;
  private int blockingCheckCount;

  public StallMonitor(
      ConnectionContext context,
      ClientSession session,
      RequestReader reader,
      ReplyWriter writer,
      OutputQueue output) {
    this.context = context;
    this.session = session;
    this.reader = reader;
    this.writer = writer;
    this.output = output;
  }

  /** Restarts the time for which the connection may keep others waiting for its overcommit. */
  public void recordGrant() {
    blockingCheckCount = 0;
  }

  /**
   * Ends an overdue wait for memory, refuses a paused request whose memory others need, and returns
   * whether the connection must be closed.
   *
   * @param stallNanos the time since the connection last sent or received
   */
  public boolean checkConnection(long stallNanos) {
    long timeoutNanos = context.options().stallTimeout().toNanos();
    long timeoutCount = stallNanos / timeoutNanos;
    if (reader.isWaitingForMemory()) {
      if (timeoutCount > 0) {
        reader.endWaitForMemory();
      }
      return false;
    }
    if (stallNanos >= timeoutNanos / CHECKS_PER_TIMEOUT
        && !session.isQuitting()
        && writer.isIdle()
        && reader.isWaitingForLargeRequest()
        && context.memoryBudget().hasWaiters()) {
      reader.refusePartialRequest();
      return false;
    }
    boolean isWaitingForClient = !output.isEmpty() || writer.getQueuedCount() == 0;
    boolean holdsMemory =
        isWaitingForClient && (session.getMemory().exceedsAllowance() || writer.hasPushBacklog());
    blockingCheckCount =
        holdsMemory && session.getMemory().isBlockingOthers() ? blockingCheckCount + 1 : 0;
    return blockingCheckCount > CHECKS_PER_TIMEOUT
        || (holdsMemory && timeoutCount > 0 && context.memoryBudget().isScarce())
        || (timeoutCount >= TIMEOUTS_PER_SNAPSHOT
            && isWaitingForClient
            && (writer.hasStreamedReply() || isPipelineStalled()));
  }

  /** The client may be blocked in its send. */
  private boolean isPipelineStalled() {
    return output.isExhausted() && reader.isInputFull();
  }
}
