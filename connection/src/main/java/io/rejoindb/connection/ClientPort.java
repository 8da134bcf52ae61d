package io.rejoindb.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.io.EarlyInput;
import io.rejoindb.connection.io.StallMonitor;
import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.loop.ManagedConnection;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.transport.Channels;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts client connections, limits their number, and ends them. Any thread may call it. */
public final class ClientPort {
  /** While draining, a connection stays open until it has been silent for this long. */
  public static final long DRAIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final byte[] TOO_MANY_CLIENTS =
      "-ERR max number of clients reached\r\n".getBytes(US_ASCII);

  private static final long DRAIN_POLL_MILLIS = 5;

  /** A standby's connections idle for days, and NAT gateways drop such flows after minutes. */
  private static final int KEEPALIVE_IDLE_SECONDS = 60;

  private final ConnectionContext context;
  private final ConnectionLoops loops;
  private final EventLoop coreLoop;
  private final Consumer<Channel> channelInitializer;
  private final Function<Connection, Backend> backendFactory;
  private final AtomicLong drainCheckCount = new AtomicLong();

  // Confined to the core's event loop.
  private @Nullable Channel listener;
  private long lastConnectionId;
  private long stallCheckCount;

  /**
   * Creates a port that does not listen yet.
   *
   * @param channelInitializer adds the TLS handler to an accepted channel, if TLS is on
   * @param backendFactory runs on the loop of each new connection
   */
  public ClientPort(
      ConnectionContext context,
      Consumer<Channel> channelInitializer,
      Function<Connection, Backend> backendFactory) {
    this.context = context;
    this.channelInitializer = channelInitializer;
    this.backendFactory = backendFactory;
    loops = context.loops();
    coreLoop = loops.getCoreLoop().getEventLoop();
  }

  /** Starts to listen. It may be called again after a failure. */
  public ChannelFuture bind(InetSocketAddress address) {
    ChannelFuture binding =
        Channels.createServerBootstrap()
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS)
            .group(coreLoop)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addChannel(channel);
                  }
                })
            .bind(address);
    return binding.addListener(_ -> {
      if (binding.isSuccess()) {
        listener = binding.channel();
        var eviction = scheduleEviction();
        binding.channel().closeFuture().addListener(_ -> eviction.cancel(false));
      }
    });
  }

  /** Serves {@code channel}, which is registered with an event loop and does not read yet. */
  public void addChannel(Channel channel) {
    channel.pipeline().addLast(new EarlyInput());
    // A channel can change its event loop only once its registration is complete.
    channel
        .eventLoop()
        .execute(() -> loops.getCoreLoop().adoptChannel(channel, () -> acceptChannel(channel)));
  }

  /** Starts the periodic checks of a port that is never bound, until the future is cancelled. */
  public Future<?> scheduleEviction() {
    long periodNanos = context.options().stallTimeout().toNanos() / StallMonitor.CHECKS_PER_TIMEOUT;
    Runnable evictStalledConnections =
        () -> {
          if (++stallCheckCount % StallMonitor.CHECKS_PER_TIMEOUT == 0
              || context.memoryBudget().isScarce()) {
            loops.executeForEach(ManagedConnection::closeIfStalled);
          }
        };
    return coreLoop.scheduleWithFixedDelay(
        evictStalledConnections, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Ends all connections. Each keeps getting replies until it falls silent. After {@code timeout},
   * unfinished requests get an error that says whether they may have been applied, and a connection
   * that has written stays open only while its client takes the replies. The future completes when
   * the port and all connections are closed.
   *
   * @param expectsConnections keeps the port open without connections, at most until {@code
   *     timeout}
   */
  public CompletableFuture<Boolean> drain(Duration timeout, BooleanSupplier expectsConnections) {
    CompletableFuture<Boolean> drained = new CompletableFuture<>();
    long deadlineNanos = context.getNanos() + timeout.toNanos();
    coreLoop.execute(() -> continueDrain(deadlineNanos, expectsConnections, drained));
    return drained;
  }

  /**
   * Returns how often {@link #drain} has checked an open connection after its timeout. The count
   * stops rising when all connections are closed, or the event loops of the others hang.
   */
  public long getDrainCheckCount() {
    return drainCheckCount.get();
  }

  /** Closes the connections whose password has been removed. Any thread may call it. */
  public void closeRevokedConnections() {
    coreLoop.execute(() -> loops.executeForEach(ManagedConnection::closeIfRevoked));
  }

  private void acceptChannel(Channel channel) {
    ConnectionMetrics metrics = loops.getCoreLoop().getMetrics();
    if (loops.getConnectionCount() >= context.options().maxConnectionCount()) {
      metrics.addCount(ConnectionCounter.CONNECTIONS_REJECTED, 1);
      channel
          .writeAndFlush(Unpooled.wrappedBuffer(TOO_MANY_CLIENTS))
          .addListener(ChannelFutureListener.CLOSE);
      return;
    }
    metrics.addCount(ConnectionCounter.CONNECTIONS_ACCEPTED, 1);
    loops.addToConnectionCount(1);
    channel.closeFuture().addListener(_ -> loops.addToConnectionCount(-1));
    loops.recordWork(loops.getCoreLoop(), ConnectionLoops.WORK_PER_CONNECTION, context.getNanos());
    long id = ++lastConnectionId;
    ConnectionLoop loop = loops.chooseFirstLoop(id);
    loop.adoptChannel(
        channel,
        () -> {
          channelInitializer.accept(channel);
          channel
              .pipeline()
              .addLast(new ClientConnection(context, loop, channel, id, backendFactory));
          if (channel.isOpen()) {
            channel.pipeline().remove(EarlyInput.class);
          }
        });
  }

  private void continueDrain(
      long deadlineNanos, BooleanSupplier expectsConnections, CompletableFuture<Boolean> drained) {
    boolean isOverdue = context.getNanos() - deadlineNanos >= 0;

    boolean isDrained =
        loops.getConnectionCount() == 0 && (isOverdue || !expectsConnections.getAsBoolean());
    if (listener != null && (isOverdue || isDrained)) {
      listener.close();
    }
    if (isDrained) {
      loops.stopWorkerLoops();
      drained.complete(true);
      return;
    }
    if (!isOverdue) {
      loops.executeForEach(connection -> connection.closeIfIdleFor(DRAIN_IDLE_NANOS));
    } else {
      boolean awaitsPipelines =
          context.getNanos() - deadlineNanos < context.options().getCloseTimeout().toNanos();
      loops.executeForEach(connection -> {
        drainCheckCount.incrementAndGet();
        if (awaitsPipelines) {
          connection.closeAfterPipeline(DRAIN_IDLE_NANOS);
        } else {
          connection.closeWithErrors();
        }
      });
    }
    coreLoop.schedule(
        () -> continueDrain(deadlineNanos, expectsConnections, drained),
        DRAIN_POLL_MILLIS,
        TimeUnit.MILLISECONDS);
  }
}
