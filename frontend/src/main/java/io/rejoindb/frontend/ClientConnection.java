package io.rejoindb.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.routing.ForwardingStream;
import io.rejoindb.records.routing.RequestRouter;
import io.rejoindb.resp.Reply;
import io.rejoindb.transport.NettyTaskLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one client connection. Every event leads to {@link #advance}, which moves requests as far
 * as the limits allow, and stops reading from the socket while received requests have to wait.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter
    implements RequestRouter.Connection<Exchange> {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  private static final int MAX_BATCH_COMMAND_COUNT = 64;

  private final FrontendContext context;
  private final Channel channel;
  private final ClientState client;
  private final InputQueue input;
  private final OutputQueue output;
  private final RequestReader reader;
  private final ReplyWriter writer;
  private final FlowControl flowControl;
  private final PipelineRefusal pipelineRefusal;
  private final ResendBarrier resendBarrier;
  private final StallMonitor stallMonitor;
  private final BulkDetector bulkDetector;
  private final LoopSelector loopSelector;
  private final ForwardingClient forwarding;
  private final GracefulClose gracefulClose;

  private volatile ConnectionLoop loop;
  private RequestRouter<Exchange> router;

  private long receivedBytes;
  private long lastProgressNanos;

  private boolean hasWritten;
  private boolean hasEndedRequests;
  private boolean hasInputEnded;
  private boolean isAdvancing;
  private boolean isAdvanceRequested;
  private boolean isMoving;
  private boolean isClosed;

  /** Starts to serve {@code channel}, on the thread of {@code loop}. */
  ClientConnection(FrontendContext context, ConnectionLoop loop, Channel channel, long id) {
    this.context = context;
    this.channel = channel;
    this.loop = loop;
    lastProgressNanos = loop.getNanos();
    bulkDetector =
        new BulkDetector(
            !loop.equals(context.loops().getCoreLoop()),
            lastProgressNanos,
            context.replica()::isMachineSaturated);
    client = new ClientState(id, context, String.valueOf(channel.remoteAddress()));
    input = new InputQueue(client.memory.input());
    channel.config().setRecvByteBufAllocator(input);
    resendBarrier = new ResendBarrier(channel, client, this::advance);
    reader =
        new RequestReader(
            client,
            input,
            new CommandInterpreter(client, this::hasUnfinishedRequests, resendBarrier),
            this::onMemoryAvailable);
    output = new OutputQueue(channel, client.memory.output(), reader::hasInput, this::onSent);
    pipelineRefusal = new PipelineRefusal(channel, client, reader, this::advance);
    writer =
        new ReplyWriter(
            channel,
            client,
            output,
            pipelineRefusal::withholdReply,
            this::startFutureReply,
            this::advance);
    stallMonitor = new StallMonitor(client, reader, writer, output);
    flowControl = new FlowControl(channel, client, reader, writer);
    forwarding = new ForwardingClient(client, this::abort);
    gracefulClose = new GracefulClose(channel, context.options().getCloseTimeout());
    router = createRouter();
    loopSelector = new LoopSelector(context.loops(), id, bulkDetector, this::mayMove);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext handlerContext) {
    loop.addConnection(this);
    context.diagnostics().clientsById.put(client.id, client);
    channel.closeFuture().addListener(_ -> releaseResources());
    if (client.role == null) {
      long timeoutNanos = context.options().authenticationTimeout().toNanos();
      var timer =
          channel.eventLoop().schedule(this::closeIfAnonymous, timeoutNanos, TimeUnit.NANOSECONDS);
      channel.closeFuture().addListener(_ -> timer.cancel(false));
    }
    channel.config().setAutoRead(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (isClosed || client.isQuitting) {
      bytes.release();
      return;
    }
    receivedBytes += bytes.readableBytes();
    bulkDetector.recordBytes(receivedBytes + reader.getPartialRequestBytes());
    pipelineRefusal.recordInput(bytes.readableBytes(), writer.isIdle());
    if (!input.addBuffer(bytes)) {
      evict();
    } else if (!isMoving) {
      lastProgressNanos = loop.getNanos();
      readRequests();
      flowControl.applyLimits();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext handlerContext) {
    advance();
  }

  /** A client that has shut down its output, as {@code nc} does, still gets its replies. */
  @Override
  public void userEventTriggered(ChannelHandlerContext handlerContext, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      advance();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOG.debug("closing the connection of {}: {}", client.remoteAddress, cause.toString());
    } else {
      LOG.error("closing the connection of {}", client.remoteAddress, cause);
    }
    channel.close();
  }

  @Override
  public void onProgress() {
    advance();
  }

  /** Reads produce their replies only when these can be sent, which bounds their memory. */
  @Override
  public boolean canAcceptReplies() {
    try {
      writer.encodeReadyReplies(loop.getMetrics());
    } catch (RuntimeException | OutOfMemoryError failure) {
      // The caller is a task that serves other connections too.
      channel.pipeline().fireExceptionCaught(failure);
    }
    return !writer.isBlocked() || resendBarrier.blocksWriter(writer);
  }

  @Override
  public boolean reserveReplyMemory(Exchange exchange) {
    writer.encodeReadyReplies(loop.getMetrics());
    return writer.isNext(exchange)
        && exchange.getRequest().reserveReplyMemory(this::onMemoryAvailable);
  }

  private boolean hasUnfinishedRequests() {
    return !router.isIdle();
  }

  @Override
  public Reply redirectToGroup(int slot, @Nullable GroupId owner) {
    return GroupRedirects.redirectFromLeader(client, slot, owner);
  }

  @Override
  public @Nullable Reply findWriteRefusal(Exchange exchange, int slot) {
    return pipelineRefusal.findWriteRefusal(exchange, slot);
  }

  @Override
  public @Nullable Reply findReadRefusal(Exchange exchange, int slot) {
    return pipelineRefusal.findReadRefusal(exchange, slot);
  }

  @Override
  public @Nullable Reply startSelfRedirection(Exchange exchange) {
    return client.selfRedirects.startRedirection(exchange);
  }

  @Override
  public @Nullable Reply continueSelfRedirection(Exchange exchange) {
    return client.selfRedirects.continueRedirection(exchange);
  }

  @Override
  public Reply adaptReadRedirection(Request read, Reply redirection) {
    // The slot map of node-redis routes no read to a follower, so it needs MOVED to reload it.
    Reply adapted =
        NodeRedisRedirects.isNodeRedis(client)
            ? redirection
            : client.readRedirects.adaptRedirection(
                (Reply.SimpleError) redirection, read.getSlot() != Request.NO_SLOT);
    return client.transaction.replaceWatchedRedirection(
        read.getSlot(), NodeRedisRedirects.adaptRedirection(client, read, adapted));
  }

  @Override
  public Reply adaptWriteRedirection(Request write, Reply redirection) {
    return client.transaction.replaceWatchedRedirection(
        write.getSlot(), NodeRedisRedirects.adaptRedirection(client, write, redirection));
  }

  @Override
  public @Nullable ForwardingStream findForwardingStream() {
    return forwarding.findStream();
  }

  /** Sends the replies that precede the first unanswered request, and closes the connection. */
  private void abort() {
    if (!isClosed) {
      loop.getMetrics().addCount(FrontendCounter.CONNECTIONS_ABORTED, 1);
      resendBarrier.refuseExchanges();
      writer.discardFromFirstUnanswered();
      endRequests();
    }
  }

  /** Answers the unfinished requests with errors, and closes the connection after the replies. */
  private void endRequests() {
    hasEndedRequests = true;
    client.isQuitting = true;
    closeRouter();
    client.sequence.endRefusal();
    advance();
  }

  private void closeRouter() {
    resendBarrier.refuseExchanges();
    router.close();
  }

  void onLeaderChanged() {
    if (router.hasHeldRequests()) {
      advance();
    }
  }

  /** Closes the connection if it keeps scarce memory without progress, and otherwise retries. */
  void closeIfStalled() {
    if (stallMonitor.checkConnection(loop.getNanos() - lastProgressNanos)) {
      evict();
    } else if (client.isPasswordRevoked()) {
      closeWithErrors(); // It was between two loops when its password was removed.
    } else {
      updateLoopAssignment();
    }
  }

  void closeIfRevoked() {
    if (client.isPasswordRevoked()) {
      closeWithErrors();
    }
  }

  /** Moves an idle connection now. Those to a standby would otherwise all move in the handover. */
  void updateLoopAssignment() {
    if (reader.hasInput() || bulkDetector.isBulk() || loopSelector.findMoveTarget(loop) != null) {
      bulkDetector.finishPass(0, loop.getNanos());
      advance();
    }
  }

  /** Closes the connection if it has sent all replies and has been silent for {@code idleNanos}. */
  void closeIfIdleFor(long idleNanos) {
    if (writer.isIdle()
        && loop.getNanos() - lastProgressNanos >= idleNanos
        && !isReceivingPipeline(idleNanos)) {
      client.isQuitting = true;
      advance();
    }
  }

  /** Like {@link #closeWithErrors}, once no pipeline is arriving that a close would repeat. */
  void closeAfterPipeline(long idleNanos) {
    if (!isReceivingPipeline(idleNanos)) {
      closeWithErrors();
    }
  }

  /**
   * Returns whether redis-py may be sending a pipeline. After a close, it would repeat the answered
   * writes too. Between two requests, a silence of {@code idleNanos} ends the pipeline.
   */
  private boolean isReceivingPipeline(long idleNanos) {
    boolean isAtBoundary = reader.isBetweenRequests();
    long timeoutNanos =
        isAtBoundary && writer.isIdle() ? idleNanos : context.options().stallTimeout().toNanos();
    return hasWritten
        && !client.isQuitting
        && pipelineRefusal.mayContinueCall(isAtBoundary)
        && loop.getNanos() - lastProgressNanos < timeoutNanos;
  }

  /**
   * Answers the unfinished requests with errors, and closes the connection. One that has written
   * stays open while its client takes the replies, so the caller must repeat the call.
   */
  void closeWithErrors() {
    if (!hasEndedRequests && router.hasForwardedRequests()) {
      abort();
    } else if (!hasEndedRequests) {
      router.redirectUnfinishedReads();
      endRequests();
    }
    if (!hasWritten || gracefulClose.isStalled(loop.getNanos() - lastProgressNanos)) {
      channel.close();
    }
  }

  private RequestRouter<Exchange> createRouter() {
    return new RequestRouter<>(
        context.requests(),
        new NettyTaskLoop(loop.getEventLoop()),
        new StandbyLocator(
            new TopologyLocator(context, loop.getMetrics()),
            client,
            loop.getEventLoop(),
            () -> loop.executeIfPresent(this, this::onLeaderChanged)),
        client.sequence,
        client.sessionCheck,
        this);
  }

  private void advance() {
    isAdvanceRequested = true;
    if (isAdvancing || isMoving || isClosed) {
      return;
    }
    isAdvancing = true;
    try {
      while (isAdvanceRequested && !isClosed) {
        isAdvanceRequested = false;
        runPass();
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      channel.pipeline().fireExceptionCaught(failure);
    } finally {
      isAdvancing = false;
    }
    if (!isClosed) {
      finishPasses();
    }
  }

  private void runPass() {
    do {
      router.routeHeldRequests();
      client.hasForwardedRequest |= router.hasForwardedRequests();
      writer.encodeReadyReplies(loop.getMetrics());
    } while (readRequests() || resendBarrier.tryReleaseExchanges(router, canDecodeInput()));
    Exchange unansweredRequest = pipelineRefusal.findUnansweredRequest();
    if (unansweredRequest != null && writer.isNext(unansweredRequest)) {
      closeRouter();
      writer.discardReplies();
    }
    router.flush();
    output.flush();
  }

  /** Input that {@link #readRequests} has left waits for the replies of earlier exchanges. */
  private boolean canDecodeInput() {
    return !client.isQuitting && !hasInputEnded && !reader.hasInput();
  }

  private void finishPasses() {
    if (writer.getQueuedCount() == 0 && reader.isBetweenRequests()) {
      router.endRefusal();
    }
    long byteCount = receivedBytes + output.takeEncodedBytes();
    receivedBytes = 0;
    bulkDetector.finishPass(byteCount + reader.getPartialRequestBytes(), lastProgressNanos);
    if (byteCount >= ConnectionLoops.BYTES_PER_WORK_UNIT) {
      context
          .loops()
          .recordWork(loop, byteCount / ConnectionLoops.BYTES_PER_WORK_UNIT, lastProgressNanos);
    }
    if (client.isQuitting) {
      // The client may read nothing until the socket has taken the rest of its pipeline.
      reader.discardInput();
    }
    input.trimReservation();
    pipelineRefusal.scheduleCheck();
    flowControl.applyLimits();
    boolean isFinishing = client.isQuitting || (hasInputEnded && !reader.hasInput());
    if (isFinishing && writer.isIdle()) {
      closeAfterReplies();
      return;
    }
    ConnectionLoop target = loopSelector.findMoveTarget(loop);
    if (target != null && writer.isIdle() && router.isIdle()) {
      moveToLoop(target);
    } else if (target != null && !output.isEmpty()) {
      loopSelector.startMoveTimer(loop, this::advance);
    } else if (router.isIdle() && reader.isBetweenRequests() && writer.shrinkQueue()) {
      // That replaces the router, whose queues have grown as well.
      moveToLoop(loop);
    }
  }

  /** The socket has taken every reply. Losing that of a write would make the client repeat it. */
  private void closeAfterReplies() {
    if (hasWritten && !hasInputEnded) {
      gracefulClose.start();
    } else {
      channel.close();
    }
  }

  /** Decodes requests as far as the limits allow, and returns whether there was one. */
  private boolean readRequests() {
    boolean hasRead = false;
    while (reader.hasInput() && !loopSelector.isPausedForMove(loop) && readBatch()) {
      hasRead = true;
    }
    return hasRead;
  }

  /** The batch is short, so that a backlog soon moves the connection off the core's loop. */
  private boolean readBatch() {
    long startNanos = loop.getNanos();
    int commandCount = 0;
    while (commandCount < MAX_BATCH_COMMAND_COUNT
        && !client.isQuitting
        && flowControl.hasQueueCapacity()) {
      Exchange exchange =
          reader.readExchange(writer.getQueuedCount() == 0, lastProgressNanos, loop.getMetrics());
      if (exchange == null) {
        break;
      }
      commandCount++;
      startExchange(exchange);
    }
    if (commandCount > 0) {
      loopSelector.recordCommands(commandCount);
      loop.getMetrics().addCount(FrontendCounter.COMMANDS, commandCount);
      context
          .loops()
          .recordCommands(loop, commandCount, startNanos, context.replica().isMachineSaturated());
    }
    return commandCount > 0;
  }

  private void startExchange(Exchange exchange) {
    writer.addExchange(exchange);
    client.selfRedirects.recordExchange(exchange);
    hasWritten |= exchange.mayBeWrite();
    if (exchange.hasRequest()) {
      if (context.mirror().offerRequest(exchange.getRequest(), lastProgressNanos)) {
        loop.getMetrics().addCount(FrontendCounter.REQUESTS_MIRRORED, 1);
      }
      if (!resendBarrier.tryHoldExchange(exchange)) {
        router.addExchange(exchange);
      }
    } else if (!exchange.isOrdered()) {
      startFutureReply(exchange);
    }
  }

  private void startFutureReply(Exchange exchange) {
    CompletableFuture<Reply> futureReply = exchange.startFutureReply();
    if (futureReply != null) {
      futureReply.thenAcceptAsync(
          reply -> {
            exchange.setReply(reply);
            advance();
          },
          loop.getEventLoop());
    }
  }

  /** Runs on any thread. A connection that has moved meanwhile has already tried again. */
  private void onMemoryAvailable() {
    loop.executeIfPresent(
        this,
        () -> {
          lastProgressNanos = loop.getNanos();
          stallMonitor.recordGrant();
          advance();
        });
  }

  private void evict() {
    loop.getMetrics().addCount(FrontendCounter.CONNECTIONS_EVICTED, 1);
    channel.close();
  }

  private void onSent() {
    lastProgressNanos = loop.getNanos();
    if (!isAdvancing || reader.hasInput() || writer.getQueuedCount() > 0) {
      advance();
    }
  }

  private boolean mayMove() {
    return client.role != null
        && !client.isQuitting
        && !pipelineRefusal.isActive()
        && !resendBarrier.isActive()
        && !router.isRefusing();
  }

  private void moveToLoop(ConnectionLoop target) {
    loopSelector.cancelMoveTimer();
    pipelineRefusal.cancelCheck();
    isMoving = true;
    channel.config().setAutoRead(false);
    router.close();
    loop.removeConnection(this);
    target.adoptChannel(
        channel,
        () -> {
          loop = target;
          router = createRouter();
          target.addConnection(this);
          isMoving = false;
          advance();
        });
  }

  private void closeIfAnonymous() {
    if (!channel.eventLoop().inEventLoop()) {
      return; // It has authenticated, or it would not have moved.
    }
    if (client.role == null) {
      channel.close();
    }
  }

  private void releaseResources() {
    isClosed = true;
    context.diagnostics().clientsById.remove(client.id);
    if (!isMoving) {
      closeRouter();
      loop.removeConnection(this);
    }
    reader.discardInput();
    writer.discardReplies();
    output.flush();
    client.transaction.release();
    flowControl.releaseReservation();
  }
}
