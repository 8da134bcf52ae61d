package io.rejoindb.connection;

import static io.rejoindb.connection.session.ConnectionState.CANCELLED;
import static io.rejoindb.connection.session.ConnectionState.CLOSED;
import static io.rejoindb.connection.session.ConnectionState.LINGERING;
import static io.rejoindb.connection.session.ConnectionState.MOVING;
import static io.rejoindb.connection.session.ConnectionState.SERVING;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.PendingInput;
import io.rejoindb.connection.backend.PendingReplies;
import io.rejoindb.connection.backend.Waiter;
import io.rejoindb.connection.io.CommandBlocker;
import io.rejoindb.connection.io.FlowControl;
import io.rejoindb.connection.io.GracefulClose;
import io.rejoindb.connection.io.InputBurst;
import io.rejoindb.connection.io.InputQueue;
import io.rejoindb.connection.io.OutputQueue;
import io.rejoindb.connection.io.PushQueue;
import io.rejoindb.connection.io.ReplyWriter;
import io.rejoindb.connection.io.RequestReader;
import io.rejoindb.connection.io.StallMonitor;
import io.rejoindb.connection.library.MalformedReply;
import io.rejoindb.connection.loop.BulkDetector;
import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.loop.LoopSelector;
import io.rejoindb.connection.loop.ManagedConnection;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.ConnectionMemory;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.connection.session.ConnectionState;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.resp.Reply;
import io.rejoindb.transport.DeadConnectionDetector;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one client connection. Every event leads to {@link #advance}, which moves requests as far
 * as the limits allow, and stops reading from the socket while received requests have to wait.
 *
 * <p>{@link ConnectionState} lists its states.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter
    implements Connection, ManagedConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  private static final int MAX_BATCH_COMMAND_COUNT = 64;

  private final ConnectionContext context;
  private final Channel channel;
  private final ClientSession session;
  private final Backend backend;
  private final CommandBlocker blocker;
  private final InputBurst burst;
  private final InputQueue input;
  private final OutputQueue output;
  private final PushQueue pushes;
  private final RequestReader reader;
  private final ReplyWriter writer;
  private final FlowControl flowControl;
  private final StallMonitor stallMonitor;
  private final BulkDetector bulkDetector;
  private final LoopSelector loopSelector;
  private final GracefulClose gracefulClose;

  private volatile ConnectionLoop loop;

  private long receivedBytes;
  private long lastProgressNanos;

  private boolean hasWritten;
  private boolean hasInputEnded;
  private boolean isAdvancing;
  private boolean isAdvanceRequested;

  /** Starts to serve {@code channel}, on the thread of {@code loop}. */
  ClientConnection(
      ConnectionContext context,
      ConnectionLoop loop,
      Channel channel,
      long id,
      Function<Connection, Backend> backendFactory) {
    this.context = context;
    this.channel = channel;
    this.loop = loop;
    lastProgressNanos = loop.getNanos();
    session =
        new ClientSession(
            id,
            ClientSession.formatRemoteAddress(channel),
            context.authenticator(),
            context.memoryBudget(),
            context.getNanos());
    backend = backendFactory.apply(this);
    burst = new InputBurst(session);
    blocker = new CommandBlocker(this, backend, burst, this::startExchange);
    ConnectionMemory memory = session.getMemory();
    input = new InputQueue(memory.input(), context.requestCountLimit());
    channel.config().setRecvByteBufAllocator(input);
    reader = new RequestReader(session, input, backend, context.scripts(), this::onMemoryAvailable);
    output = new OutputQueue(channel, memory.output(), reader::hasInput, this::onSent);
    pushes = new PushQueue(memory.replies());
    writer =
        new ReplyWriter(
            channel, backend, blocker, pushes, output, this::startFutureReply, this::advance);
    stallMonitor = new StallMonitor(context, session, reader, writer, output);
    flowControl = new FlowControl(channel, session, context.requestCountLimit(), reader, writer);
    gracefulClose = new GracefulClose(channel, context.options().getCloseTimeout());
    bulkDetector =
        new BulkDetector(
            !loop.equals(context.loops().getCoreLoop()),
            lastProgressNanos,
            context.isMachineSaturated());
    loopSelector = new LoopSelector(context.loops(), id, bulkDetector, this::mayMove);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext handlerContext) {

    loop.addConnection(this);
    context.sessions().addSession(session);
    channel.closeFuture().addListener(_ -> releaseResources());
    if (!session.isAuthenticated()) {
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
    if (session.isQuitting()) {
      bytes.release();
      return;
    }
    receivedBytes += bytes.readableBytes();
    bulkDetector.recordBytes(receivedBytes + reader.getPartialRequestBytes());
    backend.recordInput(bytes.readableBytes());
    burst.recordInput(
        bytes.readableBytes(),
        writer.isIdle() && reader.isBetweenRequests() && !blocker.isBlocking());
    if (!input.addBuffer(bytes)) {
      evict();
    } else if (!isInState(MOVING)) {
      lastProgressNanos = loop.getNanos();
      readRequests();
      applyLimits();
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
      backend.onInputEnded();
      advance();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      LOG.debug("closing the connection of {}: {}", session.getRemoteAddress(), cause.toString());
    } else {
      LOG.error("closing the connection of {}", session.getRemoteAddress(), cause);
    }
    channel.close();
  }

  @Override
  public ClientSession getSession() {
    return session;
  }

  @Override
  public ConnectionContext getContext() {
    return context;
  }

  @Override
  public ConnectionLoop getLoop() {
    return loop;
  }

  @Override
  public boolean isInputBurstSmall() {
    return burst.isSmall();
  }

  @Override
  public boolean isAtCloseBoundary() {
    return reader.isBetweenRequests() && !blocker.isBlocking() && !backend.isTransactionActive();
  }

  @Override
  public PendingInput getInput() {
    return reader;
  }

  @Override
  public PendingReplies getReplies() {
    return writer;
  }

  @Override
  public void execute(Runnable task) {
    loop.executeIfPresent(this, task);
  }

  @Override
  public boolean push(PushMessage message) {
    PushQueue.Result result = pushes.addMessage(message);
    if (result == PushQueue.Result.NEEDS_PASS) {
      execute(this::advance); // A connection that moves meanwhile runs a pass on its new loop.
    }
    return result != PushQueue.Result.REFUSED && !pushes.hasOverflowed();
  }

  @Override
  public Exchange startBlocking(
      CommandSpec spec, byte[][] words, Exchange attempt, Waiter.Factory factory) {
    return blocker.startBlocking(spec, words, attempt, factory);
  }

  @Override
  public void failPushes() {
    pushes.markOverflowed();
    execute(this::advance);
  }

  @Override
  public void abort() {
    if (!isInState(CLOSED)) {
      loop.getMetrics().addCount(ConnectionCounter.CONNECTIONS_ABORTED, 1);
      writer.discardFromFirstUnanswered();
      cancelRequests();
    }
  }

  @Override
  public void fail(Throwable failure) {
    channel.pipeline().fireExceptionCaught(failure);
  }

  @Override
  public void resumeHeldRequests() {
    if (backend.hasHeldRequests()) {
      advance();
    }
  }

  @Override
  public void closeIfStalled() {
    if (stallMonitor.checkConnection(loop.getNanos() - lastProgressNanos)) {
      if (reader.tryRefuseTransaction()) {
        return;
      }
      if (reader.hasInput() && tryAbortPipeline()) {
        loop.getMetrics().addCount(ConnectionCounter.CONNECTIONS_EVICTED, 1);
      } else {
        evict();
      }
    } else if (session.isPasswordRevoked()) {
      closeWithErrors(); // It was between two loops when its password was removed.
    } else {
      DeadConnectionDetector.closeIfDead(channel, ConnectionOptions.DEAD_HOST_TIMEOUT);
      updateLoopAssignment();
    }
  }

  @Override
  public void closeIfRevoked() {
    if (session.isPasswordRevoked()) {
      closeWithErrors();
    }
  }

  @Override
  public void updateLoopAssignment() {
    if (reader.hasInput() || bulkDetector.isBulk() || loopSelector.findMoveTarget(loop) != null) {
      bulkDetector.finishPass(0, loop.getNanos());
      advance();
    }
  }

  @Override
  public void closeIfIdleFor(long idleNanos) {
    boolean isIdle =
        writer.isIdle()
            && loop.getNanos() - lastProgressNanos >= idleNanos
            && !isReceivingPipeline()
            && !gracefulClose.hasReceivedWithin(idleNanos);
    if (blocker.isBlocking()) {
      if (isIdle || context.blockingAttempts().isSuspended()) {
        blocker.interruptCommand();
        advance();
      }
    } else if (isIdle && !backend.isTransactionActive()) {
      session.quit();
      advance();
    }
  }

  @Override
  public void closeAfterPipeline() {
    if (isReceivingPipeline()) {
      // The rest of the pipeline gets errors, so it ends soon.
      var _ = backend.finishSentWrites();
    } else {
      closeAfterSentWrites();
    }
  }

  @Override
  public void closeAfterSentWrites() {
    if (isReceivingPipeline()) {
      var _ = tryAbortPipeline();
    }
    if (!backend.finishSentWrites()
        || gracefulClose.isStalled(loop.getNanos() - lastProgressNanos)) {
      closeWithErrors();
    } else if (!session.isQuitting()) {
      session.quit();
      advance();
    }
  }

  @Override
  public void closeWithErrors() {
    if (!session.getState().isAtLeast(CANCELLED)) {
      if (backend.prepareCancellation()) {
        cancelRequests();
      } else {
        abort();
      }
    }
    if (!hasWritten || gracefulClose.isStalled(loop.getNanos() - lastProgressNanos)) {
      channel.close();
    }
  }

  /** Answers the unfinished requests with errors, and closes the connection after the replies. */
  private void cancelRequests() {
    session.advanceState(CANCELLED);
    backend.cancelRequests();
    advance();
  }

  /**
   * Discards the rest of a pipeline with writes, so that the client can finish sending it. A
   * malformed reply follows those of the executed commands. Returns false for other input.
   */
  private boolean tryAbortPipeline() {
    if (!burst.hasPipelineWrite() || session.isQuitting() || blocker.isBlocking()) {
      return false;
    }
    Exchange exchange = Exchange.ofReply(MalformedReply.INSTANCE);
    exchange.admit(session, loop.getNanos(), session.getMemory().requests().createReservation());
    writer.addExchange(exchange);
    session.quit();
    lastProgressNanos = loop.getNanos();
    stallMonitor.recordGrant();
    advance();
    return true;
  }

  /** Between two requests, a silence ends the pipeline. */
  private boolean isReceivingPipeline() {
    boolean isAtBoundary = reader.isBetweenRequests();
    long timeoutNanos =
        isAtBoundary && writer.isIdle()
            ? ClientPort.PIPELINE_IDLE_NANOS
            : context.options().stallTimeout().toNanos();
    return hasWritten
        && !session.isQuitting()
        && backend.mayBeReceivingCall()
        && loop.getNanos() - lastProgressNanos < timeoutNanos;
  }

  @Override
  public void advance() {
    isAdvanceRequested = true;
    if (isAdvancing || isInState(MOVING) || isInState(CLOSED)) {
      return;
    }
    isAdvancing = true;
    try {
      while (isAdvanceRequested && !isInState(CLOSED)) {
        isAdvanceRequested = false;
        runPass();
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      fail(failure);
    } finally {
      isAdvancing = false;
    }
    if (!isInState(CLOSED)) {
      finishPasses();
    }
  }

  private void runPass() {
    if (pushes.hasOverflowed()) {
      evict();
      return;
    }
    do {
      backend.routeHeldRequests();
      writer.encodeReadyReplies(loop);
    } while (blocker.startDueStep(hasInputEnded) || readRequests());
    backend.flush();
    output.flush();
  }

  private void finishPasses() {

    long byteCount = receivedBytes + output.takeEncodedBytes();
    bulkDetector.recordBytes(receivedBytes + reader.getPartialRequestBytes());
    bulkDetector.finishPass(byteCount, lastProgressNanos);
    receivedBytes = 0;
    if (byteCount >= ConnectionLoops.BYTES_PER_WORK_UNIT) {
      context
          .loops()
          .recordWork(loop, byteCount / ConnectionLoops.BYTES_PER_WORK_UNIT, lastProgressNanos);
    }
    if (session.isQuitting()) {
      // The client may read nothing until the socket has taken the rest of its pipeline.
      reader.discardInput();
    }
    input.trimReservation();
    backend.finishPasses();
    applyLimits();
    boolean isFinishing = session.isQuitting() || (hasInputEnded && !reader.hasInput());
    if (isFinishing && writer.isIdle()) {
      closeAfterReplies();
      return;
    }
    ConnectionLoop target = loopSelector.findMoveTarget(loop);
    if (target != null && writer.isIdle() && backend.isIdle()) {
      moveToLoop(target);
    } else if (target != null && !output.isEmpty()) {
      loopSelector.startMoveTimer(loop, this::advance);
    } else if (isInState(SERVING)
        && backend.isIdle()
        && reader.isBetweenRequests()
        && writer.shrinkQueue()) {
      // The back end's queues have grown as well.
      moveToLoop(loop);
    }
  }

  /**
   * Reads ahead while the client must act first. Its close arrives behind all that it has sent, and
   * some clients take no reply before they have sent their whole pipeline.
   */
  private void applyLimits() {
    boolean needsInput = reader.hasInput() && (blocker.isWaiting() || output.isExhausted());
    boolean isInputFull = needsInput && reader.isInputFull();
    if (isInputFull) {
      blocker.refuseWaitingCommand();
    }
    flowControl.applyLimits(needsInput && !isInputFull);
  }

  /** The socket has taken every reply. Losing that of a write would make the client repeat it. */
  private void closeAfterReplies() {
    pushes.close();
    if (hasWritten && !hasInputEnded) {
      if (!isInState(LINGERING)) {
        session.changeState(LINGERING);
        gracefulClose.start();
      }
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
        && !session.isQuitting()
        && !blocker.isBlocking()
        && flowControl.hasQueueCapacity()) {
      Exchange exchange =
          reader.readExchange(writer.getQueuedCount() == 0, lastProgressNanos, loop.getMetrics());
      if (exchange == null && hasInputEnded && reader.isWaitingForMemory()) {
        // The client may have given up, so its write must not overwrite a later one.
        reader.endWaitForMemory();
        continue;
      }
      if (exchange == null) {
        break;
      }
      commandCount++;
      startExchange(exchange);
    }
    if (commandCount > 0) {
      loopSelector.recordCommands(commandCount);
      loop.getMetrics().addCount(ConnectionCounter.COMMANDS, commandCount);
      context
          .loops()
          .recordCommands(
              loop, commandCount, startNanos, context.isMachineSaturated().getAsBoolean());
    }
    return commandCount > 0;
  }

  private void startExchange(Exchange exchange) {
    writer.addExchange(exchange);
    if (exchange.mayBeWrite()) {
      hasWritten = true;
      burst.recordWrite();
    }
    backend.startExchange(exchange);
    if (!exchange.isOrdered()) {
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

  /** A connection that has moved meanwhile has already tried again. */
  @Override
  public void onMemoryAvailable() {
    execute(() -> {
      lastProgressNanos = loop.getNanos();
      stallMonitor.recordGrant();
      advance();
    });
  }

  private void evict() {
    loop.getMetrics().addCount(ConnectionCounter.CONNECTIONS_EVICTED, 1);
    channel.close();
  }

  private void onSent() {
    lastProgressNanos = loop.getNanos();
    if (!isAdvancing || reader.hasInput() || writer.getQueuedCount() > 0 || !pushes.isEmpty()) {
      advance();
    }
  }

  private boolean mayMove() {
    return session.isAuthenticated()
        && !session.isQuitting()
        && !blocker.isBlocking()
        && backend.mayMove();
  }

  private void moveToLoop(ConnectionLoop target) {
    session.changeState(MOVING);
    loopSelector.cancelMoveTimer();
    channel.config().setAutoRead(false);
    backend.leaveLoop();
    loop.removeConnection(this);
    target.adoptChannel(channel, () -> joinLoop(target));
  }

  private void joinLoop(ConnectionLoop target) {
    if (isInState(MOVING)) {
      loop = target;
      backend.joinLoop();
      target.addConnection(this);
      session.changeState(SERVING);
      advance();
    }
  }

  private boolean isInState(ConnectionState state) {
    return session.getState() == state;
  }

  private void closeIfAnonymous() {
    if (!channel.eventLoop().inEventLoop()) {
      return; // It has authenticated, or it would not have moved.
    }
    if (!session.isAuthenticated()) {
      channel.close();
    }
  }

  private void releaseResources() {
    boolean wasMoving = isInState(MOVING);
    session.changeState(CLOSED);
    context.sessions().removeSession(session);
    if (!wasMoving) {
      backend.cancelRequests();
      loop.removeConnection(this);
    }
    blocker.close();
    pushes.close();
    reader.discardInput();
    writer.discardReplies();
    output.flush();
    backend.getTransaction().release();
    backend.onClosed();
    flowControl.releaseReservation();
  }
}
