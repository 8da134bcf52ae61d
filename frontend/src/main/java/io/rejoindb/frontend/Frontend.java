package io.rejoindb.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.rejoindb.admin.protocol.RecentTraffic;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.protocol.SlotUsageReport.MoveFormat;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.keyspace.SlotSizes;
import io.rejoindb.records.routing.Forwarder;
import io.rejoindb.records.routing.ForwardingReceiver;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.NettyTaskLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The client port of a replica. Any thread may call it. */
public final class Frontend {
  private static final byte[] TOO_MANY_CLIENTS =
      "-ERR max number of clients reached\r\n".getBytes(US_ASCII);
  private static final long DRAIN_POLL_MILLIS = 5;

  /** A standby's connections idle for days, and NAT gateways drop such flows after minutes. */
  private static final int KEEPALIVE_IDLE_SECONDS = 60;

  /**
   * While draining, a connection stays open until it has been silent for this long. The port stays
   * open for as long after leading, because other groups redirect here until gossip reaches them.
   */
  private static final long DRAIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final FrontendContext context;
  private final ConnectionLoops loops;
  private final EventLoop coreLoop;
  private final Consumer<Channel> tlsInitializer;
  private final TrafficWindow trafficWindow;
  private final AtomicLong drainCheckCount = new AtomicLong();

  // Confined to the core's event loop.
  private @Nullable Channel listener;
  private long lastConnectionId;
  private long stallCheckCount;

  private volatile boolean isServing;

  Frontend(
      FrontendOptions options,
      ClusterId clusterId,
      Authenticator authenticator,
      Topology topology,
      LocalReplica replica,
      RequestService requests,
      ConnectionLoops loops,
      Consumer<Channel> tlsInitializer) {
    this.loops = loops;
    this.tlsInitializer = tlsInitializer;
    coreLoop = loops.getCoreLoop().getEventLoop();
    trafficWindow = new TrafficWindow(loops.getCoreLoop()::getNanos, loops::sumMetrics);

    context =
        new FrontendContext(
            options,
            clusterId,
            authenticator,
            topology,
            replica,
            requests,
            new TopologyReplies(topology),
            new MemoryBudget(options.memoryBudgetBytes()),
            new RequestCountLimit(),
            new Diagnostics(),
            loops,
            new RequestMirror(),
            new HandoverState(new NettyTaskLoop(coreLoop)));
    topology.addOwnLeaderListener(this::onLeaderChanged);
    replica.addSessionListener(this::onLeaderChanged);
  }

  /**
   * Creates the frontend of a replica, and reads the password hashes.
   *
   * @param tlsInitializer adds the TLS handler to an accepted channel, if TLS is on
   */
  public static Frontend create(
      ClusterId clusterId,
      Authenticator authenticator,
      Topology topology,
      LocalReplica replica,
      RequestService requests,
      EventLoop coreLoop,
      Consumer<Channel> tlsInitializer) {
    FrontendOptions options = FrontendOptions.createDefault();
    return new Frontend(
        options,
        clusterId,
        authenticator,
        topology,
        replica,
        requests,
        new ConnectionLoops(coreLoop, options.workerLoopCount()),
        tlsInitializer);
  }

  /**
   * Creates a frontend that needs no password, and gets its connections through {@link
   * #addChannel}. If one thread runs all its event loops, it is deterministic.
   *
   * @param loopFactory creates a worker loop with the given name
   */
  public static Frontend createWithoutPort(
      FrontendOptions options,
      ClusterId clusterId,
      Topology topology,
      LocalReplica replica,
      RequestService requests,
      EventLoop coreLoop,
      Function<String, EventLoop> loopFactory) {
    Frontend frontend =
        new Frontend(
            options,
            clusterId,
            Authenticator.NONE,
            topology,
            replica,
            requests,
            new ConnectionLoops(coreLoop, options.workerLoopCount(), loopFactory),
            _ -> {});
    var _ = frontend.scheduleEviction();
    return frontend;
  }

  /**
   * Serves {@code channel}, which is registered with the core's event loop and does not read yet.
   */
  public void addChannel(Channel channel) {
    channel.pipeline().addLast(new EarlyInput());
    // A channel can change its event loop only once its registration is complete.
    coreLoop.execute(() -> acceptChannel(channel));
  }

  /** Returns the slots that have traffic or, if {@code includesSizes}, keys. It blocks. */
  public SlotUsageReport measureSlotUsage(boolean includesSizes, MoveFormat moveFormat) {
    SlotSizes sizes = includesSizes ? context.replica().fetchSlotSizes().join() : SlotSizes.EMPTY;
    Topology topology = context.topology();
    int groupIdLimit =
        Math.max(
            topology.getLayout().getGroupIdLimit(), topology.listGroups().getLast().value() + 1);
    return new SlotUsageReport(
        groupIdLimit,
        SlotStatsCommand.listUsage(context, IntStream.range(0, HashSlots.SLOT_COUNT), sizes)
            .filter(usage -> usage.requestCount() > 0 || usage.keyCount() > 0)
            .toList(),
        topology.listAddedMembers(),
        moveFormat);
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
        var sampling = new CommitRateMonitor(loops).start(context.replica());
        binding.channel().closeFuture().addListener(_ -> sampling.cancel(false));
        var advancing = trafficWindow.scheduleAdvances(coreLoop);
        binding.channel().closeFuture().addListener(_ -> advancing.cancel(false));
      }
    });
  }

  /**
   * Ends all connections, once leadership has moved. Each keeps getting replies and redirections
   * until it falls silent. After {@code timeout}, unfinished requests get an error that says
   * whether they may have been applied, and a connection that has written stays open only while its
   * client takes the replies. The future completes when the port and all connections are closed.
   */
  public CompletableFuture<Boolean> drain(Duration timeout) {
    CompletableFuture<Boolean> drained = new CompletableFuture<>();
    long deadlineNanos = getNanos() + timeout.toNanos();
    coreLoop.execute(() -> continueDrain(deadlineNanos, drained));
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
    coreLoop.execute(() -> loops.executeForEach(ClientConnection::closeIfRevoked));
  }

  public RequestMirror getMirror() {
    return context.mirror();
  }

  /** Lets connections use {@code forwarder} instead of the previous one. */
  public void setForwarder(Forwarder forwarder) {
    context.handover().setForwarder(forwarder);
  }

  /** Creates a receiver on the core's event loop, within the memory budget of the clients. */
  public ForwardingReceiver createForwardingReceiver(ForwardingReceiver.Link link) {
    return new ForwardingReceiver(
        context.requests(),
        new NettyTaskLoop(coreLoop),
        new TopologyLocator(context, loops.getCoreLoop().getMetrics()),
        context.memoryBudget(),
        link);
  }

  /** Must be called on the core's event loop. */
  public void countForwardedRequest() {
    loops.getCoreLoop().getMetrics().addCount(FrontendCounter.REQUESTS_FORWARDED, 1);
  }

  public RecentTraffic getRecentTraffic() {
    return trafficWindow.getTraffic();
  }

  public FrontendMetrics getMetrics() {
    return loops.sumMetrics();
  }

  /** Returns the memory that connections hold beyond their allowances. */
  public long getReservedBytes() {
    return context.memoryBudget().getReservedBytes();
  }

  /** See {@link ConnectionLoops#setGroupHot}. Only the core's event loop may call it. */
  public void setGroupHot(boolean isHot) {
    loops.setGroupHot(isHot);
  }

  public int getConnectionCount() {
    return loops.getConnectionCount();
  }

  FrontendContext getContext() {
    return context;
  }

  private void onLeaderChanged() {
    if (isServing) {
      context.handover().recordServingEnd();
    } else {
      context.mirror().recordServingStart(getNanos());
    }
    boolean wasServing = isServing;
    isServing = context.replica().findSession() != null;
    if (isServing && !wasServing) {
      trafficWindow.recordServingStart();
    }
    loops.executeForEach(ClientConnection::onLeaderChanged);
  }

  private long getNanos() {
    return loops.getCoreLoop().getNanos();
  }

  private void acceptChannel(Channel channel) {
    FrontendMetrics metrics = loops.getCoreLoop().getMetrics();
    if (loops.getConnectionCount() >= context.options().maxConnectionCount()) {
      metrics.addCount(FrontendCounter.CONNECTIONS_REJECTED, 1);
      channel
          .writeAndFlush(Unpooled.wrappedBuffer(TOO_MANY_CLIENTS))
          .addListener(ChannelFutureListener.CLOSE);
      return;
    }
    metrics.addCount(FrontendCounter.CONNECTIONS_ACCEPTED, 1);
    loops.addToConnectionCount(1);
    channel.closeFuture().addListener(_ -> loops.addToConnectionCount(-1));
    loops.recordWork(loops.getCoreLoop(), ConnectionLoops.WORK_PER_CONNECTION, getNanos());
    long id = ++lastConnectionId;
    ConnectionLoop loop = loops.chooseFirstLoop(id);
    loop.adoptChannel(
        channel,
        () -> {
          tlsInitializer.accept(channel);
          channel.pipeline().addLast(new ClientConnection(context, loop, channel, id));
          if (channel.isOpen()) {
            channel.pipeline().remove(EarlyInput.class);
          }
        });
  }

  private Future<?> scheduleEviction() {
    long periodNanos = context.options().stallTimeout().toNanos() / StallMonitor.CHECKS_PER_TIMEOUT;
    Runnable evictStalledConnections =
        () -> {
          if (++stallCheckCount % StallMonitor.CHECKS_PER_TIMEOUT == 0
              || context.memoryBudget().isScarce()) {
            loops.executeForEach(ClientConnection::closeIfStalled);
          }
        };
    return coreLoop.scheduleWithFixedDelay(
        evictStalledConnections, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
  }

  private void continueDrain(long deadlineNanos, CompletableFuture<Boolean> drained) {
    boolean isOverdue = getNanos() - deadlineNanos >= 0;
    boolean mayGetRedirections = context.handover().getNanosSinceServing() < DRAIN_IDLE_NANOS;
    boolean isDrained = loops.getConnectionCount() == 0 && (isOverdue || !mayGetRedirections);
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
          getNanos() - deadlineNanos < context.options().getCloseTimeout().toNanos();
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
        () -> continueDrain(deadlineNanos, drained), DRAIN_POLL_MILLIS, TimeUnit.MILLISECONDS);
  }
}
