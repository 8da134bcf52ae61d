package io.rejoindb.frontend.pipeline;

import io.rejoindb.frontend.cluster.Redirections;
import io.rejoindb.resp.Reply;

/**
 * Makes ioredis mark the end of a pipeline. A blocked request gets {@code ASK} to this replica, and
 * the library resends it behind {@code ASKING}, which it never puts inside a pipeline. The resend
 * may belong to the pipeline with the error, so it fails.
 */
final class BoundaryProbe {
  private boolean hasProbed;

  /** A replica read also follows {@code ASKING}, so only this many reads are resends of probes. */
  private int pendingReadCount;

  private boolean isAskingExchange;
  private boolean isBehindAsking;

  /** Returns the reply to a blocked request, given its {@code MOVED} to this replica. */
  Reply createProbe(RecordExchange request, Reply selfRedirection) {
    hasProbed = true;
    pendingReadCount += request.isWrite() ? 0 : 1;
    return Redirections.convertToAsk((Reply.SimpleError) selfRedirection);
  }

  /** Takes an {@code ASKING} that is being interpreted. Returns whether a probe preceded it. */
  boolean recordAsking() {
    isAskingExchange = hasProbed;
    return hasProbed;
  }

  /** Takes each exchange that is no request. One {@code ASKING} covers a whole transaction. */
  void recordLocalExchange(boolean isTransactionOpen) {
    isBehindAsking = isAskingExchange || (isBehindAsking && isTransactionOpen);
    isAskingExchange = false;
  }

  /** Takes each request, and returns whether it is the resend of a probe. */
  boolean recordRequest(RecordExchange request) {
    boolean isResend = isBehindAsking && (request.isWrite() || pendingReadCount > 0);
    pendingReadCount -= isResend && !request.isWrite() ? 1 : 0;
    isBehindAsking = false;
    return isResend;
  }
}
