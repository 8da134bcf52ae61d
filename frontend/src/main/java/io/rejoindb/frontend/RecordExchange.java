package io.rejoindb.frontend;

import static java.util.Objects.requireNonNull;

import io.rejoindb.connection.session.RequestExchange;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.routing.RequestRouter;
import io.rejoindb.resp.Reply;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The exchange of a request that only the group's leader can answer. */
final class RecordExchange extends RequestExchange implements RequestRouter.Exchange {
  private final Request request;
  private @Nullable RequestService service;

  private boolean isInTransaction;
  private boolean isRedirectedToSelf;
  private boolean isResent;
  private boolean precedesResend;

  RecordExchange(Request request) {
    this(request, null);
  }

  RecordExchange(Request request, @Nullable ReplyMapper replyMapper) {
    super(replyMapper);
    this.request = request;
  }

  /** Sets the service that executes the request, and reads its streamed reply. */
  void setService(RequestService executingService) {
    service = executingService;
  }

  /** Gives the request the next number of {@code sequence}. */
  void appendToSequence(RequestSequence sequence) {
    setSequenceNumber(sequence.addRequest(request));
  }

  @Override
  public Request getRequest() {
    return request;
  }

  @Override
  public boolean isWrite() {
    return request.isWrite();
  }

  /** A feed request waits on purpose. */
  @Override
  public boolean isMeasured() {
    return request.findFeedRequest() == null;
  }

  @Override
  public boolean hasStreamedReply() {
    return request.hasStreamedReply();
  }

  @Override
  public CompletableFuture<Boolean> encodeSlice(Runnable encoding) {
    return requireNonNull(service).encodeSlice(request, encoding);
  }

  @Override
  protected @Nullable Reply findDataReply() {
    return request.isDone() && request.getOutcome() == Request.Outcome.REPLIED
        ? request.getReply()
        : null;
  }

  @Override
  protected void releaseMemory(Reservation memory) {
    request.release(memory);
  }

  /** Records whether the command came after {@code WATCH} or {@code MULTI}. */
  void setInTransaction(boolean isAfterWatchOrMulti) {
    isInTransaction = isAfterWatchOrMulti;
  }

  boolean isInTransaction() {
    return isInTransaction;
  }

  void markRedirectedToSelf() {
    isRedirectedToSelf = true;
  }

  /** Returns whether the reply is an {@code ASK} of {@link SelfRedirects}. */
  boolean isRedirectedToSelf() {
    return isRedirectedToSelf;
  }

  void markResent() {
    isResent = true;
  }

  /** Returns whether the command answers an {@code ASK} of {@link SelfRedirects}. */
  boolean isResent() {
    return isResent;
  }

  void setPrecedesResend(boolean isAheadOfResend) {
    precedesResend = isAheadOfResend;
  }

  /** Returns whether a close before this reply would drop that of an executed resend. */
  boolean precedesResend() {
    return precedesResend;
  }
}
