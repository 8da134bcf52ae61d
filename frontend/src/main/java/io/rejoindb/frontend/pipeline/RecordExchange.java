package io.rejoindb.frontend.pipeline;

import static java.util.Objects.requireNonNull;

import io.rejoindb.connection.session.RequestExchange;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.routing.RequestRouter;
import io.rejoindb.resp.Reply;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The exchange of a request that only the group's leader can answer. */
public final class RecordExchange extends RequestExchange implements RequestRouter.Exchange {
  private final Request request;
  private @Nullable RequestService service;
  private @Nullable CompletableFuture<Optional<Reply>> replyCheck;

  private boolean isInTransaction;
  private boolean isRedirectionDue;

  public RecordExchange(Request request) {
    this(request, null);
  }

  public RecordExchange(Request request, @Nullable ReplyMapper replyMapper) {
    super(replyMapper);
    this.request = request;
  }

  /** Sets the service that executes the request, and reads its streamed reply. */
  public void setService(RequestService executingService) {
    service = executingService;
  }

  /** Sets a check that the reply waits for, and whose result replaces it. */
  public void setReplyCheck(CompletableFuture<Optional<Reply>> check) {
    replyCheck = check;
  }

  /** Returns what replaces {@code reply}, or null until its check has finished. */
  public @Nullable Reply checkReply(Reply reply) {
    if (replyCheck == null || reply instanceof Reply.SimpleError) {
      return reply;
    }
    return replyCheck.isDone() ? replyCheck.resultNow().orElse(reply) : null;
  }

  /** Gives the request the next number of {@code sequence}. */
  public void appendToSequence(RequestSequence sequence) {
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
  public void setInTransaction(boolean isAfterWatchOrMulti) {
    isInTransaction = isAfterWatchOrMulti;
  }

  public boolean isInTransaction() {
    return isInTransaction;
  }

  /** Makes the request get {@code MOVED} instead of being relayed to another group. */
  public void markRedirectionDue() {
    isRedirectionDue = true;
  }

  public boolean isRedirectionDue() {
    return isRedirectionDue;
  }
}
