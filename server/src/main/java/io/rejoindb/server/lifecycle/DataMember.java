package io.rejoindb.server.lifecycle;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.RecentTraffic;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.Settings;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.ClockAgreement;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.frontend.Frontend;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.pubsub.ReplicaEngines;
import io.rejoindb.records.RecordOptions;
import io.rejoindb.records.RecordService;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.balance.LeaderBalancer;
import io.rejoindb.server.balance.LeaderSpreadCache;
import io.rejoindb.server.core.Core;
import io.rejoindb.server.core.CoreObserver;
import io.rejoindb.server.moves.MoveHost;
import io.rejoindb.server.moves.MoveLogger;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.node.NodeState;
import io.rejoindb.server.standby.ForwardingLinks;
import io.rejoindb.server.volume.ImageUploads;
import io.rejoindb.server.volume.LogServer;
import io.rejoindb.server.volume.SpaceGuard;
import io.rejoindb.server.volume.StorageMetrics;
import io.rejoindb.server.volume.ThreadedReplicaStorage;
import io.rejoindb.server.volume.TransferProgress;
import io.rejoindb.server.volume.VolumeVerifier;
import io.rejoindb.storage.CorruptLog;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.topology.Gossip;
import io.rejoindb.topology.GossipTraffic;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.NettyTaskLoop;
import io.rejoindb.transport.PeerConnector;
import io.rejoindb.transport.Purpose;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A data replica: wires its core to the volume, the record service, client connections and gossip.
 */
final class DataMember implements Member {
  private static final Duration HUNG_DRAIN_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration GOSSIP_CLOSE_TIMEOUT = Duration.ofMillis(500);

  private final Node node;
  private final GroupId group;
  private final RecordService records;
  private final Topology topology;
  private final LeaderSpreadCache spreadCache;
  private final Gossip gossip;
  private final Frontend frontend;
  private final ForwardingLinks forwardingLinks;
  private final MoveHost moveHost;
  private final LogServer logServer;
  private final SpaceGuard spaceGuard;
  private final ImageUploads imageUploads = new ImageUploads();

  /** The latest core on this member's own volume. It may have stopped. */
  private volatile @Nullable Core core;

  private volatile @Nullable ThreadedReplicaStorage latestStorage;
  private volatile @Nullable CorruptLog corruptLog;
  private boolean drained;

  DataMember(Node node) {
    this.node = node;
    this.group = node.getGroups().getFirst();
    ServingPort port = new CorePort();
    records =
        new RecordService(
            createRecordOptions(node.getConfig(), node.getGroupClock()),
            GroupSettings.fromConfig(node.getConfig(), group),
            port,
            new NettyTaskLoop(node.getEventLoop()),
            failure -> StorageEvents.reportFailure(node, failure));
    node.setRecordService(records);
    topology =
        new Topology(
            node.getConfig().getLayout(), node.getName(), node.getAddress(), node.getAddressBook());

    spreadCache = new LeaderSpreadCache(topology);
    gossip =
        new Gossip(
            topology,
            node.getConnector(),
            node.getEventLoop(),
            this::findStatus,
            records.getRequestService()::readOwnership,
            owner -> requireNonNull(records.findMover()).stopIfOutdated(owner),
            this::isOpeningVolume,
            node.getNetwork()::listPeerAddresses,
            node.getNetwork()::learnAddresses);
    node.setTopology(topology, gossip);
    records.addOwnershipListener(gossip::onOwnershipChanged);
    records.addOwnershipListener(
        new MoveLogger(detail -> node.logEvent(LifecycleEvent.SLOTS_CHANGED, detail))
            ::onOwnershipChanged);
    frontend =
        Frontend.create(
            node.getConfig().getClusterId(),
            new Authenticator(
                node.getSecrets()::getPasswordHashes, node.isAuthenticationRequired()),
            topology,
            new NodeReplica(node, topology.getOwnGroup(), gossip),
            records.getRequestService(),
            node.getEventLoop(),
            node.getSecurity()::secureInbound,
            event -> node.getEventLog().logEvent(topology.getOwnGroup(), event),
            new MessageHub(
                () ->
                    ReplicaEngines.createNetwork(
                        node.getConfig(), node.getAddressBook(), node.getSecurity()),
                null),
            timeout ->
                ReplicaEngines.createFactory(
                    node.getConfig(), node.getAddressBook(), node.getSecurity(), timeout));
    logServer = new LogServer(node, group);
    node.getConnector().accept(Purpose.LOG, logServer::acceptChannel);
    node.getConnector().accept(Purpose.IMAGE_UPLOAD, imageUploads::acceptChannel);
    moveHost =
        new MoveHost(
            node.getEventLoop(),
            node.getBlockingExecutor(),
            node.getConnector(),
            topology,
            records);
    spaceGuard =
        new SpaceGuard(
            topology.getLayout().groupSize(),
            node.getBlockingExecutor(),
            () -> records.getRequestService().findSession() != null,
            records::estimateCompactionBytes,
            moveHost::fetchPeerSpace);
    node.setSpaceGuard(spaceGuard);
    forwardingLinks =
        new ForwardingLinks(
            node.getName(), node.getEventLoop(), node.getConnector()::connect, topology, frontend);
    node.getConnector()
        .accept(
            Purpose.FORWARDING,
            channel ->
                forwardingLinks.acceptChannel(PeerConnector.getRemote(channel).name(), channel));
  }

  private static RecordOptions createRecordOptions(ClusterConfig config, AgreedClock clock) {
    return RecordOptions.createDefault(
        TokenPolicy.createForServer(config.get(Settings.TOKEN_WINDOW)), clock);
  }

  @Override
  public List<PortListener> getRequiredListeners() {
    ListenAddresses addresses = node.getListenAddresses();
    return List.of(
        new PortListener(
            addresses.getSocketAddress(addresses.listenAddress().port()), frontend::bind));
  }

  @Override
  public void onVolumeLocked(LocalDisk disk) {
    if (isVolumeOfCluster(disk)) {
      node.getAddressBook().addReplacementNames(gossip.readVolume(disk));
    }
  }

  private boolean isVolumeOfCluster(LocalDisk disk) {
    try {
      IdentityFiles files = IdentityFiles.read(disk);
      return files != null
          && files.getIdentity().owner().cluster().equals(node.getConfig().getClusterId());
    } catch (IOException _) {
      return false; // Opening the volume reports the cause.
    }
  }

  @Override
  public void onPortsBound() {
    gossip.start();
    if (node.getConfig().get(Settings.BALANCE_LEADERS)) {
      new LeaderBalancer(node, topology, spreadCache).start();
    }
  }

  @Override
  public OpenVolume openVolume(LocalDisk disk, boolean opensStore) throws IOException {
    VolumeOwner owner = new VolumeOwner(node.getConfig().getClusterId(), group, node.getName());
    Volume volume =
        Volume.open(
            disk,
            owner,
            records.getStoreFactory(),
            StorageOptions.DEFAULT.withRetentionOfAtLeast(
                node.getConfig().get(Settings.LOG_RETENTION)),
            node.getRandom(),
            node.getBlockingExecutor(),
            opensStore);
    try {
      Gossip.validateGroupCount(disk, node.getConfig().getLayout());
      corruptLog = volume.getRepair().readCorruptLog();
    } catch (ConfigException | IOException failure) {
      try (volume) {
        throw failure;
      }
    }
    ThreadPriorities.lowerPrioritiesSoon();
    if (volume.getCorruptionFoundAtOpen() != null) {
      node.logEvent(LifecycleEvent.VOLUME_CORRUPT, volume.getCorruptionFoundAtOpen());
    }
    volume.retainUnarchivedLog(logServer::findFirstUnarchivedIndex);
    DurableState state = volume.getState();
    LogSummary log = volume.getLogSummary();
    node.logEvent(LifecycleEvent.GENERATION_OPENED, describeVolume(state, log));
    Core newCore = node.getCoreHost().createCore(group, MemberKind.DATA, new Observer());
    ThreadedReplicaStorage storage =
        new ThreadedReplicaStorage(
            volume,
            newCore,
            this::connectToImageSource,
            new StorageEvents(
                node, base -> newCore.submitEvent(replica -> replica.onLogCompacted(base))));
    node.getConnector().accept(Purpose.IMAGE, storage.getImageServer()::accept);
    core = newCore;
    latestStorage = storage;
    storage.startScrubbing(
        node.getConfig().get(Settings.SCRUB_INTERVAL), () -> node.getView(group).leader() != null);
    moveHost.attachVolume(disk);
    spaceGuard.attachVolume(disk);
    refuseUnfinalizedLeaders(volume);
    newCore.start(state, log, storage, gossip, spreadCache);
    gossip.attachVolume(disk, node.getBlockingExecutor());
    return new OpenStorage(volume, storage);
  }

  /**
   * Ends a rolling upgrade from a group that release 0.2.0 has not finalized at its first member.
   */
  private void refuseUnfinalizedLeaders(Volume volume) {
    // An empty volume has earlier formats too, while it copies the start of a log.
    boolean wasUnfinalized = volume.hasOnlyEarlierFormats();
    node.getNetwork()
        .setPreviousLeaderFilter(leader -> {
          boolean isRefused = wasUnfinalized && volume.hasOnlyEarlierFormats();
          if (isRefused) {
            node.getSignals()
                .raiseExit(
                    ExitCode.INVALID_CONFIGURATION,
                    "the volume predates group format 5, and leader %s runs release 0.2.0; go back to 0.2.0 and run its finalize-upgrade, or stop all processes before starting this release (docs/upgrade.md)"
                        .formatted(leader.name()));
          }
          return !isRefused;
        });
  }

  private CompletableFuture<Channel> connectToImageSource(Peer source, boolean allowRestarted) {
    return source.equals(AdminAction.CreateBaseLog.IMAGE_SOURCE)
        ? imageUploads.takeChannel()
        : node.connectToHost(Purpose.IMAGE, source, allowRestarted);
  }

  @Override
  public Optional<StorageMetrics> findStorageMetrics() {
    return Optional.ofNullable(latestStorage).map(ThreadedReplicaStorage::getMetrics);
  }

  @Override
  public Optional<VolumeVerifier> findVolumeVerifier() {
    return Optional.ofNullable(latestStorage).map(ThreadedReplicaStorage::getVerifier);
  }

  @Override
  public Optional<CorruptLog> findCorruptLog() {
    return Optional.ofNullable(corruptLog);
  }

  @Override
  public Optional<ConnectionMetrics> findConnectionMetrics() {
    return Optional.of(frontend.getMetrics());
  }

  @Override
  public Optional<RecentTraffic> findRecentTraffic() {
    return Optional.of(frontend.getRecentTraffic());
  }

  @Override
  public Optional<Integer> findClientConnectionCount() {
    return Optional.of(frontend.getConnectionCount());
  }

  @Override
  public Optional<SlotUsageReport> measureSlotUsage(boolean includesSizes) {
    return Optional.of(frontend.measureSlotUsage(includesSizes));
  }

  @Override
  public Optional<GossipTraffic> findGossipTraffic() {
    return Optional.of(gossip.getTraffic());
  }

  @Override
  public Optional<TransferProgress> findTransferProgress() {
    return Optional.ofNullable(latestStorage).map(ThreadedReplicaStorage::getTransferProgress);
  }

  @Override
  public void onPasswordsChanged() {
    frontend.closeRevokedConnections();
  }

  @Override
  public void onAddressesChanged() {
    topology.refreshConfiguration(node.getAddressBook().getLayout());
  }

  @Override
  public void drainClients(Duration timeout, boolean isPlannedStop) {
    if (!drained) {
      drained = true;
      CompletableFuture<Boolean> drain = frontend.drain(timeout);
      Duration interval = timeout.plus(isPlannedStop ? HUNG_DRAIN_TIMEOUT : timeout);
      long checkCount;
      do {
        checkCount = frontend.getDrainCheckCount();
        awaitIgnoringFailure(drain.copy(), interval);
      } while (isPlannedStop && !drain.isDone() && frontend.getDrainCheckCount() != checkCount);
      awaitIgnoringFailure(gossip.close(), GOSSIP_CLOSE_TIMEOUT);
    }
  }

  /** Waits for a step of the shutdown, which goes on even if that step fails. */
  private static void awaitIgnoringFailure(CompletableFuture<?> step, Duration timeout) {
    step.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS).handle((_, _) -> true).join();
  }

  private static String describeVolume(DurableState state, LogSummary log) {
    String generation = "generation " + state.generations().getLast();
    return state.history() == null
        ? generation + " on an empty volume"
        : generation
            + " on a volume with history "
            + state.history().id()
            + ", term "
            + state.term()
            + ", log up to "
            + log.lastPosition()
            + ", applied index "
            + log.appliedIndex();
  }

  private boolean isOpeningVolume() {
    NodeState.Phase phase = node.getState().phase();
    return phase == NodeState.Phase.STARTING || phase == NodeState.Phase.RUNNING;
  }

  private @Nullable ReplicaStatus findStatus() {
    Core current = core;
    return current == null ? null : current.findStatus();
  }

  private static final class OpenStorage implements OpenVolume {
    private final Volume volume;
    private final ThreadedReplicaStorage storage;
    private boolean closed;

    OpenStorage(Volume volume, ThreadedReplicaStorage storage) {
      this.volume = volume;
      this.storage = storage;
    }

    @Override
    public boolean hasStore() {
      return volume.getLogSummary().hasStore();
    }

    @Override
    public boolean isFetchingImage() {
      return storage.getTransferProgress() != null;
    }

    @Override
    public boolean isFetchingLaterImage() {
      TransferProgress progress = storage.getTransferProgress();
      return progress != null
          && progress.appliedPosition().isAfter(volume.getLogSummary().lastPosition());
    }

    @Override
    public void setDataAside() throws IOException {
      closed = true;
      storage.setDataAsideAndClose();
    }

    @Override
    public void setCorruptDataAside(boolean hasLeader) throws IOException {
      closed = true;
      storage.setCorruptDataAsideAndClose(hasLeader);
    }

    @Override
    public void restoreLog() throws IOException {
      closed = true;
      storage.restoreLogAndClose();
    }

    @Override
    public void close() throws IOException {
      if (!closed) {
        storage.close();
      }
    }
  }

  /** Passes requests to the latest core, which rejects the sessions of earlier ones. */
  private final class CorePort implements ServingPort {
    @Override
    public void propose(ServingSession session, byte[] payload, ProposalCallback callback) {
      requireNonNull(core).propose(session, payload, callback);
    }

    @Override
    public void confirmRead(ServingSession session, ReadCallback callback) {
      requireNonNull(core).confirmRead(session, callback);
    }

    @Override
    public void syncCommitPosition(ServingSession session, ReadCallback callback) {
      requireNonNull(core).syncCommitPosition(session, callback);
    }

    @Override
    public void confirmHistory(History history) {
      requireNonNull(core).submitEvent(replica -> replica.confirmHistory(history));
    }

    @Override
    public @Nullable String findSpaceShortage() {
      return spaceGuard.findShortage();
    }

    @Override
    public boolean isCpuSaturated() {
      return node.isCpuSaturated();
    }

    @Override
    public void queryEntries(
        ServingSession session, EntryQuery query, Consumer<EntryQueryResult> callback) {
      requireNonNull(core).queryEntries(session, query, callback);
    }
  }

  private final class Observer implements CoreObserver {
    @Override
    public void onViewChanged(CoreView previous, CoreView current) {
      ServingSession session = current.session();
      if (!Objects.equals(previous.session(), session)) {
        if (session == null) {
          records.stopServing();
        } else {
          records.startServing(session);
        }
      }
      forwardingLinks.onViewChanged(current);
      if (!Objects.equals(previous.leader(), current.leader())) {
        gossip.onLeaderChanged(current.leader());
      }
    }

    @Override
    public void onClockAgreementChanged(@Nullable ClockAgreement agreement) {
      node.getGroupClock().setAgreement(agreement);
    }

    @Override
    public void onClockSkewMeasured(long skewMicros) {
      node.getGroupClock().setSkewMicros(skewMicros);
    }

    @Override
    public void onStopped(StopReason reason, String detail) {
      node.getSignals()
          .raise(
              switch (reason) {
                case SUPERSEDED -> new Signal.Exit(ExitCode.SUPERSEDED, detail);
                case HISTORY_REPLACED ->
                    new Signal.Rebuild(LifecycleEvent.HISTORY_REPLACED, detail);
                case VOLUME_REFUSED -> new Signal.Refuse(detail);
              });
    }
  }
}
