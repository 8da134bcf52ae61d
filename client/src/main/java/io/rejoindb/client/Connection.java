package io.rejoindb.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.rejoindb.resp.ProgressMessages;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.TokenErrors;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection to one server, confined to one I/O thread. Requests are sent only after
 * the handshake has succeeded, so that none reaches another cluster at a recycled address.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int MIN_BACKLOG_COUNT = 16;

  /** A reply of this size blocks the connection while it arrives. */
  private static final int MIN_BLOCKING_REPLY_BYTES = 4 << 20;

  /** The connect timeout of each IP address of a name but the last. */
  private static final int NEXT_ADDRESS_DELAY_MILLIS = 1_000;

  private static final int CONNECT_TIMEOUT_MILLIS = 30_000;

  /** At this rate, the largest request takes about the longest timeout. */
  private static final long MIN_UPLOAD_BYTES_PER_SECOND = 50_000;

  /** Less than half of the shortest token window, the delay at which a server refuses a write. */
  private static final long ELAPSED_REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  final ServerAddress address;
  private final IoContext context;
  private final BiConsumer<Connection, Throwable> closeListener;
  private final ReplyReader replyReader;
  private final DeadlineReporter deadlineReporter;
  private final ReplyAcknowledger acknowledger;
  private final ArrayDeque<Request> unsent = new ArrayDeque<>();
  private final ArrayDeque<Request> inFlight = new ArrayDeque<>();
  private final Runnable flushTask = this::flush;

  /** The calls in {@link #unsent} and {@link #inFlight}, by {@link TrafficClass}. */
  private final int[] callCounts = new int[TrafficClass.values().length];

  private @Nullable Channel channel;
  private Consumer<Connection> blockListener = connection -> {};

  /** The oldest request, once it is known to be slow. */
  private @Nullable Request blockingRequest;

  /** Whether the server has executed a request, and has not only held or redirected it. */
  private boolean hasServed;

  private int pendingHandshakeReplyCount;
  private boolean isFlushScheduled;
  private boolean wasEstablished;
  private boolean isClosed;
  private long lastProgressNanos;
  private long lastReadNanos;
  private long replyStartNanos;
  private long handshakeEndNanos;
  private long lastElapsedReportNanos;

  Connection(
      IoContext context, ServerAddress address, BiConsumer<Connection, Throwable> closeListener) {
    this.context = context;
    this.address = address;
    this.closeListener = closeListener;
    this.replyReader = new ReplyReader(context.settings().maxReplyBytes());
    this.lastProgressNanos = context.getNanos();
    context.identity().connectionBudget.addConnections(1);
    this.acknowledger = new ReplyAcknowledger(context, this);
    this.deadlineReporter = new DeadlineReporter(lastProgressNanos);
  }

  /**
   * Starts connecting. After {@code AUTH}, each of {@code handshake} must get a non-error reply.
   */
  void open(List<byte[][]> handshake) {
    open(handshake, UnaryOperator.identity());
  }

  /**
   * Like {@link #open(List)}, and tries the IP addresses that {@code selector} returns, in turn.
   */
  void open(List<byte[][]> handshake, UnaryOperator<List<InetAddress>> selector) {
    // Connecting in a later task keeps a synchronous failure from re-entering the caller.
    context
        .host()
        .resolveHost(address.host())
        .thenAcceptAsync(
            ips -> connect(selector.apply(ips), handshake), context.host().getEventLoop())
        .exceptionallyAsync(
            failure -> {
              close(
                  new IOException(
                      "cannot connect to " + address + ": " + failure.getMessage(), failure));
              return null;
            },
            context.host().getEventLoop());
  }

  private void connect(List<InetAddress> ips, List<byte[][]> handshake) {
    if (isClosed) {
      return;
    }
    ChannelFuture connectFuture =
        context
            .host()
            .connectChannel(
                new InetSocketAddress(ips.get(0), address.port()),
                ips.size() > 1 ? NEXT_ADDRESS_DELAY_MILLIS : CONNECT_TIMEOUT_MILLIS);
    channel = connectFuture.channel();
    pendingHandshakeReplyCount =
        handshake.size() + (context.settings().authRequest() == null ? 0 : 1);
    connectFuture.addListener(result -> {
      try {
        if (result.isSuccess()) {
          startHandshake(connectFuture.channel(), handshake);
        } else if (ips.size() > 1) {
          connect(ips.subList(1, ips.size()), handshake);
        } else {
          close(result.cause());
        }
      } catch (RuntimeException | Error failure) {
        close(failure);
      }
    });
  }

  /** Netty 4.1 verifies no host name by default, and a system property can turn it off in 4.2. */
  private SslHandler createSslHandler(SslContext sslContext, Channel connected) {
    SslHandler handler = sslContext.newHandler(connected.alloc(), address.host(), address.port());
    SSLParameters parameters = handler.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    handler.engine().setSSLParameters(parameters);
    return handler;
  }

  private void startHandshake(Channel connected, List<byte[][]> handshake) {
    connected.pipeline().addLast(this);
    Supplier<Optional<SslContext>> sslContext = context.settings().sslContext();
    if (sslContext != null) {
      sslContext
          .get()
          .ifPresent(each -> connected.pipeline().addFirst(createSslHandler(each, connected)));
    }
    Supplier<byte[][]> authSupplier = context.settings().authRequest();
    byte[][] authRequest = authSupplier == null ? null : authSupplier.get();
    ByteBuf batch = connected.alloc().ioBuffer();
    if (authRequest != null) {
      encodeRequest(Request.createInternal(authRequest, this::onHandshakeReply), batch);
    }
    for (byte[][] arguments : handshake) {
      encodeRequest(Request.createInternal(arguments, this::onHandshakeReply), batch);
    }
    connected.writeAndFlush(batch, connected.voidPromise());
    scheduleFlush();
  }

  private void onHandshakeReply(Reply reply) {
    if (reply instanceof Reply.SimpleError error) {
      close(new ErrorReplyException(error));
    } else if (--pendingHandshakeReplyCount == 0) {
      wasEstablished = true;
      handshakeEndNanos = context.getNanos();
      lastElapsedReportNanos = handshakeEndNanos;
      scheduleFlush();
    }
  }

  /** Queues a request. All requests queued in one pass of the event loop share a system call. */
  void send(Request request) {
    if (getPendingCount() == 0) {
      lastProgressNanos = context.getNanos();
    }
    unsent.add(request);
    countCall(request, 1);
    scheduleFlush();
  }

  private void countCall(Request request, int addedCount) {
    if (request instanceof Call<?> call) {
      callCounts[call.getTrafficClass().ordinal()] += addedCount;
    }
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      context.host().getEventLoop().execute(flushTask);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    Channel ready = channel;
    if (ready == null || !isEstablished()) {
      return;
    }
    try {
      while (!unsent.isEmpty() && ready.isWritable()) {
        sendBatch(ready);
      }
    } catch (RuntimeException | Error failure) {
      // Requests in flight may not have been written, so later replies would not match.
      close(failure);
    }
  }

  /** A call that cannot be encoded fails alone. One that is overdue awaits the deadline scan. */
  private void sendBatch(Channel ready) {
    ByteBuf batch = ready.alloc().ioBuffer(Math.min(MAX_BATCH_BYTES, 256 * unsent.size()));
    long nowNanos = context.getNanos();
    long nowMillis = context.host().getWallClockMillis();
    for (; !unsent.isEmpty() && batch.readableBytes() < MAX_BATCH_BYTES; unsent.remove()) {
      Request request = unsent.element();
      int batchBytes = batch.writerIndex();
      try {
        if (!(request instanceof Call<?> call)) {
          encodeRequest(request, batch);
        } else if (!call.canSend(nowNanos, nowMillis)) {
          countCall(call, -1);
        } else if (nowNanos - call.getStartDeadlineNanos() >= 0) {
          countCall(call, -1);
          // Its callback may add to the queue.
          context.host().getEventLoop().execute(call::onStartDeadlineMissed);
        } else {
          reportElapsedTimeIfDue(nowNanos, batch);
          reportDeadlineIfDue(call, nowNanos, batch);
          batchBytes = batch.writerIndex();
          encodeRequest(request, batch);
        }
      } catch (RuntimeException | Error failure) {
        ready.writeAndFlush(batch.writerIndex(batchBytes), ready.voidPromise());
        if (!(request instanceof Call<?> call) || request.equals(inFlight.peekLast())) {
          throw failure;
        }
        unsent.remove(call);
        countCall(call, -1);
        call.fail("cannot be encoded", failure);
        return;
      }
    }
    ready.writeAndFlush(batch, ready.voidPromise());
  }

  /**
   * Lets the server refuse a write that is delayed until the token of another attempt may have
   * expired.
   */
  private void reportElapsedTimeIfDue(long nowNanos, ByteBuf batch) {
    if (nowNanos - lastElapsedReportNanos >= ELAPSED_REPORT_INTERVAL_NANOS) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - handshakeEndNanos);
      byte[][] arguments = Arguments.encodeAll("RJ.ELAPSED", Long.toString(elapsedMillis));
      encodeRequest(Request.createInternal(arguments, reply -> {}), batch);
      lastElapsedReportNanos = nowNanos;
    }
  }

  private void reportDeadlineIfDue(Call<?> call, long nowNanos, ByteBuf batch) {
    Request report = deadlineReporter.createReportIfDue(call.getStartDeadlineNanos(), nowNanos);
    if (report != null) {
      encodeRequest(report, batch);
    }
    call.reportedDeadlineNanos = deadlineReporter.getReportedNanos();
  }

  private void encodeRequest(Request request, ByteBuf batch) {
    request.encode(batch);
    inFlight.add(request);
  }

  /** Returns whether the connection is open and its handshake has succeeded. */
  boolean isEstablished() {
    return channel != null && channel.isActive() && pendingHandshakeReplyCount == 0;
  }

  boolean isClosed() {
    return isClosed;
  }

  int getPendingCount() {
    return unsent.size() + inFlight.size();
  }

  /** Returns whether the handshake has succeeded, even if the connection has closed since. */
  boolean wasEstablished() {
    return wasEstablished;
  }

  boolean hasCalls() {
    return hasCalls(TrafficClass.READ) || hasCalls(TrafficClass.WRITE);
  }

  boolean hasCalls(TrafficClass trafficClass) {
    return callCounts[trafficClass.ordinal()] > 0;
  }

  /** Returns whether many requests are pending, or the socket's buffer is full. */
  boolean hasBacklog() {
    return getPendingCount() >= MIN_BACKLOG_COUNT || (channel != null && !channel.isWritable());
  }

  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  /** Returns how long requests have waited without any progress, or 0 if there are none. */
  long getSilenceNanos(long nowNanos) {
    return getPendingCount() == 0 ? 0 : nowNanos - lastProgressNanos;
  }

  /** Returns how long the oldest incomplete call may take to reach the server over a slow link. */
  long getUploadAllowanceNanos() {
    for (Request request : inFlight) {
      if (request instanceof Call<?> call) {
        long requestBytes = call.isDone() ? 0 : call.command.computeRequestBytes();
        return TimeUnit.SECONDS.toNanos(requestBytes) / MIN_UPLOAD_BYTES_PER_SECOND;
      }
    }
    return 0;
  }

  void removeDoneCalls() {
    unsent.removeIf(request -> {
      boolean isDone = request instanceof Call<?> call && call.isDone();
      countCall(request, isDone ? -1 : 0);
      return isDone;
    });
  }

  /** Closes the socket, notifies the close listener, and then ends all pending requests. */
  void close(Throwable cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    context.identity().connectionBudget.addConnections(-1);
    Channel closing = channel;
    channel = null;
    try {
      if (closing != null) {
        closing.close();
      }
    } finally {
      closeListener.accept(this, cause);
    }
    while (!inFlight.isEmpty()) {
      inFlight.remove().onConnectionClosed(true, cause);
    }
    while (!unsent.isEmpty()) {
      unsent.remove().onConnectionClosed(false, cause);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext handlerContext, ByteBuf in) {
    lastProgressNanos = context.getNanos();
    lastReadNanos = lastProgressNanos;
    try {
      replyStartNanos = replyReader.getPartialReplyBytes() == 0 ? lastReadNanos : replyStartNanos;
      for (Reply reply; !isClosed && (reply = readReply(in)) != null; ) {
        replyStartNanos = lastReadNanos;
        if (replyReader.wasPush()) {
          handlePush(reply);
        } else {
          handleReply(reply);
        }
      }
      if (blockingRequest == null
          && replyReader.getPartialReplyBytes() >= MIN_BLOCKING_REPLY_BYTES
          && lastReadNanos - replyStartNanos >= ProgressMessages.MAX_DELAY_NANOS) {
        markBlocked();
      }
    } catch (IOException | RuntimeException | Error failure) {
      // The rest of the input is lost. Netty's own handling allocates before it reports that.
      close(failure);
    }
  }

  private void handlePush(Reply push) {
    Reply kind = Replies.toList(push).get(0);
    if (kind.equals(ProgressMessages.SERVING)) {
      hasServed = true;
    } else if (kind.equals(ProgressMessages.RUNNING)) {
      markBlocked();
    } else if (!context.wakeListeners().tryHandlePush(push)) {
      context.identity().recordWatermark(push);
    }
  }

  private void markBlocked() {
    blockingRequest = inFlight.peek();
    blockListener.accept(this);
  }

  /** {@code listener} runs, possibly again, while the oldest request is known to be slow. */
  void setBlockListener(Consumer<Connection> listener) {
    blockListener = listener;
  }

  boolean isBlocked() {
    return blockingRequest != null;
  }

  boolean isBlockedByWrite(int slot) {
    return blockingRequest instanceof Call<?> call
        && call.slot == slot
        && call.getTrafficClass() == TrafficClass.WRITE;
  }

  boolean hasIncompleteCall() {
    return Stream.concat(inFlight.stream(), unsent.stream())
        .anyMatch(request -> request instanceof Call<?> call && !call.isDone());
  }

  /**
   * Removes the calls behind the oldest request, as far as they can be repeated. Behind a large
   * reply the server answers them too, so there a call moves only once.
   */
  List<Call<?>> removeBlockedCalls() {
    List<Call<?>> calls = new ArrayList<>();
    boolean isReceiving = replyReader.getPartialReplyBytes() > 0;
    for (int index = 0, count = inFlight.size(); index < count; index++) {
      Request request = inFlight.remove();
      if (index > 0
          && request instanceof Call<?> call
          && !(isReceiving && call.getMoveCount() > 0)) {
        DiscardedAttempt attempt = call.tryDiscardAttempt();
        if (attempt != null) {
          calls.add(call);
          request = attempt;
        }
      }
      inFlight.add(request);
    }
    unsent.removeIf(request -> request instanceof Call<?> call && calls.add(call));
    calls.forEach(call -> countCall(call, -1));
    return calls;
  }

  private void handleReply(Reply reply) throws IOException {
    Request request = inFlight.peek();
    if (request == null) {
      throw new IOException(address + " sent a reply without a request: " + reply);
    }
    if (replyReader.wasSkipped() && request instanceof Call<?> call) {
      call.onReplySkipped(replyReader.getReplyBytes(), context.settings().maxReplyBytes());
    }
    Reply merged = request.mergeReply(reply);
    if (merged != null) {
      countCall(request, -1);
      blockingRequest = null;
      inFlight.remove().onReply(this, merged);
    }
  }

  /** Lets the server drop the reply that is being handled, unless it is of release 0.3.0. */
  void acknowledgeReply(byte[] token, int slot) {
    long replyBytes = replyReader.getReplyBytes();
    if (hasServed && replyBytes >= TokenErrors.MIN_FORGETTABLE_REPLY_BYTES) {
      acknowledger.addToken(token, slot, replyBytes);
    }
  }

  private boolean tryReserveReply(long heapBytes) {
    return inFlight.peek() instanceof Call<?> call
        ? call.tryReserveReply(this, heapBytes)
        : !(inFlight.peek() instanceof DiscardedAttempt);
  }

  /** Frees the partial reply of {@code call}, whose reservation has ended. */
  void skipPartialReply(Call<?> call) {
    if (call.equals(inFlight.peek())) {
      replyReader.skipPartialReply();
    }
  }

  private @Nullable Reply readReply(ByteBuf in) {
    boolean isPacking = inFlight.peek() instanceof Call<?> call && call.acceptsPackedReply();
    try {
      return replyReader.readReply(
          in, isPacking ? context.settings().version() : null, this::tryReserveReply);
    } catch (OutOfMemoryError failure) {
      // A retry would fill the heap again.
      if (inFlight.peek() instanceof Call<?> call) {
        call.fail("got a reply that does not fit in the heap", failure);
      }
      throw failure;
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
    if (handlerContext.channel().isWritable()) {
      scheduleFlush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext handlerContext) {
    closeAfterServer(new IOException(address + " closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    if (cause instanceof IOException) {
      closeAfterServer(cause);
    } else {
      close(cause);
    }
  }

  private void closeAfterServer(Throwable cause) {
    for (Request request : inFlight) {
      if (request instanceof Call<?> call && hasServed && context.host().mayRequestEndServer()) {
        call.recordServerLoss(address, lastReadNanos, context.getNanos());
      }
    }
    close(cause);
  }
}
