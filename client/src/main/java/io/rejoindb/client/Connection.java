package io.rejoindb.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection to one server, confined to one I/O thread. Requests are sent only after
 * the handshake has succeeded, so that none reaches another cluster at a recycled address.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  final ServerAddress address;
  private final IoContext context;
  private final BiConsumer<Connection, Throwable> closeListener;
  private final ReplyDecoder decoder = new ReplyDecoder();
  private final ArrayDeque<Request> unsent = new ArrayDeque<>();
  private final ArrayDeque<Request> inFlight = new ArrayDeque<>();
  private final Runnable flushTask = this::flush;

  private @Nullable Channel channel;
  private int pendingHandshakeReplyCount;
  private boolean isFlushScheduled;
  private boolean isClosed;
  private long lastProgressNanos = System.nanoTime();

  Connection(
      IoContext context, ServerAddress address, BiConsumer<Connection, Throwable> closeListener) {
    this.context = context;
    this.address = address;
    this.closeListener = closeListener;
  }

  /**
   * Starts connecting. After {@code AUTH}, each of {@code handshake} must get a non-error reply.
   */
  void open(List<byte[][]> handshake) {
    // Connecting in a later task keeps a synchronous failure from re-entering the caller.
    context
        .resources()
        .getHostResolver()
        .resolveHost(address.host())
        .thenAcceptAsync(
            ips -> connect(new InetSocketAddress(ips.get(0), address.port()), handshake),
            context.eventLoop())
        .exceptionallyAsync(
            failure -> {
              close(
                  new IOException(
                      "cannot connect to " + address + ": " + failure.getMessage(), failure));
              return null;
            },
            context.eventLoop());
  }

  @SuppressWarnings("deprecation") // Netty 4.1 lacks RECVBUF_ALLOCATOR.
  private void connect(InetSocketAddress resolved, List<byte[][]> handshake) {
    if (isClosed) {
      return;
    }
    ChannelFuture connectFuture =
        new Bootstrap()
            .group(context.eventLoop())
            .channel(context.resources().getChannelClass())
            .option(
                ChannelOption.RCVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(2048, 2048, MAX_READ_BYTES))
            .handler(this)
            .connect(resolved);
    channel = connectFuture.channel();
    pendingHandshakeReplyCount =
        handshake.size() + (context.settings().authRequest() == null ? 0 : 1);
    connectFuture.addListener(result -> {
      if (result.isSuccess()) {
        startHandshake(connectFuture.channel(), handshake);
      } else {
        close(result.cause());
      }
    });
  }

  private void startHandshake(Channel connected, List<byte[][]> handshake) {
    SslContext sslContext = context.settings().sslContext();
    if (sslContext != null) {
      connected
          .pipeline()
          .addFirst(sslContext.newHandler(connected.alloc(), address.host(), address.port()));
    }
    ByteBuf batch = connected.alloc().ioBuffer();
    byte[][] authRequest = context.settings().authRequest();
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
      scheduleFlush();
    }
  }

  /** Queues a request. All requests queued in one pass of the event loop share a system call. */
  void send(Request request) {
    if (getPendingCount() == 0) {
      lastProgressNanos = System.nanoTime();
    }
    unsent.add(request);
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      context.eventLoop().execute(flushTask);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    Channel ready = channel;
    if (ready == null || !isEstablished()) {
      return;
    }
    while (!unsent.isEmpty() && ready.isWritable()) {
      ByteBuf batch = ready.alloc().ioBuffer(Math.min(MAX_BATCH_BYTES, 256 * unsent.size()));
      while (!unsent.isEmpty() && batch.readableBytes() < MAX_BATCH_BYTES) {
        encodeRequest(unsent.remove(), batch);
      }
      ready.writeAndFlush(batch, ready.voidPromise());
    }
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

  /** Returns how long requests have waited without any progress, or 0 if there are none. */
  long getSilenceNanos(long nowNanos) {
    return getPendingCount() == 0 ? 0 : nowNanos - lastProgressNanos;
  }

  /** Visits all pending calls, and removes the unsent ones that are complete afterwards. */
  void visitCalls(Consumer<Call<?>> visitor) {
    for (ArrayDeque<Request> requests : List.of(inFlight, unsent)) {
      for (Request request : requests) {
        if (request instanceof Call<?> call) {
          visitor.accept(call);
        }
      }
    }
    unsent.removeIf(request -> request instanceof Call<?> call && call.isDone());
  }

  /** Closes the socket, notifies the close listener, and then ends all pending requests. */
  void close(Throwable cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (channel != null) {
      channel.close();
      channel = null;
    }
    closeListener.accept(this, cause);
    while (!inFlight.isEmpty()) {
      inFlight.remove().onConnectionClosed(true, cause);
    }
    while (!unsent.isEmpty()) {
      unsent.remove().onConnectionClosed(false, cause);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext handlerContext, ByteBuf in) throws IOException {
    lastProgressNanos = System.nanoTime();
    for (Reply reply; !isClosed && (reply = decoder.decode(in)) != null; ) {
      Request request = inFlight.poll();
      if (request == null) {
        throw new IOException(address + " sent a reply without a request: " + reply);
      }
      request.onReply(this, reply);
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
    close(new IOException(address + " closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    close(cause);
  }
}
