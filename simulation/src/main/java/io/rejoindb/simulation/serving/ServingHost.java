package io.rejoindb.simulation.serving;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.frontend.Frontend;
import io.rejoindb.frontend.state.LocalReplica;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.records.moves.SlotMover;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.store.memory.MemoryRowStore;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.OwnershipRows;
import io.rejoindb.store.state.RowStore;
import io.rejoindb.topology.GroupView;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.NettyTaskLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The production frontend and request path of one data member's process. */
public final class ServingHost implements LocalReplica {
  public static final ClusterId CLUSTER_ID = new ClusterId(new UUID(0, 1));

  /** The chance that the apply thread runs just before a read of the store. */
  private static final double CONCURRENT_APPLY_PROBABILITY = 0.1;

  private final Environment environment;
  private final GroupId group;
  private final GroupLinks links;
  private final ClusterLayout layout;
  private final ReplicaProcess process;
  private final ServingSettings settings;
  private final SeededRandom random;
  private final ProcessThreads threads;
  private final SimulatedEventLoop coreLoop;
  private final SimulatedPort port;
  private final RequestService requests;
  private final SlotMover mover;
  private final Topology topology;
  private final Frontend frontend;
  private final StandbyHost standbyHost;
  private final List<Runnable> sessionListeners = new ArrayList<>();

  /** Every store that a session has used. */
  private final Set<MemoryRowStore> stores = new LinkedHashSet<>();

  private CoreView view;
  private SlotOwnership ownership;
  private boolean isDraining;

  ServingHost(
      Cluster cluster,
      GroupId group,
      GroupLinks links,
      ReplicaProcess process,
      ServingSettings settings,
      ServingHosts.Listener listener,
      Consumer<SlotOwnership> onStepProposed,
      Function<ReplicaProcess, ServingHost> hostFinder) {
    this.process = process;
    this.settings = settings;
    this.group = group;
    this.links = links;
    layout = links.getLayout();
    view = CoreView.createEmpty(group);
    ownership = SlotOwnership.createInitial(layout.getInitialSlots(group));
    environment = cluster.getEnvironment();
    random = environment.random().fork();
    threads = new ProcessThreads(environment, process, random, settings.stallProbability());
    coreLoop = threads.createEventLoop();
    port = new SimulatedPort(cluster, coreLoop, listener, onStepProposed);
    requests =
        new RequestService(
            createOptions(port),
            port,
            new NettyTaskLoop(random.nextBoolean() ? coreLoop : threads.createEventLoop()),
            threads,
            threads::reportFailure);
    mover = new SlotMover(requests, group, layout.getInitialSlots(group), links);
    MemberName name = layout.getMemberName(group, process.getMember().seatIndex());
    topology =
        new Topology(
            layout,
            name,
            process.getAddress(),
            member ->
                layout
                    .findGroup(member)
                    .filter(other -> !other.equals(group))
                    .map(_ -> GroupLinks.OTHER_GROUP_ADDRESS));
    frontend =
        Frontend.createWithoutPort(
            settings.frontend(),
            CLUSTER_ID,
            topology,
            this,
            requests,
            coreLoop,
            _ -> threads.createEventLoop());
    standbyHost =
        new StandbyHost(
            cluster,
            process,
            threads,
            coreLoop,
            topology,
            frontend,
            other -> hostFinder.apply(other).standbyHost);
  }

  private ServingOptions createOptions(AgreedClock clock) {
    return new ServingOptions(
        settings.maxQueueDelay(),
        settings.maxLoopWorkBytes(),
        settings.tokenPolicy(),
        clock,
        createGroupSettings());
  }

  public GroupId getGroup() {
    return group;
  }

  public @Nullable Timeline findTimeline() {
    return requests.findTimeline();
  }

  GroupId findSlotOwner(int slot) {
    return topology.getSlotMap().getOwner(slot);
  }

  public SlotMover getMover() {
    return mover;
  }

  /** Returns the ownership that this process has applied. */
  public SlotOwnership getOwnership() {
    return ownership;
  }

  public SimulatedChannel acceptConnection(SimulatedChannel.RemoteEnd client) {
    SimulatedChannel channel = new SimulatedChannel(client, settings.socketBufferBytes());
    channel.pipeline().addLast(threads.createFailureHandler());
    coreLoop.register(channel).addListener(_ -> frontend.addChannel(channel));
    return channel;
  }

  /** Moves the connections to the worker loops or back, as a change of the load does. */
  public void setGroupHot(boolean isHot) {
    coreLoop.execute(() -> frontend.setGroupHot(isHot));
  }

  /** Activates {@code format} as {@code finalize-upgrade} does, if this process serves. */
  public void requestFormat(GroupFormat format) {
    requests.requestGroupState(new GroupState(format, createGroupSettings()));
  }

  private GroupSettings createGroupSettings() {
    return new GroupSettings(
        layout.getDimensions(),
        layout.getInitialSlots(group),
        settings.tokenPolicy().window().toMillis());
  }

  /** Returns the history of this process's volume. */
  public @Nullable History findHistory() {
    CoreHost core = process.getCore();
    return core == null ? null : core.getStorage().getHistory();
  }

  public boolean hasBeenPaused() {
    return process.hasBeenPaused();
  }

  /** Fails the run unless the frontend has had a reason to close a connection. */
  public void checkClosedConnection() {
    if (hasEvictedConnection()) {
      environment.counters().increment(ServingPath.CONNECTION_EVICTED);
    } else if (!isDraining
        && frontend.getMetrics().getCount(ConnectionCounter.CONNECTIONS_ABORTED) == 0
        && stores.stream().noneMatch(MemoryRowStore::isClosed)) {
      throw new Violation(
          "EveryRequestIsAnswered", process + " closes a connection without a reason");
    }
  }

  public boolean hasEvictedConnection() {
    return frontend.getMetrics().getCount(ConnectionCounter.CONNECTIONS_EVICTED) > 0;
  }

  /** Returns whether no connection, reserved memory or snapshot is left. */
  public boolean hasReleasedResources() {
    return frontend.getConnectionCount() == 0
        && frontend.getReservedBytes() == 0
        && stores.stream().allMatch(store -> store.getOpenViewCount() == 0);
  }

  private RowStore useRows(CoreHost core) {
    MemoryRowStore rows = core.getStorage().getRows();
    if (stores.add(rows)) {
      rows.useRowCache(
          () -> interleaveApply(core), () -> random.drawChance(settings.missProbability()));
    }
    return rows;
  }

  /**
   * Does what the server does after the record service, and before the topology, has learned of a
   * change.
   */
  void updateView(CoreHost core) {
    if (core.getIdentity().volumeUse() == VolumeUse.OWN) {
      view =
          core.isClosed()
              ? CoreView.createEmpty(group)
              : new CoreView(
                  group,
                  core.getSession(),
                  core.getLeader(),
                  core.getStandby(),
                  core.getMembership());
      threads.runOnThread(coreLoop, () -> standbyHost.onViewChanged(view));
    }
  }

  /** Ends the process's peer connections, and adds its totals to those of the run. */
  void recordExit() {
    standbyHost.closeSocketsAtExit();
    recordTotals();
  }

  /** Counts which of the frontend's paths this process has reached. */
  public void recordTotals() {
    Stream.of(ConnectionCounter.REQUESTS_FORWARDED, ConnectionCounter.CONNECTIONS_ABORTED)
        .filter(counter -> frontend.getMetrics().getCount(counter) > 0)
        .forEach(environment.counters()::increment);
  }

  void startServing(CoreHost core, ServingSession session) {
    port.setCore(core);
    updateOwnership(core);
    links.publishClaims(group, topology.getOwnClaims());
    requests.startServing(session, useRows(core));
    updateView(core);
    sessionListeners.forEach(Runnable::run);
  }

  void stopServing(CoreHost core) {
    requests.stopServing();
    updateView(core);
    sessionListeners.forEach(Runnable::run);
    if (core.isClosed()) {
      setLeader(null);
      port.abandonRequests();
    }
  }

  void setLeader(@Nullable LeaderHint leader) {
    threads.runOnThread(coreLoop, () -> topology.setOwnLeader(leader));
  }

  void onApplied(CoreHost core) {
    updateOwnership(core);
    requests.onApplied();
  }

  void updateOwnership(CoreHost core) {
    if (core.getIdentity().volumeUse() != VolumeUse.OWN || !core.getStorage().hasOpenedStore()) {
      return;
    }
    core.getStorage().setMessageLog(requests.getMessageLog());
    List<SlotClaim> previousClaims = topology.getOwnClaims();
    ownership =
        OwnershipRows.readOwnership(
            core.getStorage().getRows().getLatestRows(), layout.getInitialSlots(group));
    topology.setOwnership(ownership);
    if (core.getSession() != null && !previousClaims.equals(topology.getOwnClaims())) {
      links.publishClaims(group, topology.getOwnClaims());
    }
  }

  void receiveView(GroupView otherView, long delay) {
    process.schedule(delay, () -> topology.mergeView(otherView));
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
  public @Nullable StandbyHint findStandby() {
    return view.standby();
  }

  @Override
  public Duration getTokenWindow() {
    return settings.tokenPolicy().window();
  }

  @Override
  public String describeState() {
    return "is " + process;
  }

  @Override
  public String toString() {
    return process.toString();
  }
}
