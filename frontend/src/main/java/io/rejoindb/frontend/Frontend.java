package io.rejoindb.frontend;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.rejoindb.admin.protocol.RecentTraffic;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.client.EngineFactory;
import io.rejoindb.connection.ClientPort;
import io.rejoindb.connection.audit.AuditEvent;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.loop.ManagedConnection;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.frontend.cluster.TopologyReplies;
import io.rejoindb.frontend.command.SlotStatsCommand;
import io.rejoindb.frontend.diagnostics.Diagnostics;
import io.rejoindb.frontend.diagnostics.TrafficWindow;
import io.rejoindb.frontend.pipeline.ResendDetector;
import io.rejoindb.frontend.relay.RelayEngines;
import io.rejoindb.frontend.routing.TopologyLocator;
import io.rejoindb.frontend.state.FrontendContext;
import io.rejoindb.frontend.state.HandoverState;
import io.rejoindb.frontend.state.LocalReplica;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.keyspace.SlotSizes;
import io.rejoindb.records.routing.Forwarder;
import io.rejoindb.records.routing.ForwardingReceiver;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.NettyTaskLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The client port of a replica. Any thread may call it. */
public final class Frontend {
  /** For a replica that does not {@linkplain LocalReplica#acceptsGateways relay}. */
  static final Function<Duration, EngineFactory> NO_ENGINES =
      _ -> {
        throw new IllegalStateException("this frontend has no network for relayed requests");
      };

  private final FrontendContext context;
  private final ClientPort port;
  private final ConnectionLoops loops;
  private final EventLoop coreLoop;

  private final TrafficWindow trafficWindow;

  private volatile boolean isServing;

  Frontend(
      FrontendOptions options,
      ClusterId clusterId,
      Authenticator authenticator,
      Topology topology,
      LocalReplica replica,
      RequestService requests,
      ConnectionLoops loops,
      Consumer<Channel> tlsInitializer,
      Consumer<AuditEvent> auditOutput,
      MessageHub messageHub,
      Function<Duration, EngineFactory> engineFactoryCreator) {
    this.loops = loops;

    coreLoop = loops.getCoreLoop().getEventLoop();
    trafficWindow = new TrafficWindow(loops.getCoreLoop()::getNanos, loops::sumMetrics);

    context =
        new FrontendContext(
            options.holdTimeout(),
            new ConnectionContext(
                options.connections(),
                authenticator,
                loops,
                replica::isMachineSaturated,
                auditOutput),
            clusterId,
            topology,
            replica,
            requests,
            new TopologyReplies(topology),
            new Diagnostics(replica::getTime),
            new HandoverState(new NettyTaskLoop(coreLoop)),
            messageHub,
            new RelayEngines(
                engineFactoryCreator,
                options.workerLoopCount() + 1,
                topology.getLayout().groupSize()),
            new ResendDetector());
    port =
        new ClientPort(
            context.connections(),
            tlsInitializer,
            connection -> new ReplicaBackend(context, connection));
    topology.addOwnLeaderListener(this::onLeaderChanged);
    replica.addSessionListener(this::onLeaderChanged);
  }

  /**
   * Creates the frontend of a replica, and reads the password hashes.
   *
   * @param tlsInitializer adds the TLS handler to an accepted channel, if TLS is on
   * @param auditOutput must not block
   * @param engineFactoryCreator takes the timeout of a call, for requests that are relayed
   */
  public static Frontend create(
      ClusterId clusterId,
      Authenticator authenticator,
      Topology topology,
      LocalReplica replica,
      RequestService requests,
      EventLoop coreLoop,
      Consumer<Channel> tlsInitializer,
      Consumer<AuditEvent> auditOutput,
      MessageHub messageHub,
      Function<Duration, EngineFactory> engineFactoryCreator) {
    FrontendOptions options = FrontendOptions.createDefault();
    return new Frontend(
        options,
        clusterId,
        authenticator,
        topology,
        replica,
        requests,
        new ConnectionLoops(coreLoop, options.workerLoopCount()),
        tlsInitializer,
        auditOutput,
        messageHub,
        engineFactoryCreator);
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
            _ -> {},
            _ -> {},
            MessageHub.createUnused(),
            NO_ENGINES);
    var _ = frontend.port.scheduleEviction();
    return frontend;
  }

  /**
   * Serves {@code channel}, which is registered with the core's event loop and does not read yet.
   */
  public void addChannel(Channel channel) {
    port.addChannel(channel);
  }

  /** Returns the slots that have traffic or, if {@code includesSizes}, keys. It blocks. */
  public SlotUsageReport measureSlotUsage(boolean includesSizes) {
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
        topology.listAddedMembers());
  }

  /** Starts to listen. It may be called again after a failure. */
  public ChannelFuture bind(InetSocketAddress address) {
    ChannelFuture binding = port.bind(address);
    return binding.addListener(_ -> {
      if (binding.isSuccess()) {
        var sampling = new CommitRateMonitor(loops).start(context.replica());
        binding.channel().closeFuture().addListener(_ -> sampling.cancel(false));
        var advancing = trafficWindow.scheduleAdvances(coreLoop);
        binding.channel().closeFuture().addListener(_ -> advancing.cancel(false));
      }
    });
  }

  /**
   * Ends all connections, once leadership has moved; see {@link ClientPort#drain}. The port stays
   * open for a while after leading, because other groups redirect here until gossip reaches them.
   */
  public CompletableFuture<Boolean> drain(Duration timeout) {
    return port.drain(
        timeout, () -> context.handover().getNanosSinceServing() < ClientPort.DRAIN_IDLE_NANOS);
  }

  /** See {@link ClientPort#getDrainCheckCount}. */
  public long getDrainCheckCount() {
    return port.getDrainCheckCount();
  }

  /** Closes the connections whose password has been removed. Any thread may call it. */
  public void closeRevokedConnections() {
    port.closeRevokedConnections();
    context
        .relayEngines()
        .closeRevokedEngines(context.connections().authenticator().passwordHashes().get());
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
        context.connections().memoryBudget(),
        link);
  }

  /** Must be called on the core's event loop. */
  public void countForwardedRequest() {
    loops.getCoreLoop().getMetrics().addCount(ConnectionCounter.REQUESTS_FORWARDED, 1);
  }

  public RecentTraffic getRecentTraffic() {
    return trafficWindow.getTraffic();
  }

  public ConnectionMetrics getMetrics() {
    return loops.sumMetrics();
  }

  /** Returns the memory that connections hold beyond their allowances. */
  public long getReservedBytes() {
    return context.connections().memoryBudget().getReservedBytes();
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
    }
    boolean wasServing = isServing;
    isServing = context.replica().findSession() != null;
    if (isServing && !wasServing) {
      trafficWindow.recordServingStart();
    }
    loops.executeForEach(ManagedConnection::resumeHeldRequests);
  }
}
