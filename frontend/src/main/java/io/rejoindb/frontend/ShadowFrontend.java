package io.rejoindb.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.rejoindb.connection.ClientPort;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.frontend.diagnostics.Diagnostics;
import io.rejoindb.frontend.mirror.RequestMirror;
import io.rejoindb.frontend.state.FrontendContext;
import io.rejoindb.frontend.state.HandoverState;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.transport.NettyTaskLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Serves a leader's {@link RequestMirror} like a client, on an event loop and within a memory
 * budget of its own, and discards the encoded replies. Thread-safe.
 */
public final class ShadowFrontend {
  private static final long MEMORY_BUDGET_BYTES = 4 << 20;

  /** Bounds the work of requests with large replies, as a slow client would. */
  private static final long REPLY_BYTES_PER_SECOND = 16 << 20;

  private static final long MAX_REPLY_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * After this long at the rate limit, the connection is closed, and the leader opens another. That
   * discards the requests in the socket buffers, whose replies could take hours.
   */
  private static final long MAX_BUSY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final FrontendContext context;
  private final ClientPort port;

  /** {@code shadowRequests} is the request path of a {@code ShadowService}. */
  public ShadowFrontend(Frontend frontend, RequestService shadowRequests, EventLoop eventLoop) {
    FrontendContext served = frontend.getContext();
    ConnectionOptions options = served.connections().options();
    ConnectionContext connections =
        new ConnectionContext(
            new ConnectionOptions(
                options.authenticationTimeout(),
                options.stallTimeout(),
                options.maxConnectionCount(),
                MEMORY_BUDGET_BYTES),
            Authenticator.NONE,
            new ConnectionLoops(eventLoop, 0),
            served.replica()::isMachineSaturated,
            _ -> {});
    context =
        new FrontendContext(
            served.holdTimeout(),
            connections,
            served.clusterId(),
            served.topology(),
            served.replica(),
            shadowRequests,
            served.topologyReplies(),
            new Diagnostics(served.replica()::getTime),
            // These two are never connected, so a mirrored request cannot leave the process.
            new RequestMirror(),
            new HandoverState(new NettyTaskLoop(eventLoop)),
            MessageHub.createUnused());
    port =
        new ClientPort(
            connections,
            channel -> channel.pipeline().addLast(new ReplySink(connections::getNanos)),
            connection -> new ReplicaBackend(context, connection));
  }

  /** Takes over an authenticated peer connection. It must be called on that connection's loop. */
  public void acceptChannel(Channel channel) {
    channel.config().setAutoRead(false);
    port.addChannel(channel);
  }

  public ConnectionMetrics getMetrics() {
    return context.connections().loops().sumMetrics();
  }

  static final class ReplySink extends ChannelOutboundHandlerAdapter {
    private final LongSupplier clock;
    private long idleNanos;
    private long busyNanos;

    ReplySink(LongSupplier clock) {
      this.clock = clock;
      idleNanos = clock.getAsLong();
    }

    @Override
    public void write(
        ChannelHandlerContext handlerContext, Object message, ChannelPromise promise) {
      ByteBuf replies = (ByteBuf) message;
      long nowNanos = clock.getAsLong();
      // busyNanos grows only while the replies take over two thirds of the rate limit.
      busyNanos = Math.max(0, busyNanos - 2 * Math.max(0, nowNanos - idleNanos));
      long replyNanos = TimeUnit.SECONDS.toNanos(replies.readableBytes()) / REPLY_BYTES_PER_SECOND;
      busyNanos += replyNanos;
      long delayNanos = Math.max(0, idleNanos - nowNanos) + replyNanos;
      idleNanos = nowNanos + delayNanos;
      replies.release();
      if (busyNanos > MAX_BUSY_NANOS) {
        handlerContext.executor().execute(handlerContext::close);
      }
      if (delayNanos <= MAX_REPLY_BURST_NANOS) {
        // Not within this call: a socket completes no write before the flush.
        handlerContext.executor().execute(promise::trySuccess);
      } else {
        handlerContext
            .executor()
            .schedule(() -> promise.trySuccess(), delayNanos, TimeUnit.NANOSECONDS);
      }
    }
  }
}
