package io.rejoindb.frontend;

import static java.util.Objects.requireNonNull;

import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.PendingReplies;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.session.ConnectionState;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.Transaction;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.frontend.command.CommandInterpreter;
import io.rejoindb.frontend.diagnostics.ExchangeRecorder;
import io.rejoindb.frontend.library.NodeRedisRedirects;
import io.rejoindb.frontend.pipeline.PipelineOrder;
import io.rejoindb.frontend.pipeline.RecordExchange;
import io.rejoindb.frontend.relay.RedirectTimer;
import io.rejoindb.frontend.relay.SlotRelay;
import io.rejoindb.frontend.routing.ForwardingClient;
import io.rejoindb.frontend.routing.StandbyLocator;
import io.rejoindb.frontend.routing.TopologyLocator;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.frontend.state.FrontendContext;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.routing.ForwardingStream;
import io.rejoindb.records.routing.GroupRelay;
import io.rejoindb.records.routing.RequestRouter;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.TokenErrors;
import io.rejoindb.transport.NettyTaskLoop;
import org.jspecify.annotations.Nullable;

/** Executes the commands of one connection in this replica's group, or redirects them. */
final class ReplicaBackend implements Backend, RequestRouter.Connection<RecordExchange> {
  private final FrontendContext context;
  private final Connection connection;
  private final ClientState client;
  private final CommandInterpreter interpreter;
  private final PipelineOrder pipelineOrder;

  private final ForwardingClient forwarding;
  private final SlotRelay relay;
  private final RedirectTimer redirectTimer;

  private RequestRouter<RecordExchange> router;
  private ExchangeRecorder recorder;

  ReplicaBackend(FrontendContext context, Connection connection) {
    this.context = context;
    this.connection = connection;
    client = new ClientState(connection, context, this::hasHeldRequests);
    interpreter = new CommandInterpreter(connection, client, () -> !isIdle());
    pipelineOrder = client.getPipelineOrder();

    forwarding = new ForwardingClient(client, connection::abort);
    relay =
        new SlotRelay(
            connection,
            client.getSequence(),
            context.relayEngines(),
            context.messageHub(),
            client::isRelayed);
    redirectTimer = new RedirectTimer(context.topology());
    joinLoop();
  }

  @Override
  public Transaction<?> getTransaction() {
    return client.getTransaction();
  }

  /** A {@code WATCH} that was redirected protects nothing here. */
  @Override
  public boolean isTransactionActive() {
    return client.isTransactionActive();
  }

  @Override
  public long computeSize(byte[][] arguments) {
    return CommandInterpreter.computeSize(arguments);
  }

  @Override
  public Exchange interpretCommand(byte[][] arguments) {
    boolean isInTransaction = client.getTransaction().isOpen() || client.getWatches().isRequested();
    Exchange exchange = interpreter.interpretCommand(arguments);
    if (exchange instanceof RecordExchange request) {
      request.setInTransaction(isInTransaction);
    }
    return exchange;
  }

  @Override
  public void startExchange(Exchange exchange) {
    if (exchange instanceof RecordExchange request) {
      startRequest(request);
      return;
    }
    pipelineOrder.recordLocalExchange(client.getTransaction().isOpen());
    if (exchange.isRefusal()) {
      exchange.setSequenceNumber(
          client.getSequence().addRefusal(requireNonNull(exchange.findReply())));
    }
  }

  @Override
  public void routeHeldRequests() {
    router.routeHeldRequests();
    if (router.hasForwardedRequests()) {
      client.markRequestForwarded();
    }
  }

  @Override
  public void flush() {
    if (pipelineOrder.isCloseDue()) {
      router.close();
      connection.getReplies().discardReplies();
    }
    router.flush();
    relay.flush();
  }

  @Override
  public boolean isIdle() {
    return router.isIdle() && relay.isIdle();
  }

  @Override
  public boolean hasHeldRequests() {
    return router.hasHeldRequests();
  }

  /** Another process may yet execute a forwarded request. */
  @Override
  public boolean prepareCancellation() {
    if (router.hasForwardedRequests()) {
      return false;
    }
    router.redirectUnfinishedReads();
    return true;
  }

  @Override
  public boolean finishSentWrites() {
    return relay.finishSentWrites();
  }

  @Override
  public void cancelRequests() {
    router.close();
    relay.cancelRequests();
    // A request of a closed connection may still be in flight behind a refusal.
    if (client.getSession().getState() != ConnectionState.CLOSED) {
      client.getSequence().endRefusal();
    }
  }

  @Override
  public void onClosed() {
    pipelineOrder.onClosed();
    client.getSubscriber().reset();
    context.requests().getMessageLog().removeReader(client.getSession().getId());
  }

  @Override
  public void recordInput(int byteCount) {
    pipelineOrder.recordInput();
  }

  @Override
  public @Nullable Reply finishReply(Exchange head, Reply reply) {
    Reply checked = head instanceof RecordExchange request ? request.checkReply(reply) : reply;
    Reply finished = checked == null ? null : pipelineOrder.finishReply(head, checked);
    return finished instanceof Reply.SimpleError error
            && client.acceptsTokenErrors()
            && head instanceof RecordExchange request
            && request.getRequest().isTokenError(error)
        ? TokenErrors.markError(error)
        : finished;
  }

  @Override
  public @Nullable Reply pollLeadingMessage(Exchange head) {
    return client.pollWatermarkMessage(head instanceof RecordExchange);
  }

  @Override
  public void recordReply(Exchange exchange, Reply reply, long latencyNanos) {
    if (exchange instanceof RecordExchange request && request.isMeasured()) {
      recorder.recordRequest(
          client.getSession(),
          request.getRequest(),
          latencyNanos,
          exchange.getArrivalNanos() + latencyNanos);
    }
  }

  @Override
  public void finishPasses() {
    if (connection.getReplies().getQueuedCount() == 0
        && connection.getInput().isBetweenRequests()) {
      router.endRefusal();
    }
    pipelineOrder.scheduleCheck();
  }

  @Override
  public boolean mayBeReceivingCall() {
    return pipelineOrder.mayBeReceivingCall();
  }

  @Override
  public boolean mayMove() {
    return !pipelineOrder.isWithholding() && !router.isRefusing();
  }

  @Override
  public void leaveLoop() {
    pipelineOrder.cancelCheck();
    router.close();
  }

  @Override
  public void joinLoop() {
    ConnectionLoop loop = connection.getLoop();
    recorder = context.diagnostics().getRecorder(loop);
    router =
        new RequestRouter<>(
            context.requests(),
            new NettyTaskLoop(loop.getEventLoop()),
            new StandbyLocator(
                new TopologyLocator(context, loop.getMetrics()),
                client,
                loop.getEventLoop(),
                () -> connection.execute(this::resumeHeldRequests)),
            client.getSequence(),
            client.getSessionCheck(),
            this);
  }

  @Override
  public void onProgress() {
    connection.advance();
  }

  /** Reads produce their replies only when these can be sent, which bounds their memory. */
  @Override
  public boolean canAcceptReplies() {
    PendingReplies replies = connection.getReplies();
    try {
      replies.encodeReadyReplies(connection.getLoop());
    } catch (RuntimeException | OutOfMemoryError failure) {
      // The caller is a task that serves other connections too.
      connection.fail(failure);
    }
    boolean awaitsWrite =
        replies.findNextExchange() instanceof RecordExchange next
            && next.isWrite()
            && !next.getRequest().isDone();
    return !replies.isReplyStarted() && !awaitsWrite;
  }

  @Override
  public boolean reserveReplyMemory(RecordExchange exchange) {
    connection.getReplies().encodeReadyReplies(connection.getLoop());
    return connection.getReplies().isNext(exchange)
        && exchange
            .getRequest()
            .getReplyMemory()
            .tryReserveMissingBytes(connection::onMemoryAvailable);
  }

  @Override
  public void onRequestSubmitted() {
    client.onRequestSubmitted();
  }

  @Override
  public Reply redirectToGroup(int slot, @Nullable GroupId owner) {
    return client.getGroupRedirects().redirectFromLeader(slot, owner);
  }

  @Override
  public @Nullable Reply findWriteRefusal(RecordExchange exchange, int slot) {
    return pipelineOrder.findWriteRefusal(exchange, slot);
  }

  @Override
  public @Nullable Reply findReadRefusal(RecordExchange exchange, int slot) {
    return pipelineOrder.findReadRefusal(exchange, slot);
  }

  @Override
  public Reply adaptReadRedirection(Request read, Reply redirection) {
    // The slot map of node-redis routes no read to a follower, so it needs MOVED to reload it.
    Reply adapted =
        client.getProfile() == ClientProfile.NODE_REDIS
            ? redirection
            : client
                .getReadRedirects()
                .adaptRedirection(
                    (Reply.SimpleError) redirection, read.getSlot() != Request.NO_SLOT);
    return client
        .getWatches()
        .replaceWatchedRedirection(
            read.getSlot(),
            NodeRedisRedirects.adaptRedirection(client.getProfile(), read, adapted));
  }

  @Override
  public Reply adaptWriteRedirection(Request write, Reply redirection) {
    return client
        .getWatches()
        .replaceWatchedRedirection(
            write.getSlot(),
            NodeRedisRedirects.adaptRedirection(client.getProfile(), write, redirection));
  }

  @Override
  public @Nullable ForwardingStream findForwardingStream() {
    return pipelineOrder.isAborted() ? null : forwarding.findStream();
  }

  @Override
  public GroupRelay<RecordExchange> getRelay() {
    return relay;
  }

  private void startRequest(RecordExchange exchange) {
    exchange.setService(context.requests());
    exchange.appendToSequence(client.getSequence());
    int slot = exchange.getRequest().getKeySlot();
    if (relay.isRedirected(slot) && context.topology().acceptsSlot(slot)) {
      relay.endRedirection(slot);
    }
    Reply error = pipelineOrder.recordRequest(exchange);
    if (error != null) {
      exchange.setReply(error);
      return;
    }
    if (isRedirectionDue(exchange)) {
      exchange.markRedirectionDue();
    }
    router.addExchange(exchange);
  }

  /** Returns whether a request that would go to the relay should get {@code MOVED} instead. */
  private boolean isRedirectionDue(RecordExchange exchange) {
    Request request = exchange.getRequest();
    return client.isRelayed()
        && request.getKeySlot() != Request.NO_SLOT
        && !context.topology().acceptsSlot(request.getKeySlot())
        && client.isPrimary()
        && pipelineOrder.isRedirectionFollowed()
        && redirectTimer.checkTimeout(exchange.getArrivalNanos());
  }

  private void resumeHeldRequests() {
    if (hasHeldRequests()) {
      connection.advance();
    }
  }
}
