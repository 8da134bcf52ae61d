package io.rejoindb.frontend.pipeline;

import io.rejoindb.frontend.cluster.Redirections;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes ioredis mark the end of a pipeline. A request gets {@code ASK} to this replica, and the
 * library resends it behind {@code ASKING}, which it never puts inside a pipeline.
 *
 * <ul>
 *   <li>The resend of a blocked request may belong to the pipeline with the error, so it fails.
 *   <li>The probe of a slot covers all its requests until {@code ASKING}. Nothing follows the last
 *       of their resends in its pipeline, so that one may be redirected.
 * </ul>
 */
final class BoundaryProbe {
  private final IntFunction<Reply> selfRedirection;

  // The resends that have not arrived. A replica read also follows ASKING, and can pass for one.
  private int pendingReadCount;
  private int pendingWriteCount;

  /** If so, a write is not the last resend, even if a replica read has passed for that read. */
  private boolean isLastResendARead;

  private boolean failsResends;
  private int probedSlot = Request.NO_SLOT;
  private boolean isAskingExchange;
  private boolean isBehindAsking;

  /** {@code selfRedirection} returns the {@code MOVED} to this replica for a slot. */
  BoundaryProbe(IntFunction<Reply> selfRedirection) {
    this.selfRedirection = selfRedirection;
  }

  boolean hasPendingResends() {
    return pendingReadCount + pendingWriteCount > 0;
  }

  /** Returns the reply to a blocked request. */
  Reply probeBlockedRequest(RecordExchange request, int slot) {
    failsResends = true;
    return createAsk(request, slot);
  }

  /** Starts the probe of the slot of {@code request}, and returns that request's reply. */
  Reply probeSlot(RecordExchange request) {
    probedSlot = request.getRequest().getKeySlot();
    return createAsk(request, probedSlot);
  }

  /** Must be called when an error is forgotten that a pending resend may be behind. */
  void failPendingResends() {
    failsResends = hasPendingResends();
  }

  /**
   * Takes an {@code ASKING} that is being interpreted. Returns whether a blocked request has got
   * it.
   */
  boolean recordAsking() {
    isAskingExchange = true;
    probedSlot = Request.NO_SLOT;
    return failsResends;
  }

  /** Takes each exchange that is no request. One {@code ASKING} covers a whole transaction. */
  void recordLocalExchange(boolean isTransactionOpen) {
    isBehindAsking = isAskingExchange || (isBehindAsking && isTransactionOpen);
    isAskingExchange = false;
  }

  /** Takes each request. Returns an error that answers it, or null. */
  @Nullable Reply recordRequest(RecordExchange exchange) {
    boolean isResend =
        isBehindAsking && (exchange.isWrite() ? pendingWriteCount : pendingReadCount) > 0;
    isBehindAsking = false;
    if (isResend) {
      return recordResend(exchange);
    }
    Request request = exchange.getRequest();
    if (probedSlot == Request.NO_SLOT || request.getKeySlot() != probedSlot) {
      return null;
    }
    if (!request.listCommands().isEmpty()) {
      return createAsk(exchange, probedSlot);
    }
    // The library would resend a transaction without its WATCH.
    request.getPosition().markRefused(ProtocolAbort.ERROR);
    return request.isWrite() ? ProtocolAbort.ERROR : null;
  }

  private @Nullable Reply recordResend(RecordExchange request) {
    addPendingResends(request, -1);
    if (failsResends) {
      failsResends = hasPendingResends();
      return ProtocolAbort.ERROR;
    }
    request.setLastOfPipeline(!hasPendingResends() && !(request.isWrite() && isLastResendARead));
    return null;
  }

  private Reply createAsk(RecordExchange request, int slot) {
    addPendingResends(request, 1);
    isLastResendARead = !request.isWrite();
    return Redirections.convertToAsk((Reply.SimpleError) selfRedirection.apply(slot));
  }

  private void addPendingResends(RecordExchange request, int count) {
    pendingWriteCount += request.isWrite() ? count : 0;
    pendingReadCount += request.isWrite() ? 0 : count;
  }
}
