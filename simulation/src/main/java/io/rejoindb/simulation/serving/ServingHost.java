package io.rejoindb.simulation.serving;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.serving.RequestService;
import io.rejoindb.records.serving.ServingOptions;
import io.rejoindb.records.store.GroupState;
import io.rejoindb.records.store.MemoryRowStore;
import io.rejoindb.server.frontend.Frontend;
import io.rejoindb.server.frontend.FrontendCounter;
import io.rejoindb.server.frontend.LocalReplica;
import io.rejoindb.server.gossip.Topology;
import io.rejoindb.server.transport.NettyTaskLoop;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The production frontend and request path of one data member's process. */
public final class ServingHost implements LocalReplica {
  public static final ClusterId CLUSTER_ID = new ClusterId(new UUID(0, 1));
  private static final ClusterLayout LAYOUT = new ClusterLayout("simulated", 1, 7, 0);
  private static final GroupId GROUP = new GroupId(0);

  /** The chance that the apply thread runs just before a read of the store. */
  private static final double CONCURRENT_APPLY_PROBABILITY = 0.1;

  private final Environment environment;
  private final ReplicaProcess process;
  private final ServingSettings settings;
  private final SeededRandom random;
  private final ProcessThreads threads;
  private final SimulatedEventLoop coreLoop;
  private final SimulatedPort port;
  private final RequestService requests;
  private final Topology topology;
  private final Frontend frontend;
  private final List<Runnable> sessionListeners = new ArrayList<>();

  /** Every store that a session has used. */
  private final Set<MemoryRowStore> stores = new LinkedHashSet<>();

  private boolean isDraining;

  ServingHost(
      Cluster cluster,
      ReplicaProcess process,
      ServingSettings settings,
      ServingHosts.Listener listener) {
    this.process = process;
    this.settings = settings;
    environment = cluster.getEnvironment();
    random = environment.random().fork();
    threads = new ProcessThreads(environment, process, random, settings.stallProbability());
    coreLoop = threads.createEventLoop();
    port = new SimulatedPort(cluster, coreLoop, listener);
    requests =
        new RequestService(
            new ServingOptions(
                settings.maxQueueDelay(),
                settings.maxLoopWorkBytes(),
                settings.tokenPolicy(),
                port),
            port,
            new NettyTaskLoop(random.nextBoolean() ? coreLoop : threads.createEventLoop()),
            threads,
            threads::reportFailure);
    MemberName name = LAYOUT.getMemberName(GROUP, process.getMember().seatIndex());
    topology = new Topology(LAYOUT, name, process.getAddress(), _ -> Optional.empty());
    frontend =
        Frontend.createWithoutPort(
            settings.frontend(),
            CLUSTER_ID,
            topology,
            this,
            requests,
            coreLoop,
            _ -> threads.createEventLoop());
  }

  public SimulatedChannel acceptConnection(SimulatedChannel.RemoteEnd client) {
    SimulatedChannel channel = new SimulatedChannel(client, settings.socketBufferBytes());
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                threads.reportFailure(cause);
              }
            });
    coreLoop.register(channel).addListener(_ -> frontend.addChannel(channel));
    return channel;
  }

  /** Moves the connections to the worker loops or back, as a change of the load does. */
  public void setGroupHot(boolean isHot) {
    coreLoop.execute(() -> frontend.setGroupHot(isHot));
  }

  /** Activates {@code format} as {@code finalize-upgrade} does, if this process serves. */
  public void requestFormat(GroupFormat format) {
    GroupSettings groupSettings =
        new GroupSettings(
            LAYOUT.getDimensions(),
            List.of(LAYOUT.getSlotRange(GROUP)),
            settings.tokenPolicy().window().toMillis());
    requests.requestGroupState(new GroupState(format, groupSettings));
  }

  /** Fails the run unless the frontend has had a reason to close a connection. */
  public void checkClosedConnection() {
    if (frontend.getMetrics().getCount(FrontendCounter.CONNECTIONS_EVICTED) > 0) {
      environment.counters().increment(ServingPath.CONNECTION_EVICTED);
    } else if (!isDraining && stores.stream().noneMatch(MemoryRowStore::isClosed)) {
      throw new Violation(
          "EveryRequestIsAnswered", process + " closes a connection without a reason");
    }
  }

  /** Returns whether no connection, reserved memory or snapshot is left. */
  public boolean hasReleasedResources() {
    return frontend.getConnectionCount() == 0
        && frontend.getReservedBytes() == 0
        && stores.stream().allMatch(store -> store.getOpenViewCount() == 0);
  }

  void startServing(CoreHost core, ServingSession session) {
    MemoryRowStore rows = core.getStorage().getRows();
    rows.useRowCache(
        () -> interleaveApply(core), () -> random.drawChance(settings.missProbability()));
    stores.add(rows);
    port.setCore(core);
    requests.startServing(session, rows);
    sessionListeners.forEach(Runnable::run);
  }

  void stopServing(CoreHost core) {
    requests.stopServing();
    sessionListeners.forEach(Runnable::run);
    if (core.isClosed()) {
      setLeader(null);
      port.abandonRequests();
    }
  }

  void setLeader(@Nullable LeaderHint leader) {
    topology.setOwnLeader(leader);
  }

  void onApplied() {
    requests.onApplied();
  }

  void drainConnections(long timeout) {
    isDraining = true;
    var _ = frontend.drain(Duration.ofNanos(timeout));
  }

  private void interleaveApply(CoreHost core) {
    if (random.drawChance(CONCURRENT_APPLY_PROBABILITY)) {
      threads.runOnThread(
          null,
          () -> {
            if (core.getStorage().runPendingApply()) {
              environment.counters().increment(ServingPath.APPLIED_DURING_READ);
            }
          });
    }
  }

  @Override
  public @Nullable ServingSession findSession() {
    return requests.findSession();
  }

  @Override
  public void addSessionListener(Runnable listener) {
    sessionListeners.add(listener);
  }

  @Override
  public CompletableFuture<Optional<Watermark>> fetchWatermark() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public String describeState() {
    return "is " + process;
  }
}
