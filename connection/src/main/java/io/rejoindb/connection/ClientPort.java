package io.rejoindb.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.io.EarlyInput;
import io.rejoindb.connection.io.StallMonitor;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.loop.ConnectionSweep;
import io.rejoindb.connection.loop.ManagedConnection;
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

  /** The same within a long pipeline, which the client's library would repeat after a close. */
  public static final long PIPELINE_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long DRAIN_POLL_MILLIS = 5;

  /** Paces the closes, after each of which a client connects to another process. */
  private static final int DRAIN_CHECKS_PER_SLICE = 32;

  private static final int STALL_CHECKS_PER_SLICE = 128;

  private final ConnectionContext context;
  private final ConnectionLoops loops;
  private final EventLoop coreLoop;
  private final ConnectionAcceptor acceptor;
  private final ConnectionSweep stallSweep;
  private final ConnectionSweep drainSweep;

  private final AtomicLong drainCheckCount = new AtomicLong();

  private volatile boolean isDraining;

  // Confined to the core's event loop.
  private @Nullable Channel listener;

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

    loops = context.loops();
    coreLoop = loops.getCoreLoop().getEventLoop();
    acceptor = new ConnectionAcceptor(context, channelInitializer, backendFactory);
    stallSweep = new ConnectionSweep(loops, STALL_CHECKS_PER_SLICE, Duration.ofMillis(1));
    drainSweep =
        new ConnectionSweep(loops, DRAIN_CHECKS_PER_SLICE, Duration.ofMillis(DRAIN_POLL_MILLIS));
  }

  /** Starts to listen. It may be called again after a failure. */
  public ChannelFuture bind(InetSocketAddress address) {
    ChannelFuture binding =
        Channels.createServerBootstrap()
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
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
        .execute(
            () -> loops.getCoreLoop().adoptChannel(channel, () -> acceptor.acceptChannel(channel)));
  }

  /** Starts the periodic checks of a port that is never bound, until the future is cancelled. */
  public Future<?> scheduleEviction() {
    long periodNanos = context.options().stallTimeout().toNanos() / StallMonitor.CHECKS_PER_TIMEOUT;
    Runnable evictStalledConnections =
        () -> {
          if (++stallCheckCount % StallMonitor.CHECKS_PER_TIMEOUT == 0
              || context.memoryBudget().isScarce()) {
            stallSweep.startSweep(ManagedConnection::closeIfStalled);
          }
        };
    return coreLoop.scheduleWithFixedDelay(
        evictStalledConnections, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Lets blocking commands take no further element, before a {@link #drain}. The future completes
   * once the clients have had time to record those already taken, or after {@code timeout}.
   */
  public CompletableFuture<Boolean> suspendBlockingCommands(Duration timeout) {
    context.blockingAttempts().suspendAttempts();
    CompletableFuture<Boolean> settled = new CompletableFuture<>();
    pollBlockingAttempts(context.getNanos() + timeout.toNanos(), settled);
    return settled;
  }

  /** Returns whether {@link #drain} has been called. */
  public boolean isDraining() {
    return isDraining;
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
    isDraining = true;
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

  private void pollBlockingAttempts(long deadlineNanos, CompletableFuture<Boolean> settled) {
    long nowNanos = context.getNanos();
    if (context.blockingAttempts().isSettled(nowNanos) || nowNanos - deadlineNanos >= 0) {
      settled.complete(true);
    } else {
      coreLoop.schedule(
          () -> pollBlockingAttempts(deadlineNanos, settled),
          DRAIN_POLL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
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
      drainSweep.startSweep(connection -> connection.closeIfIdleFor(DRAIN_IDLE_NANOS));
    } else {
      boolean awaitsPipelines =
          context.getNanos() - deadlineNanos < context.options().getCloseTimeout().toNanos();
      drainSweep.startSweep(connection -> {
        drainCheckCount.incrementAndGet();
        if (awaitsPipelines) {
          connection.closeAfterPipeline();
        } else {
          connection.closeAfterSentWrites();
        }
      });
    }
    coreLoop.schedule(
        () -> continueDrain(deadlineNanos, expectsConnections, drained),
        DRAIN_POLL_MILLIS,
        TimeUnit.MILLISECONDS);
  }
}
