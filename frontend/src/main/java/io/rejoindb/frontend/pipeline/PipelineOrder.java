package io.rejoindb.frontend.pipeline;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.connection.library.RefusalEnd;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.frontend.cluster.Redirections;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of the requests behind a refused or redirected write, none of which may pass
 * it. {@link RequestSequence} remembers which errors the connection has got.
 *
 * <p>RESP does not mark the end of a pipeline, and its rest may still be in transit. A refusal is
 * therefore withheld until the client pauses between two requests: whatever it has sent without
 * knowing of the refusal gets a clear error. A redirection is sent at once, and starts a refusal
 * only if this process would execute a write before the pause. The writes to moved slots are a
 * pipeline of their own, because a shared connection goes on with its other slots for ever.
 *
 * <p>No pause proves that the client has read the error. So a later request that would pass it is
 * <em>blocked</em>: it is not executed either. What follows depends on the client's {@link
 * RefusalEnd}:
 *
 * <ul>
 *   <li>{@code NEW_CONNECTION}: the connection closes, before the blocked reply where a library can
 *       safely resend, and otherwise after an error.
 *   <li>{@code NEXT_CALL}: behind a redirection, blocked requests are sent back to this replica,
 *       until a command proves that a new call has started; see {@link #tryStartCall}. Behind a
 *       refusal, a {@link ProtocolAbort} ends the connection.
 *   <li>{@code NEXT_BOUNDARY}: blocked requests fail until a command proves that the pipeline has
 *       ended; see {@link #recordBoundary} and {@link BoundaryProbe}.
 * </ul>
 *
 * <p>A client that sends no proof is aborted after some {@link BlockedCalls}.
 */
public final class PipelineOrder {
  private enum State {
    /** No reply waits for a pause. */
    ACCEPTING,
    /** A request was blocked, and its error is not yet the next reply. */
    BLOCKED,
    /** The next reply is a refusal, and waits for the pause. */
    WITHHOLDING,
    /** Like {@link #WITHHOLDING}, in a pipeline in which a request was blocked. */
    WITHHOLDING_BLOCKED;

    boolean isWithholding() {
      return this == WITHHOLDING || this == WITHHOLDING_BLOCKED;
    }

    boolean isBlocked() {
      return this == BLOCKED || this == WITHHOLDING_BLOCKED;
    }
  }

  /** What the order depends on, apart from the requests. */
  public interface Client {
    ClientProfile getProfile();

    /** Returns whether a transaction is open, or this process has executed a {@code WATCH}. */
    boolean isTransactionActive();

    /** Returns whether a request has been neither submitted nor answered. */
    boolean hasHeldRequests();

    /** Returns the {@code MOVED} to this replica for a request on {@code slot}. */
    Reply redirectToSelf(int slot);
  }

  private static final Reply TRY_AGAIN_ERROR =
      Reply.error("TRYAGAIN an earlier write of this connection was redirected");

  private static final Reply KEYLESS_READ_ERROR =
      Reply.error("NOTAPPLIED an earlier request of this pipeline was redirected");

  private final Connection connection;
  private final RequestSequence sequence;
  private final Client client;
  private final PauseDetector pauses;
  private final ProtocolAbort abort;
  private final ResendDetector resends;
  private final BlockedCalls blockedCalls;
  private final BoundaryProbe probe;

  private State state = State.ACCEPTING;

  /** The blocked request before whose reply the connection closes. */
  private @Nullable Exchange unansweredRequest;

  /** A blocked request for a slot that has returned. It stops no write to another slot. */
  private @Nullable Exchange withheldExchange;

  /** The sequence number of the exchange whose reply waits for the pause. */
  private long withheldNumber;

  /** Whether a write has got an error that libraries report, so that no later one may be resent. */
  private boolean hasReportedRefusal;

  /** Whether a request in a transaction is in the latest input. It affects no order. */
  private boolean hasReceivedTransaction;

  public PipelineOrder(
      Connection connection, RequestSequence sequence, Client client, ResendDetector resends) {
    this.connection = connection;
    this.sequence = sequence;
    this.client = client;
    pauses = new PauseDetector(connection, sequence, this::onCheck);
    abort = new ProtocolAbort(connection);
    probe = new BoundaryProbe(client::redirectToSelf);
    this.resends = resends;
    blockedCalls = new BlockedCalls(connection.getSession(), resends);
  }

  /** Returns whether a refusal awaits the end of its pipeline. */
  public boolean isWithholding() {
    return state.isWithholding();
  }

  public void recordInput() {
    hasReceivedTransaction = hasReceivedTransaction && !connection.getInput().isBetweenRequests();
    pauses.recordInput();
  }

  /** Returns whether the client may be sending a call that it would repeat after a close. */
  public boolean mayBeReceivingCall() {
    return client.getProfile().repeatsCalls() && connection.mayBeWithinPipeline();
  }

  /**
   * Takes an {@code ASKING}, {@code WATCH} or {@code MULTI}, and returns whether it proves that the
   * client has read all replies. redis-py sends these only as the first command of a call.
   */
  public boolean tryStartCall() {
    boolean isProof =
        getRefusalEnd() == RefusalEnd.NEXT_CALL
            && connection.getReplies().getQueuedCount() == 0
            && !abort.isStarted();
    if (isProof) {
      checkInvariant(!state.isWithholding(), "a withheld reply is queued", state);
      sequence.endRedirection();
      forgetErrors();
      hasReportedRefusal = false;
    }
    return isProof;
  }

  /**
   * Takes a {@code READONLY} or {@code READWRITE}. ioredis sends these when it learns of a change
   * of this replica's role. It writes each pipeline at once, so they cannot be inside one.
   */
  public void recordBoundary() {
    // No write that an error stops is in flight, so only a held one could yet pass it.
    if (getRefusalEnd() != RefusalEnd.NEXT_BOUNDARY || client.hasHeldRequests()) {
      return;
    }
    if (sequence.refusesAllWrites()) {
      state = State.ACCEPTING;
      withheldExchange = null;
      sequence.endRefusal();
    } else {
      sequence.endRedirection();
    }
    forgetErrors();
  }

  /** Takes an {@code ASKING}. */
  public void recordAsking() {
    if (probe.recordAsking()) {
      recordBoundary();
    }
  }

  /** Takes each exchange that is no request. */
  public void recordLocalExchange(boolean isTransactionOpen) {
    probe.recordLocalExchange(isTransactionOpen);
  }

  /** Takes each request. Returns an error that answers it and stops no later one, or null. */
  public @Nullable Reply recordRequest(RecordExchange request) {
    if (getRefusalEnd() == RefusalEnd.NEXT_CALL) {
      resends.recordRequest(connection.getSession(), request.getRequest());
    }
    hasReceivedTransaction |= request.isInTransaction();
    return probe.recordRequest(request) ? ProtocolAbort.ERROR : null;
  }

  /**
   * Returns whether ioredis is likely to follow a {@code MOVED} for the latest request. It reports
   * that error instead if the pipeline also has a transaction.
   */
  public boolean isRedirectionFollowed() {
    return !hasReceivedTransaction && connection.getInput().isBetweenRequests();
  }

  /** Returns the error for a write that would pass the refusal of an earlier pipeline, or null. */
  public @Nullable Reply findWriteRefusal(RecordExchange write, int slot) {
    if (abort.isStarted()) {
      return ProtocolAbort.ERROR;
    }
    Reply error = sequence.findUnreadRefusal(slot);
    return error == null ? null : blockRequest(write, slot, error, sequence.refusesAllWrites());
  }

  /** Like {@link #findWriteRefusal}, for a read that would pass a redirected write. */
  public @Nullable Reply findReadRefusal(RecordExchange read, int slot) {
    Reply error = sequence.findUnreadRedirection(slot);
    if (error == null) {
      // The resent write to a returned slot will take effect in this group.
      return slot == Request.NO_SLOT && withheldExchange != null ? KEYLESS_READ_ERROR : null;
    }
    // The rest of a redirected pipeline gets errors, like its writes.
    return sequence.areAllSlotsRedirected() && !requiresBoundary()
        ? error
        : blockRequest(read, slot, error, sequence.redirectsAllReads());
  }

  /** Returns whether the connection must close now, without the replies that are queued. */
  public boolean isCloseDue() {
    return unansweredRequest != null && connection.getReplies().isNext(unansweredRequest);
  }

  /**
   * Returns what to encode for {@code head}, the connection's oldest exchange, whose reply is
   * {@code reply}, or null if it must wait.
   */
  public @Nullable Reply finishReply(Exchange head, Reply reply) {
    Reply replacement = abort.findReplacement(head);
    if (replacement != null) {
      return replacement;
    }
    hasReportedRefusal |=
        sequence.isInOpenRefusal(head.getSequenceNumber())
            && head.mayBeWrite()
            && !RequestSequence.isRedirection(reply);
    if (head.equals(unansweredRequest) || (!abort.isStarted() && withholdsReply(head))) {
      return null;
    }
    boolean isSelfRedirection =
        reply instanceof Reply.SimpleError
            && getRefusalEnd() == RefusalEnd.NEXT_CALL
            && Redirections.haveSameTarget(reply, client.redirectToSelf(Request.NO_SLOT));
    if (!isSelfRedirection) {
      return reply;
    }
    return blockedCalls.isTryAgainDue()
        ? TRY_AGAIN_ERROR
        : Redirections.convertToAsk((Reply.SimpleError) reply);
  }

  /** Returns whether no further write may be executed, here or by another process. */
  public boolean isAborted() {
    return abort.isStarted();
  }

  /** Must be called after each pass of the connection. */
  public void scheduleCheck() {
    if (requiresBoundary() && sequence.areAllSlotsRedirected()) {
      // Another MOVED could put the rest of the pipeline ahead of its start, which is being resent.
      sequence.endRedirection();
    }
    if (state.isWithholding() || sequence.isRedirectionOpen()) {
      pauses.scheduleCheck();
    }
  }

  /** Must be called before the connection leaves its event loop. */
  public void cancelCheck() {
    pauses.cancelCheck();
  }

  public void onClosed() {
    blockedCalls.reset();
  }

  /**
   * Returns the reply of a blocked request. A close instead of that reply is unsafe within a
   * transaction, whose start libraries do not repeat, and beside writes to other slots, which were
   * executed and which they may repeat.
   */
  private Reply blockRequest(
      RecordExchange request, int slot, Reply error, boolean areAllSlotsBlocked) {
    if (!state.isBlocked() && !abort.isStarted()) {
      countBlockedCall(request);
    }
    if (blockedCalls.isLimitExceeded()
        || (getRefusalEnd() == RefusalEnd.NEXT_CALL && !isProofExpected(error))) {
      abort.startAt(request);
      return ProtocolAbort.ERROR;
    }
    state = state.isWithholding() ? State.WITHHOLDING_BLOCKED : State.BLOCKED;
    if (getRefusalEnd() == RefusalEnd.NEXT_CALL) {
      return redirectAllSlotsToSelf().apply(slot);
    }
    if (getRefusalEnd() == RefusalEnd.NEXT_BOUNDARY) {
      withheldExchange = withheldExchange == null ? request : withheldExchange;
      return probe.probeBlockedRequest(request, slot);
    }
    if (!areAllSlotsBlocked) {
      withheldExchange = withheldExchange == null ? request : withheldExchange;
    } else if (getRefusalEnd() == RefusalEnd.NEW_CONNECTION
        && unansweredRequest == null
        && !request.isInTransaction()) {
      unansweredRequest = request;
      connection.getSession().quit();
    }
    return error;
  }

  private void countBlockedCall(RecordExchange firstRequest) {
    if (getRefusalEnd() == RefusalEnd.NEXT_CALL) {
      blockedCalls.expectResend(firstRequest.getRequest());
      blockedCalls.countCall();
    } else if (getRefusalEnd() == RefusalEnd.NEXT_BOUNDARY) {
      blockedCalls.countCall();
    }
  }

  /**
   * Returns whether a request that is blocked by {@code error} may get {@code ASK}. Its resend
   * would pass a reported refusal.
   */
  private boolean isProofExpected(Reply error) {
    return RequestSequence.isRedirection(error) && !hasReportedRefusal;
  }

  private IntFunction<Reply> redirectAllSlotsToSelf() {
    sequence.addSlotRedirection(Request.NO_SLOT, client::redirectToSelf);
    return client::redirectToSelf;
  }

  private boolean withholdsReply(Exchange head) {
    if (!head.equals(withheldExchange) && !sequence.isInOpenRefusal(head.getSequenceNumber())) {
      return false;
    }
    withheldNumber = head.getSequenceNumber();
    if (!state.isWithholding()) {
      state = state.isBlocked() ? State.WITHHOLDING_BLOCKED : State.WITHHOLDING;
      pauses.restartCounts();
      pauses.scheduleCheck();
    }
    if (state.isBlocked()
        && getRefusalEnd() == RefusalEnd.NEXT_CALL
        && blockedCalls.allowsImmediateReply()
        && !connection.getInput().hasInput()
        && connection.getInput().isBetweenRequests()) {
      // The rest of the call, if any, will be blocked too.
      endWithholding(false);
      return false;
    }
    // Undecoded input waits for the memory of the earlier exchanges.
    return !connection.getInput().hasInput() && !pauses.isSilent();
  }

  private void onCheck() {
    // A library that uses a connection for one call at a time pauses at the end of each.
    boolean isOverdue = pauses.isPauseOverdue() && getRefusalEnd() != RefusalEnd.NEXT_CALL;
    boolean hasPaused = pauses.hasPaused();
    if (state.isWithholding() && (hasPaused || isOverdue)) {
      endWithholding(hasPaused);
    } else if (!state.isWithholding() && (hasPaused || pauses.haveMovedSlotsPaused())) {
      sequence.endRedirection();
    }
    if (hasPaused) {
      abortIdleConnection();
    }
    connection.advance();
  }

  /** Lets the library replace the connection now, while that is unlikely to fail a call. */
  private void abortIdleConnection() {
    if (abort.isStarted() || client.isTransactionActive()) {
      return;
    }
    connection.getReplies().encodeReadyReplies(connection.getLoop());
    if (connection.getReplies().getQueuedCount() > 0) {
      return;
    }
    if (getRefusalEnd() == RefusalEnd.NEXT_CALL
        && hasReportedRefusal
        && connection.getSession().getVersion() == RespVersion.RESP2) {
      // With RESP3, redis-py takes unread input for a push message, and keeps the connection.
      abort.sendUnsolicitedError();
    }
  }

  private void endWithholding(boolean hasPaused) {
    boolean wasBlocked = state.isBlocked();
    state = State.ACCEPTING;
    withheldExchange = null;
    if (wasBlocked && getRefusalEnd() == RefusalEnd.NEXT_CALL) {
      redirectAllSlotsToSelf();
    }
    if (sequence.isInOpenRefusal(withheldNumber)) {
      sequence.endRefusal();
    } else {
      // Writes to other slots may be in flight, and one of them may yet be refused.
      sequence.endRedirection();
    }
    // Without a pause, no later write is known to be outside the pipeline.
    if (getRefusalEnd() == RefusalEnd.NEW_CONNECTION
        && (!hasPaused || (wasBlocked && !client.isTransactionActive()))) {
      connection.getSession().quit();
    }
  }

  private void forgetErrors() {
    sequence.clearEndedRefusals();
    blockedCalls.reset();
  }

  /** Returns whether only {@link #recordBoundary} lets the connection write to any slot again. */
  private boolean requiresBoundary() {
    return getRefusalEnd() == RefusalEnd.NEXT_BOUNDARY && sequence.refusesAllWrites();
  }

  private RefusalEnd getRefusalEnd() {
    return client.getProfile().getRefusalEnd();
  }
}
