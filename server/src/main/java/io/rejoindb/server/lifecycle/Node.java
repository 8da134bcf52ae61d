package io.rejoindb.server.lifecycle;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.admin.protocol.ForeignVolume;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.FileReloader;
import io.rejoindb.config.LoadedSecrets;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.records.RecordService;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.core.CoreHost;
import io.rejoindb.server.network.ConsensusNetwork;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.server.node.EventLog;
import io.rejoindb.server.node.GroupClock;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.node.LoggedEvent;
import io.rejoindb.server.node.NodeHandle;
import io.rejoindb.server.node.NodeState;
import io.rejoindb.server.node.RecentFaults;
import io.rejoindb.server.volume.SpaceGuard;
import io.rejoindb.topology.Gossip;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.Credentials;
import io.rejoindb.transport.PeerTransport;
import io.rejoindb.transport.ProcessInfo;
import io.rejoindb.transport.Purpose;
import io.rejoindb.transport.TransportSecurity;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The parts of a process that do not depend on its volume or on its kind. */
final class Node implements NodeHandle {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

  private final ServerOptions options;
  private final Signals signals;
  private final EventLog eventLog;
  private final GroupClock groupClock = new GroupClock();
  private final ClusterConfig config;
  private final List<GroupId> groups;
  private final AddressBook addressBook;
  private final ListenAddresses addresses;
  private final RandomGenerator random;
  private final EventLoop eventLoop;
  private final LoadedSecrets secrets;
  private final TransportSecurity security;
  private final PeerTransport transport;
  private final ConsensusNetwork network;
  private final CoreHost coreHost;
  private volatile @Nullable RecordService recordService;
  private volatile NodeState state = new NodeState(NodeState.Phase.STARTING, "");
  private volatile @Nullable String diskFullReason;
  private volatile @Nullable ForeignVolume foreignVolume;
  private volatile @Nullable SpaceGuard spaceGuard;
  private volatile @Nullable Topology topology;
  private volatile @Nullable Gossip gossip;
  private volatile List<FileReloader> reloaders = List.of();

  /** Throws {@link ConfigException} if one of the {@link StartInputs} is unusable. */
  Node(ServerOptions options, Signals signals, EventLog eventLog) {
    this.options = options;
    this.signals = signals;
    this.eventLog = eventLog;
    // Netty initializes while this thread reads the configuration.
    CompletableFuture<EventLoop> startedLoop =
        CompletableFuture.supplyAsync(
            () -> {
              EventLoop loop = Channels.createEventLoop("core");
              Channels.initializeChannelClasses();
              return loop;
            },
            getBlockingExecutor());
    StartInputs inputs;
    try {
      inputs = StartInputs.read(options);
    } catch (ConfigException unusable) {
      startedLoop.join().shutdownGracefully(0, 1, TimeUnit.SECONDS);
      throw unusable;
    }
    config = inputs.config();
    groups = inputs.groups();
    addressBook = inputs.addressBook();
    addresses = inputs.addresses();
    random = new SecureRandom();
    UUID instanceId = new UUID(random.nextLong(), random.nextLong());
    ProcessInfo self = new ProcessInfo(options.name(), instanceId, addresses.advertisedAddress());
    secrets = inputs.secrets();
    security = inputs.security();
    Credentials credentials =
        new Credentials(
            config.getClusterId(),
            config.getLayout().getDimensions(),
            self,
            secrets::getClusterSecrets,
            random);
    eventLoop = startedLoop.join();
    transport = new PeerTransport(eventLoop, credentials, security, HANDSHAKE_TIMEOUT);
    transport.setMtuFallbackListener(
        detail -> eventLog.logEvent(null, LifecycleEvent.MTU_FALLBACK, detail));
    network =
        new ConsensusNetwork(
            eventLoop,
            transport,
            addressBook::getLayout,
            addressBook,
            secrets::getPasswordHashes,
            problem -> eventLog.logEvent(null, LifecycleEvent.PEER_REJECTED, problem));
    coreHost =
        new CoreHost(
            self,
            eventLoop,
            network,
            addressBook::listAddedMembers,
            config.getTiming(),
            random,
            eventLog,
            signals::raiseFailure);
  }

  ServerOptions getOptions() {
    return options;
  }

  Signals getSignals() {
    return signals;
  }

  EventLog getEventLog() {
    return eventLog;
  }

  ListenAddresses getListenAddresses() {
    return addresses;
  }

  RandomGenerator getRandom() {
    return random;
  }

  TransportSecurity getSecurity() {
    return security;
  }

  ConsensusNetwork getNetwork() {
    return network;
  }

  @Override
  public boolean isCpuSaturated() {
    return coreHost.isCpuSaturated();
  }

  CoreHost getCoreHost() {
    return coreHost;
  }

  void setState(NodeState.Phase phase, String reason) {
    state = new NodeState(phase, reason);
  }

  /** Enters {@code phase}, and logs {@code event} unless the state is unchanged. */
  void setState(NodeState.Phase phase, LifecycleEvent event, String reason) {
    if (!state.equals(new NodeState(phase, reason))) {
      setState(phase, reason);
      logEvent(event, reason);
    }
  }

  /** Records why the open volume waits for space. It may do so before the phase is RUNNING. */
  void setDiskFullReason(@Nullable String reason) {
    diskFullReason = reason;
    if (reason != null) {
      logEvent(LifecycleEvent.DISK_FULL, reason);
    }
  }

  /** Logs an event about the whole process. */
  void logEvent(LifecycleEvent event, String detail) {
    eventLog.logEvent(options.kind() == MemberKind.DATA ? groups.getFirst() : null, event, detail);
  }

  /** Opens a connection to the process that hosts {@code peer}. Any thread may call it. */
  CompletableFuture<Channel> connectToHost(Purpose purpose, Peer peer, boolean allowRestarted) {
    return CompletableFuture.supplyAsync(
            () -> network.connectToHost(purpose, peer, allowRestarted), eventLoop)
        .thenCompose(connection -> connection);
  }

  /** Returns an executor for rare, blocking tasks, none of which waits for another. */
  Executor getBlockingExecutor() {
    return PooledExecutor.createUnlimited("blocking-task");
  }

  /** Closes every connection of the event loop, and ends its thread. */
  void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(1, TimeUnit.SECONDS);
  }

  @Override
  public ClusterConfig getConfig() {
    return config;
  }

  @Override
  public Path getVolumeDirectory() {
    return options.volumeDirectory().toAbsolutePath();
  }

  @Override
  public MemberName getName() {
    return options.name();
  }

  @Override
  public Address getAddress() {
    return addresses.advertisedAddress();
  }

  @Override
  public AddressBook getAddressBook() {
    return addressBook;
  }

  @Override
  public LoadedSecrets getSecrets() {
    return secrets;
  }

  @Override
  public boolean isAuthenticationRequired() {
    return config.isAuthenticationRequired(addresses.host().isLoopbackAddress());
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public PeerTransport getConnector() {
    return transport;
  }

  void setForeignVolume(@Nullable ForeignVolume foreignVolume) {
    this.foreignVolume = foreignVolume;
  }

  @Override
  public @Nullable ForeignVolume findForeignVolume() {
    return foreignVolume;
  }

  void setRecordService(RecordService recordService) {
    this.recordService = recordService;
  }

  @Override
  public @Nullable RecordService findRecordService() {
    return recordService;
  }

  @Override
  public GroupClock getGroupClock() {
    return groupClock;
  }

  @Override
  public NodeState getState() {
    NodeState current = state;
    String reason = diskFullReason;
    return reason != null && current.phase() == NodeState.Phase.RUNNING
        ? new NodeState(NodeState.Phase.DISK_FULL, reason)
        : current;
  }

  @Override
  public List<GroupId> getGroups() {
    ClusterLayout layout = addressBook.getLayout();
    return options.kind() == MemberKind.DATA
        ? groups
        : groups.stream().filter(group -> !layout.isRemoved(group)).toList();
  }

  @Override
  public CoreView getView(GroupId group) {
    return coreHost.getView(group);
  }

  @Override
  public void addViewListener(Consumer<CoreView> listener) {
    coreHost.addViewListener(listener);
  }

  @Override
  public <T> CompletableFuture<T> callCore(GroupId group, Function<Replica, T> action) {
    return coreHost.callCore(group, action);
  }

  /**
   * Returns whether every other data member of a replica's group votes under a leader. It blocks.
   */
  boolean areAllPeersHealthy() {
    return countHealthyPeers(getGroups().getFirst()) >= getConfig().getLayout().groupSize() - 1;
  }

  long countHealthyPeers(GroupId group) {
    return callCore(group, Replica::countHealthyPeers).exceptionally(_ -> 0L).join();
  }

  @Override
  public void requestLogRestore() {
    getSignals().raise(new Signal.RestoreLog());
  }

  @Override
  public List<LoggedEvent> getRecentEvents() {
    return eventLog.getRecentEvents();
  }

  void setTopology(Topology replicaTopology, Gossip replicaGossip) {
    gossip = replicaGossip;
    topology = replicaTopology;
  }

  void setSpaceGuard(SpaceGuard guard) {
    spaceGuard = guard;
  }

  void setReloaders(List<FileReloader> reloaders) {
    this.reloaders = reloaders;
  }

  @Override
  public List<ProcessFault> listFaults() {
    List<ProcessFault> faults = new ArrayList<>(network.listFaults());
    faults.addAll(RecentFaults.listFaults(getRecentEvents(), Instant.now()));
    reloaders.stream()
        .flatMap(reloader -> reloader.findError().stream())
        .forEach(error -> faults.add(new ProcessFault(ProcessFault.Kind.FAILED_RELOAD, error)));
    Optional.ofNullable(topology)
        .flatMap(Topology::findUnconfiguredObserver)
        .map(group ->
            "%s lacks group %s, without which this group can neither recover nor move slots; copy the current file to this machine"
                .formatted(config.getGroupChangesFile(), group))
        .ifPresent(detail -> faults.add(new ProcessFault(ProcessFault.Kind.FAILED_RELOAD, detail)));
    Optional.ofNullable(gossip)
        .map(Gossip::listObserversAwaitedBySync)
        .filter(names -> !names.isEmpty())
        .map(names ->
            "its group's moves, replacements and ballots wait for the observers %s; start or reconnect those on their own volumes, or else on empty ones, and upgrade any that run release 0.2.0"
                .formatted(names))
        .ifPresent(detail -> faults.add(new ProcessFault(ProcessFault.Kind.WAITING_SYNC, detail)));
    Optional.ofNullable(recordService)
        .map(records -> records.getRequestService().findRollbackError())
        .ifPresent(detail -> faults.add(new ProcessFault(ProcessFault.Kind.ROLLED_BACK, detail)));
    Optional.ofNullable(spaceGuard)
        .map(SpaceGuard::findShortage)
        .ifPresent(
            detail -> faults.add(new ProcessFault(ProcessFault.Kind.REFUSED_GROWTH, detail)));
    return faults;
  }
}
