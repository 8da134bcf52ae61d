package io.rejoindb.frontend.pipeline;

import io.rejoindb.frontend.cluster.Redirections;
import io.rejoindb.resp.Reply;
import java.util.function.IntFunction;

/**
 * Makes ioredis mark the end of a pipeline. A blocked request gets {@code ASK} to this replica, and
 * the library resends it behind {@code ASKING}, which it never puts inside a pipeline. The resend
 * may belong to the pipeline with the error, so it fails.
 */
final class BoundaryProbe {
  private final IntFunction<Reply> selfRedirection;

  // The resends that have not arrived. A replica read also follows ASKING, and can pass for one.
  private int pendingReadCount;
  private int pendingWriteCount;

  private boolean isAskingExchange;
  private boolean isBehindAsking;

  /** {@code selfRedirection} returns the {@code MOVED} to this replica for a slot. */
  BoundaryProbe(IntFunction<Reply> selfRedirection) {
    this.selfRedirection = selfRedirection;
  }

  /** Returns the reply to a blocked request. */
  Reply probeBlockedRequest(RecordExchange request, int slot) {
    addPendingResends(request, 1);
    return Redirections.convertToAsk((Reply.SimpleError) selfRedirection.apply(slot));
  }

  /** Takes an {@code ASKING} that is being interpreted. Returns whether a resend is pending. */
  boolean recordAsking() {
    isAskingExchange = true;
    return pendingReadCount + pendingWriteCount > 0;
  }

  /** Takes each exchange that is no request. One {@code ASKING} covers a whole transaction. */
  void recordLocalExchange(boolean isTransactionOpen) {
    isBehindAsking = isAskingExchange || (isBehindAsking && isTransactionOpen);
    isAskingExchange = false;
  }

  /** Takes each request, and returns whether it is the resend of a blocked one. */
  boolean recordRequest(RecordExchange request) {
    boolean isResend =
        isBehindAsking && (request.isWrite() ? pendingWriteCount : pendingReadCount) > 0;
    isBehindAsking = false;
    if (isResend) {
      addPendingResends(request, -1);
    }
    return isResend;
  }

  private void addPendingResends(RecordExchange request, int count) {
    pendingWriteCount += request.isWrite() ? count : 0;
    pendingReadCount += request.isWrite() ? 0 : count;
  }
}
