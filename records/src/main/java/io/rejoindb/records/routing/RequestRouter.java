package io.rejoindb.records.routing;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.ActiveSession;
import io.rejoindb.records.execution.RecordPipeline;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.execution.RollbackRecorder;
import io.rejoindb.records.execution.session.CommittedState;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.records.request.ClientWatermark;
import io.rejoindb.records.request.ReplyMemoryTimer;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Routes one connection's requests for this replica's group. It executes them while this process
 * leads, forwards or redirects them when another leader serves, and holds them in between.
 *
 * <p>A request that the record service gives back was not applied, and is held again. Requests
 * never change order. A router belongs to one event loop; a connection that moves gets a new one.
 */
public final class RequestRouter<E extends RequestRouter.Exchange>
    implements RecordPipeline.Listener {
  private static final long PROOF_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RESUBMIT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  public static final Reply SHUTDOWN_ERROR =
      Reply.error("NOTAPPLIED this replica is shutting down");
  private static final Reply SLOT_MOVING_ERROR =
      Reply.error("NOTAPPLIED the slot is moving between groups");
  private static final Reply SHUTDOWN_UNKNOWN_ERROR =
      Reply.error("UNKNOWNOUTCOME this replica shut down before the write committed");

  /** A request, and the place of its reply in the connection's output. */
  public interface Exchange {
    Request getRequest();

    /** Answers with {@code reply}, whatever becomes of the request. */
    void setReply(Reply reply);

    default RespVersion getVersion() {
      return RespVersion.RESP2;
    }
  }

  /** What a router needs from its connection. */
  public interface Connection<E> extends RecordPipeline.Listener {
    /**
     * Returns whether a deferred request now has its memory. If not, progress follows when it may.
     */
    boolean reserveReplyMemory(E exchange);

    /** Precedes the execution of each request in this process. */
    default void onRequestSubmitted() {}

    /**
     * Returns the answer to a request for {@code slot}, which this group does not own.
     *
     * @param owner the owner as far as this group's log tells, or null if it tells nothing
     */
    default Reply redirectToGroup(int slot, @Nullable GroupId owner) {
      return Reply.error("NOTAPPLIED this group does not own slot " + slot);
    }

    /** Returns the error for a write to {@code slot} that must not be executed, or null. */
    default @Nullable Reply findWriteRefusal(E exchange, int slot) {
      return null;
    }

    /** Like {@link #findWriteRefusal}, for a read. */
    default @Nullable Reply findReadRefusal(E exchange, int slot) {
      return null;
    }

    /** Returns the answer to a read that {@code redirection} sends to another process. */
    default Reply adaptReadRedirection(Request read, Reply redirection) {
      return redirection;
    }

    /** Like {@link #adaptReadRedirection}, for a write. */
    default Reply adaptWriteRedirection(Request write, Reply redirection) {
      return redirection;
    }

    /**
     * Returns the result of {@link Forwarder#findStream}, if the connection's requests may be
     * forwarded.
     */
    default @Nullable ForwardingStream findForwardingStream() {
      return null;
    }

    default GroupRelay<E> getRelay() {
      return new GroupRelay<>() {};
    }
  }

  private final RequestService service;
  private final TaskLoop loop;
  private final LeaderLocator locator;
  private final RequestSequence sequence;
  private final SessionCheck sessionCheck;
  private final Connection<E> connection;
  private final GroupRelay<E> relay;
  private final RecordPipeline pipeline;
  private final ReplyMemoryTimer memoryTimer;

  // In the order of arrival: rejected, then submitted, then held.
  private final ArrayDeque<E> rejected = new ArrayDeque<>(0);
  private final ArrayDeque<E> submitted = new ArrayDeque<>(4);
  private final ArrayDeque<E> held = new ArrayDeque<>(0);

  /** Is set while the submitted requests are forwarded ones. */
  private @Nullable ForwardingStream activeStream;

  private @Nullable IntFunction<Reply> refusal;
  private TaskLoop.@Nullable ScheduledTask holdTimer;
  private boolean isHoldOver;
  private boolean isSubmissionPaused;
  private boolean isSlotPollScheduled;
  private boolean isClosed;

  public RequestRouter(
      RequestService service,
      TaskLoop loop,
      LeaderLocator locator,
      RequestSequence sequence,
      SessionCheck sessionCheck,
      Connection<E> connection) {
    this.service = service;
    this.loop = loop;
    this.locator = locator;
    this.sequence = sequence;
    this.sessionCheck = sessionCheck;
    this.connection = connection;
    relay = connection.getRelay();
    pipeline = new RecordPipeline(service, loop, this);
    memoryTimer = new ReplyMemoryTimer(loop, this::onProgress);
  }

  /** Adds {@code exchange}, whose request is the latest of the connection's sequence. */
  public void addExchange(E exchange) {
    if (exchange.getRequest().refuseIfBehindRefusal()) {
      return;
    }
    if (held.isEmpty()
        && canSubmit()
        && isExecutable(exchange)
        && !relay.isBehindRelayedRequest(exchange)) {
      submit(exchange);
    } else {
      held.add(exchange);
    }
  }

  /** Submits or answers the held requests if that has become possible. */
  public void routeHeldRequests() {
    collectFinishedRequests();
    if (held.isEmpty()) {
      if (submitted.isEmpty()) {
        cancelHoldTimer();
      }
      return;
    }
    ActiveSession session = service.getActiveSession();
    if (session != null) {
      sessionCheck.acceptIfReached(session.context);
    }
    if (canSubmit()) {
      submitHeldRequests();
      return;
    }
    if (forwardHeldRequests()) {
      cancelHoldTimer();
      return;
    }
    // Requests in flight may yet come back. They go first, and so do their redirections.
    if (refusal == null && submitted.isEmpty()) {
      refusal = findRefusal();
    }
    if (refusal != null) {
      ForwardingStream stream = connection.findForwardingStream();
      if (stream != null) {
        stream.end();
      }
      refuseAll(held, refusal);
      cancelHoldTimer();
    } else {
      startHolding();
    }
  }

  /** Hands the submitted requests to the record service as one batch, and resumes paused reads. */
  public void flush() {
    pipeline.flush();
  }

  /**
   * Lets later requests be executed again after a refusal. Until then they get the same refusal, so
   * that none overtakes a request that the client must send again.
   */
  public void endRefusal() {
    refusal = null;
  }

  /** Returns whether a refusal lasts, which a new router would not know of. */
  public boolean isRefusing() {
    return refusal != null;
  }

  public boolean hasHeldRequests() {
    return !held.isEmpty();
  }

  /** Returns whether another process may yet execute a request, even after {@link #close}. */
  public boolean hasForwardedRequests() {
    return activeStream != null;
  }

  /** Returns whether no request is unfinished and no callback is due. */
  public boolean isIdle() {
    return submitted.isEmpty() && held.isEmpty() && !isSubmissionPaused && !isSlotPollScheduled;
  }

  /** Redirects the reads in flight if another member leads. Only {@link #close} may follow. */
  public void redirectUnfinishedReads() {
    IntFunction<Reply> redirection = submitted.isEmpty() ? null : locator.findRedirection();
    if (redirection == null) {
      return;
    }
    ArrayDeque<E> reads = new ArrayDeque<>();
    for (int count = submitted.size(); count > 0; count--) {
      E exchange = submitted.remove();
      Request request = exchange.getRequest();
      (request.isWrite() || request.isDone() ? submitted : reads).add(exchange);
    }
    refuseAll(reads, redirection);
    submitted.addAll(reads);
  }

  /** Answers every unfinished request with an error, and ignores the record service from now on. */
  public void close() {
    isClosed = true;
    memoryTimer.cancel();
    cancelHoldTimer();
    for (E exchange : submitted) {
      Request request = exchange.getRequest();
      if (!request.isDone() || request.getOutcome() != Request.Outcome.REPLIED) {
        exchange.setReply(
            request.isWrite() && !request.isDone() ? SHUTDOWN_UNKNOWN_ERROR : SHUTDOWN_ERROR);
      }
    }
    submitted.clear();
    refuseAll(rejected, _ -> SHUTDOWN_ERROR);
    refuseAll(held, _ -> SHUTDOWN_ERROR);
    // Paused reads must complete, to release their memory.
    pipeline.flush();
  }

  @Override
  public void onProgress() {
    if (!isClosed) {
      connection.onProgress();
    }
  }

  @Override
  public boolean canAcceptReplies() {
    return isClosed || connection.canAcceptReplies();
  }

  private boolean canSubmit() {
    return refusal == null
        && activeStream == null
        && rejected.isEmpty()
        && !isSubmissionPaused
        && sessionCheck.hasPassed()
        && service.findSession() != null;
  }

  private boolean isExecutable(E exchange) {
    return findRoute(exchange.getRequest()) instanceof SlotRoute.Execute;
  }

  /**
   * A new leader submits requests before it has read which slots it owns. That would take a slot
   * that the connection has redirected for one that has returned, and close the connection.
   */
  private SlotRoute findRoute(Request request) {
    ActiveSession session = service.getActiveSession();
    boolean awaitsOwnership =
        session != null
            && session.executor.findOwnership() == null
            && !sequence.redirectsAllReads()
            && sequence.findUnreadRedirection(request.getKeySlot()) != null;
    return awaitsOwnership ? SlotRoute.AWAIT_MOVE : SlotRoute.findRoute(session, request);
  }

  private void submitHeldRequests() {
    boolean canRedirect = false;
    boolean hasTimedOut = false;
    for (E next; canSubmit() && (next = held.peek()) != null; held.remove()) {
      Request request = next.getRequest();
      if (request.refuseIfBehindRefusal()) {
        continue;
      }
      switch (findRoute(request)) {
        case SlotRoute.Execute _ -> {
          if (relay.isBehindRelayedRequest(next)) {
            cancelHoldTimer();
            return;
          }
          if (!request.needsReplyMemory() || connection.reserveReplyMemory(next)) {
            submit(next);
          } else if (request.getReplyMemory().isWaiting() && memoryTimer.checkTimeout(request)) {
            request.endWaitForReplyMemory();
          } else {
            cancelHoldTimer();
            return;
          }
          memoryTimer.cancel();
        }
        case SlotRoute.Hold hold
            when hold.equals(SlotRoute.AWAIT_MOVE) && sequence.isMultiplexed() ->
            request.completeWithError(SLOT_MOVING_ERROR);
        case SlotRoute.Hold(Reply timeoutError) -> {
          if (!isHoldOver) {
            pollSlot();
            return;
          }
          request.completeWithError(timeoutError);
          hasTimedOut = true;
        }
        case SlotRoute.Redirect(GroupId owner) -> {
          // An earlier request for the slot may yet be refused, which must stop this one.
          canRedirect = canRedirect || submitted.stream().allMatch(this::isExecutable);
          if (!canRedirect || !tryRouteToGroup(next, owner)) {
            return;
          }
        }
      }
    }
    if (hasTimedOut || submitted.isEmpty()) {
      cancelHoldTimer();
    }
  }

  /**
   * A freeze lasts a few milliseconds, and concerns few connections, so none is notified of its
   * end.
   */
  private void pollSlot() {
    startHolding();
    if (!isSlotPollScheduled) {
      isSlotPollScheduled = true;
      loop.scheduleTask(
          RESUBMIT_DELAY_NANOS,
          () -> {
            isSlotPollScheduled = false;
            onProgress();
          });
    }
  }

  /** Returns false if the request must wait for a relayed one, which may yet be refused. */
  private boolean tryRouteToGroup(E exchange, @Nullable GroupId owner) {
    GroupRelay.Route route = relay.selectRoute(exchange);
    if (route != GroupRelay.Route.RELAY && relay.isBehindRelayedRequest(exchange)) {
      return false;
    }
    if (route != GroupRelay.Route.REDIRECT && refuseIfBehindUnreadError(exchange)) {
      return true;
    }
    if (route == GroupRelay.Route.RELAY) {
      relay.relayRequest(exchange);
      return true;
    }
    Request request = exchange.getRequest();
    IntFunction<Reply> replyForSlot = slot -> connection.redirectToGroup(slot, owner);
    Reply reply = replyForSlot.apply(request.getKeySlot());
    if (RequestSequence.isRedirection(reply) && route == GroupRelay.Route.REDIRECT) {
      request.getPosition().markSlotRedirected(request.getKeySlot(), replyForSlot);
    } else if (RequestSequence.isRedirection(reply)) {
      sequence.addSlotRedirection(request.getKeySlot(), replyForSlot);
    }
    answerWithError(exchange, reply);
    return true;
  }

  /** Returns whether no request is held any more. */
  private boolean forwardHeldRequests() {
    ForwardingStream stream =
        submitted.isEmpty() ? connection.findForwardingStream() : activeStream;
    if (stream == null || refusal != null || sessionCheck.findError() != null) {
      return false;
    }
    for (E next; (next = held.peek()) != null; held.remove()) {
      if (next.getRequest().refuseIfBehindRefusal()) {
        continue;
      }
      if (next.getRequest().getPosition().findEarlierRedirection(next.getRequest().getKeySlot())
              != null
          || isBehindUnreadRefusal(next.getRequest())
          || relay.isBehindRelayedRequest(next)
          || !stream.tryForward(next, loop, this)) {
        return false;
      }
      activeStream = stream;
      submitted.add(next);
    }
    return true;
  }

  private boolean isBehindUnreadRefusal(Request request) {
    return request.isWrite()
        ? sequence.findUnreadRefusal(request.getKeySlot()) != null
        : sequence.findUnreadRedirection(request.getReadSlot()) != null;
  }

  private boolean refuseIfBehindUnreadError(E exchange) {
    return exchange.getRequest().isWrite()
        ? refuseIfBehindUnreadRefusal(exchange)
        : refuseReadIfBehindRedirection(exchange);
  }

  private void submit(E exchange) {
    if (refuseIfBehindUnreadError(exchange)) {
      return;
    }
    if (submitted.isEmpty()) {
      sequence.endDeferral();
    }
    submitted.add(exchange);
    connection.onRequestSubmitted();
    pipeline.submit(exchange.getRequest());
  }

  private boolean refuseReadIfBehindRedirection(E exchange) {
    Reply error = connection.findReadRefusal(exchange, exchange.getRequest().getReadSlot());
    if (error == null) {
      return false;
    }
    if (sequence.redirectsAllReads() && RequestSequence.isRedirection(error)) {
      Request read = exchange.getRequest();
      read.getPosition().markReadRedirected(read.getSlot(), sequence.getLastRedirection());
    }
    answerWithError(exchange, error);
    return true;
  }

  private boolean refuseIfBehindUnreadRefusal(E exchange) {
    Request request = exchange.getRequest();
    Reply error = request.getPosition().findEarlierRedirection(request.getKeySlot());
    if (error == null || !sequence.areAllSlotsRedirected()) {
      Reply unreadError = connection.findWriteRefusal(exchange, request.getKeySlot());
      error = unreadError == null ? error : unreadError;
    }
    if (error == null) {
      return false;
    }
    if (!RequestSequence.isRedirection(error)) {
      request.completeWithError(error);
    } else if (sequence.refusesAllWrites()) {
      // The writes behind it then get redirections too, which libraries follow.
      request.getPosition().markRedirected(sequence.getLastRedirection());
      request.completeWithError(error);
    } else {
      answerWithError(exchange, error);
    }
    return true;
  }

  private void collectFinishedRequests() {
    while (!submitted.isEmpty() && submitted.element().getRequest().isDone()) {
      E exchange = submitted.remove();
      if (exchange.getRequest().getOutcome() != Request.Outcome.REPLIED) {
        rejected.add(exchange);
      } else if (held.isEmpty() && rejected.isEmpty()) {
        cancelHoldTimer();
      }
    }
    if (submitted.isEmpty()) {
      activeStream = null;
    }
    if (submitted.isEmpty() && !rejected.isEmpty()) {
      boolean isDeferral =
          rejected.getLast().getRequest().getOutcome() == Request.Outcome.DEFERRED
              && !rejected.getFirst().getRequest().wasSlotUnavailable();
      while (!rejected.isEmpty()) {
        held.addFirst(rejected.removeLast());
      }

      if (!isDeferral) {
        isSubmissionPaused = true;
        scheduleResubmission();
      }
    }
  }

  /** A rejection can precede the news that the session has ended; submitting at once would spin. */
  private void scheduleResubmission() {
    loop.scheduleTask(RESUBMIT_DELAY_NANOS, this::resumeSubmission);
  }

  private void resumeSubmission() {
    isSubmissionPaused = false;
    onProgress();
  }

  /** Returns the final answer to held requests by their slot, or null if they should wait. */
  private @Nullable IntFunction<Reply> findRefusal() {
    Reply sessionError = sessionCheck.findError();
    if (sessionError != null) {
      return _ -> sessionError;
    }
    IntFunction<Reply> redirection = locator.findRedirection();
    if (redirection != null || !isHoldOver) {
      return redirection;
    }
    Reply error = locator.createNoLeaderError();
    return _ -> error;
  }

  private void startHolding() {
    ServingSession session = service.findSession();
    ClientWatermark watermark = sessionCheck.findUnverifiedWatermark();
    if (session != null && watermark != null && !isSubmissionPaused) {
      isSubmissionPaused = true;
      service.getPort().confirmRead(session, new WatermarkCheck(session, watermark));
    }
    if (holdTimer == null) {
      if (session == null) {
        locator.onHoldStarted();
      }
      Runnable endHold =
          () -> {
            isHoldOver = true;
            onProgress();
          };
      holdTimer = loop.scheduleTask(locator.getHoldTimeout().toNanos(), endHold);
    }
  }

  private void cancelHoldTimer() {
    if (held.isEmpty()) {
      memoryTimer.cancel();
    }
    if (holdTimer != null) {
      holdTimer.cancel();
      holdTimer = null;
      isHoldOver = false;
    }
  }

  private void refuseAll(ArrayDeque<E> exchanges, IntFunction<Reply> replyForSlot) {
    // A relayed write may yet be refused, which must stop those that the client would resend.
    while (!exchanges.isEmpty()
        && (isClosed || !relay.isBehindRelayedRequest(exchanges.element()))) {
      E exchange = exchanges.remove();
      Request request = exchange.getRequest();
      if (request.refuseIfBehindRefusal()) {
        continue;
      }
      Reply error = replyForSlot.apply(request.getSlot());
      if (RequestSequence.isRedirection(error)) {
        request.getPosition().markRedirected(replyForSlot);
      }
      answerWithError(exchange, error);
    }
  }

  private void answerWithError(E exchange, Reply error) {
    Request request = exchange.getRequest();
    if (RequestSequence.isNotApplied(error)) {
      request.completeWithError(error);
    } else if (!request.isWrite() && RequestSequence.isRedirection(error)) {
      exchange.setReply(connection.adaptReadRedirection(request, error));
    } else {
      Reply reply = request.replaceWatchedRedirection(error);
      reply =
          RequestSequence.isRedirection(reply)
              ? connection.adaptWriteRedirection(request, reply)
              : reply;
      if (RequestSequence.isNotApplied(reply)) {
        request.completeWithError(reply);
      } else {
        exchange.setReply(reply);
      }
    }
  }

  /** Compares the client's watermark with the commit index. A running process never goes back. */
  private final class WatermarkCheck implements ReadCallback {
    private final ServingSession session;
    private final ClientWatermark watermark;

    WatermarkCheck(ServingSession session, ClientWatermark watermark) {
      this.session = session;
      this.watermark = watermark;
    }

    @Override
    public void onConfirmed(LogIndex readIndex) {
      loop.execute(() -> {
        Timeline timeline = service.findTimeline();
        CommittedState committed = service.findLatestCommittedState();
        RollbackRecorder recorder = service.findRollbackRecorder();
        if (timeline == null
            || committed == null
            || recorder == null
            || !session.equals(service.findSession())) {
          scheduleResubmission();
          return;
        }
        String storedError = committed.findRollbackError();
        Runnable verification =
            () -> {
              sessionCheck.verifyWatermark(
                  watermark,
                  session.history(),
                  readIndex,
                  timeline,
                  storedError,
                  () ->
                      session.equals(service.findSession())
                          && committed.findRollbackError() != null);
              resumeSubmission();
            };
        String proof = sessionCheck.findProof(watermark, session.history(), readIndex, timeline);
        if (proof == null || storedError != null) {
          verification.run();
        } else {
          // The client learns of the loss after the commit, unless the session ends first.
          var timer = loop.scheduleTask(PROOF_TIMEOUT_NANOS, RequestRouter.this::resumeSubmission);
          recorder.setError(
              proof,
              () ->
                  loop.execute(() -> {
                    timer.cancel();
                    verification.run();
                  }));
        }
      });
    }

    @Override
    public void onRejected() {
      scheduleResubmission();
    }
  }
}
