package io.rejoindb.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.io.EarlyInput;
import io.rejoindb.connection.io.TlsHandshakeQueue;
import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.DeadConnectionDetector;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Gives each accepted channel its loop and handlers, or refuses it. Runs on the core's event loop.
 */
final class ConnectionAcceptor {
  private static final byte[] TOO_MANY_CLIENTS =
      "-ERR max number of clients reached\r\n".getBytes(US_ASCII);

  /** A refusal over TLS needs a handshake. Beyond this many at once, it is only a close. */
  private static final int MAX_TLS_REFUSAL_COUNT = 8;

  private static final long TLS_REFUSAL_TIMEOUT_SECONDS = 2;

  private final ConnectionContext context;
  private final ConnectionLoops loops;
  private final Consumer<Channel> channelInitializer;
  private final Function<Connection, Backend> backendFactory;
  private final Map<ConnectionLoop, TlsHandshakeQueue> handshakesByLoop = new ConcurrentHashMap<>();
  private final Semaphore tlsRefusalPermits = new Semaphore(MAX_TLS_REFUSAL_COUNT);

  /** Whether the last channel that {@link #channelInitializer} got accepts only TLS. */
  private volatile boolean requiresTls;

  private long lastConnectionId;

  ConnectionAcceptor(
      ConnectionContext context,
      Consumer<Channel> channelInitializer,
      Function<Connection, Backend> backendFactory) {
    this.context = context;
    this.channelInitializer = channelInitializer;
    this.backendFactory = backendFactory;
    loops = context.loops();
  }

  /** Takes {@code channel}, whose only handler is an {@link EarlyInput}. */
  void acceptChannel(Channel channel) {
    if (loops.getConnectionCount() >= context.options().maxConnectionCount()) {
      refuseChannel(channel);
      return;
    }
    loops.getCoreLoop().getMetrics().addCount(ConnectionCounter.CONNECTIONS_ACCEPTED, 1);
    loops.addToConnectionCount(1);
    channel.closeFuture().addListener(_ -> loops.addToConnectionCount(-1));
    loops.recordWork(loops.getCoreLoop(), ConnectionLoops.WORK_PER_CONNECTION, context.getNanos());
    long id = ++lastConnectionId;
    ConnectionLoop loop = loops.chooseFirstLoop(id);
    loop.adoptChannel(
        channel,
        () ->
            startChannel(
                channel, loop, new ClientConnection(context, loop, channel, id, backendFactory)));
  }

  private void refuseChannel(Channel channel) {
    loops.getCoreLoop().getMetrics().addCount(ConnectionCounter.CONNECTIONS_REJECTED, 1);
    context
        .auditLog()
        .recordRefusedConnection(
            context.options().maxConnectionCount(), ClientSession.formatRemoteAddress(channel));
    if (!requiresTls) {
      sendRefusal(channel);
    } else if (!tlsRefusalPermits.tryAcquire()) {
      channel.close();
    } else {
      channel.closeFuture().addListener(_ -> tlsRefusalPermits.release());
      ConnectionLoop loop = loops.chooseBulkLoop(lastConnectionId);
      loop.adoptChannel(
          channel,
          () -> {
            loop.addWork(ConnectionLoops.WORK_PER_CONNECTION);
            startChannel(channel, loop, new TlsRefusal());
          });
    }
  }

  private static void sendRefusal(Channel channel) {
    channel
        .writeAndFlush(Unpooled.wrappedBuffer(TOO_MANY_CLIENTS))
        .addListener(ChannelFutureListener.CLOSE);
  }

  /** Runs on {@code loop}. */
  private void startChannel(Channel channel, ConnectionLoop loop, ChannelHandler handler) {
    ChannelPipeline pipeline = channel.pipeline();
    channelInitializer.accept(channel);
    requiresTls = pipeline.get(SslHandler.class) != null;
    if (requiresTls || pipeline.get(OptionalSslHandler.class) != null) {
      handshakesByLoop
          .computeIfAbsent(loop, _ -> new TlsHandshakeQueue(loop.getEventLoop()))
          .addChannel(channel);
    }
    pipeline.addLast(handler);
    if (channel.isOpen()) {
      DeadConnectionDetector.enableKeepalive(channel, ConnectionOptions.DEAD_HOST_TIMEOUT);
      pipeline.remove(EarlyInput.class);
    }
  }

  /** Answers the first command with the refusal. An earlier close would reset the connection. */
  private static final class TlsRefusal extends ChannelInboundHandlerAdapter {
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      Channel channel = context.channel();
      context
          .executor()
          .schedule(
              () -> Channels.closeAtOnce(channel), TLS_REFUSAL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      channel.config().setAutoRead(true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ReferenceCountUtil.release(message);
      sendRefusal(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
