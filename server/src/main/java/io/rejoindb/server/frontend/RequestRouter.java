package io.rejoindb.server.frontend;

import io.netty.util.concurrent.Future;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.RecordPipeline;
import io.rejoindb.records.Request;
import io.rejoindb.records.RequestSequence;
import io.rejoindb.resp.Reply;
import io.rejoindb.server.gossip.Topology;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Routes one connection's requests for this replica's group. It executes them while this process
 * leads, redirects them when another leader serves, and holds them in between.
 *
 * <p>A request that the record service gives back was not applied, and is held again. Requests
 * never change order. A router belongs to one event loop; a connection that moves gets a new one.
 */
final class RequestRouter implements RecordPipeline.Listener {
  private static final long RESUBMIT_DELAY_MILLIS = 1;
  private static final Reply SHUTDOWN_ERROR =
      Reply.error("NOTAPPLIED this replica is shutting down");
  private static final Reply SHUTDOWN_UNKNOWN_ERROR =
      Reply.error("UNKNOWNOUTCOME this replica shut down before the write committed");

  /** What a router needs from its connection. */
  interface Connection extends RecordPipeline.Listener {
    /**
     * Returns whether a deferred request now has its memory. If not, progress follows when it may.
     */
    boolean reserveReplyMemory(Exchange exchange);
  }

  private final FrontendContext context;
  private final ConnectionLoop loop;
  private final ClientState client;
  private final Connection connection;
  private final RecordPipeline pipeline;

  // In the order of arrival: rejected, then submitted, then held.
  private final ArrayDeque<Exchange> rejected = new ArrayDeque<>(0);
  private final ArrayDeque<Exchange> submitted = new ArrayDeque<>(4);
  private final ArrayDeque<Exchange> held = new ArrayDeque<>(0);

  private @Nullable IntFunction<Reply> refusal;
  private @Nullable Future<?> holdTimer;
  private boolean isHoldOver;
  private boolean isSubmissionPaused;
  private boolean isClosed;

  RequestRouter(
      FrontendContext context, ConnectionLoop loop, ClientState client, Connection connection) {
    this.context = context;
    this.loop = loop;
    this.client = client;
    this.connection = connection;
    this.pipeline = context.records().openPipeline(loop.getEventLoop(), this);
  }

  void addExchange(Exchange exchange) {
    if (exchange.getRequest().refuseIfBehindRefusal()) {
      return;
    }
    if (held.isEmpty() && canSubmit()) {
      submit(exchange);
    } else {
      held.add(exchange);
    }
  }

  /** Submits or answers the held requests if that has become possible. */
  void routeHeldRequests() {
    collectFinishedRequests();
    if (held.isEmpty()) {
      if (submitted.isEmpty()) {
        cancelHoldTimer();
      }
      return;
    }
    acceptReachedWatermark();
    if (canSubmit()) {
      submitHeldRequests();
      return;
    }
    // Requests in flight may yet come back. They go first, and so do their redirections.
    if (refusal == null && submitted.isEmpty()) {
      refusal = findRefusal();
    }
    if (refusal != null) {
      refuseAll(held, refusal);
      cancelHoldTimer();
    } else {
      startHolding();
    }
  }

  /** Hands the submitted requests to the record service as one batch, and resumes paused reads. */
  void flush() {
    pipeline.flush();
  }

  /**
   * Lets later requests be executed again after a refusal. Until then they get the same refusal, so
   * that none overtakes a request that the client must send again.
   */
  void endRefusal() {
    refusal = null;
  }

  boolean hasHeldRequests() {
    return !held.isEmpty();
  }

  /** Returns whether no request is unfinished and no callback is due. */
  boolean isIdle() {
    return submitted.isEmpty() && held.isEmpty() && !isSubmissionPaused;
  }

  /** Answers every unfinished request with an error, and ignores the record service from now on. */
  void close() {
    isClosed = true;
    cancelHoldTimer();
    for (Exchange exchange : submitted) {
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
        && rejected.isEmpty()
        && !isSubmissionPaused
        && client.unverifiedWatermark == null
        && client.sessionError == null
        && context.replica().findSession() != null;
  }

  /** Only a failed check needs a quorum: the session's start index is known to be committed. */
  private void acceptReachedWatermark() {
    ClientWatermark watermark = client.unverifiedWatermark;
    ServingSession session = context.replica().findSession();
    if (watermark != null
        && session != null
        && watermark.isReachedBy(session.history(), session.startIndex())) {
      client.unverifiedWatermark = null;
    }
  }

  private void submitHeldRequests() {
    for (Exchange next; (next = held.peek()) != null; held.remove()) {
      Request request = next.getRequest();
      if (request.refuseIfBehindRefusal()) {
        continue;
      }
      if (request.needsReplyMemory() && !connection.reserveReplyMemory(next)) {
        cancelHoldTimer();
        return;
      }
      submit(next);
    }
  }

  private void submit(Exchange exchange) {
    if (submitted.isEmpty()) {
      client.sequence.endDeferral();
    }
    submitted.add(exchange);
    pipeline.submit(exchange.getRequest());
  }

  private void collectFinishedRequests() {
    while (!submitted.isEmpty() && submitted.element().getRequest().isDone()) {
      Exchange exchange = submitted.remove();
      if (exchange.getRequest().getOutcome() != Request.Outcome.REPLIED) {
        rejected.add(exchange);
      } else if (held.isEmpty() && rejected.isEmpty()) {
        cancelHoldTimer();
      }
    }
    if (submitted.isEmpty() && !rejected.isEmpty()) {
      boolean isDeferral = rejected.getLast().getRequest().getOutcome() == Request.Outcome.DEFERRED;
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
    loop.getEventLoop()
        .schedule(this::resumeSubmission, RESUBMIT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void resumeSubmission() {
    isSubmissionPaused = false;
    onProgress();
  }

  /** Returns the final answer to held requests by their slot, or null if they should wait. */
  private @Nullable IntFunction<Reply> findRefusal() {
    Reply sessionError = client.sessionError;
    if (sessionError != null) {
      return _ -> sessionError;
    }
    Topology topology = context.topology();
    LeaderHint leader = topology.findOwnLeader();
    if (leader != null && !leader.address().equals(topology.getSelf().address())) {
      int firstSlot = topology.getLayout().getSlotRange(topology.getOwnGroup()).first();
      return slot ->
          Errors.createMoved(slot == Request.NO_SLOT ? firstSlot : slot, leader.address());
    }
    if (!isHoldOver) {
      return null;
    }
    Reply error =
        Reply.error(
            "NOTAPPLIED no leader of group %s served within %d ms; %s %s"
                .formatted(
                    topology.getOwnGroup(),
                    context.options().holdTimeout().toMillis(),
                    topology.getSelf().name(),
                    context.replica().describeState()));
    return _ -> error;
  }

  private void startHolding() {
    ServingSession session = context.replica().findSession();
    ClientWatermark watermark = client.unverifiedWatermark;
    if (session != null && watermark != null && !isSubmissionPaused) {
      isSubmissionPaused = true;
      context.records().confirmRead(session, new WatermarkCheck(session, watermark));
    }
    if (holdTimer == null) {
      loop.getMetrics().addCount(FrontendCounter.HOLDS, session == null ? 1 : 0);
      Runnable endHold =
          () -> {
            isHoldOver = true;
            onProgress();
          };
      long timeoutNanos = context.options().holdTimeout().toNanos();
      holdTimer = loop.getEventLoop().schedule(endHold, timeoutNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void cancelHoldTimer() {
    if (holdTimer != null) {
      holdTimer.cancel(false);
      holdTimer = null;
      isHoldOver = false;
    }
  }

  private static void refuseAll(ArrayDeque<Exchange> exchanges, IntFunction<Reply> replyForSlot) {
    while (!exchanges.isEmpty()) {
      Exchange exchange = exchanges.remove();
      Request request = exchange.getRequest();
      if (request.refuseIfBehindRefusal()) {
        continue;
      }
      Reply error = replyForSlot.apply(request.getSlot());
      if (RequestSequence.isNotApplied(error)) {
        request.completeWithError(error);
      } else {
        exchange.setReply(error);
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
      Reply error = watermark.findRollbackError(session.history(), readIndex);
      loop.getEventLoop().execute(() -> finishCheck(error));
    }

    @Override
    public void onRejected() {
      scheduleResubmission();
    }

    private void finishCheck(@Nullable Reply error) {
      if (watermark.equals(client.unverifiedWatermark)) {
        client.unverifiedWatermark = null;
        client.sessionError = error;
      }
      resumeSubmission();
    }
  }
}
