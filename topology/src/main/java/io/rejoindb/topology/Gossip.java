package io.rejoindb.topology;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.topology.GossipMessage.SeatRequest;
import io.rejoindb.topology.GossipMessage.Seats;
import io.rejoindb.topology.GossipMessage.VolumeState;
import io.rejoindb.transport.PeerConnector;
import io.rejoindb.transport.Purpose;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the {@link GossipAgent} of a replica process on its core thread, peer port and volume. */
public final class Gossip implements OutsideWatermarks {
  private final Topology topology;
  private final ClusterDimensions dimensions;
  private final PeerConnector connector;
  private final EventLoop coreLoop;
  private final GossipTraffic traffic = new GossipTraffic();
  private final Consumer<Consumer<SlotOwnership>> ownershipReader;
  private final Consumer<GroupId> onUnlistedOwner;
  private final Supplier<@Nullable ReplicaStatus> statusSupplier;
  private final BooleanSupplier isOpeningVolume;
  private final Function<GroupId, List<MemberAddress>> peerLister;
  private final Consumer<List<MemberAddress>> peerDialer;
  private final GossipAgent agent;

  /**
   * Creates an idle gossip.
   *
   * @param statusSupplier called on the core thread; returns null unless a core runs on this
   *     member's own volume
   * @param ownershipReader does {@link GossipHost#readOwnership}, but calls back on any thread
   * @param onUnlistedOwner does {@link GossipHost#reportUnlistedOwner}
   * @param isOpeningVolume whether {@code statusSupplier} will return a status shortly
   * @param peerLister returns the connected processes of a group, on the core thread
   * @param peerDialer does {@link GossipHost#dialPeers}
   */
  public Gossip(
      Topology topology,
      PeerConnector connector,
      EventLoop coreLoop,
      Supplier<@Nullable ReplicaStatus> statusSupplier,
      Consumer<Consumer<SlotOwnership>> ownershipReader,
      Consumer<GroupId> onUnlistedOwner,
      BooleanSupplier isOpeningVolume,
      Function<GroupId, List<MemberAddress>> peerLister,
      Consumer<List<MemberAddress>> peerDialer) {
    this.peerDialer = peerDialer;
    this.onUnlistedOwner = onUnlistedOwner;
    this.statusSupplier = statusSupplier;
    this.isOpeningVolume = isOpeningVolume;
    this.peerLister = peerLister;
    this.ownershipReader = ownershipReader;
    this.topology = topology;
    this.dimensions = topology.getLayout().getDimensions();
    this.connector = connector;
    this.coreLoop = coreLoop;
    this.agent =
        new GossipAgent(
            topology,
            new Host(),
            new SplittableRandom(),
            () -> OwnStatus.convert(statusSupplier.get()));
  }

  /** Makes a witness, which takes no other part in gossip, tell the addresses of its peers. */
  public static void servePeerAddresses(
      PeerConnector connector, Function<GroupId, List<MemberAddress>> peerLister) {
    GossipTraffic traffic = new GossipTraffic();
    connector.accept(
        Purpose.GOSSIP,
        channel ->
            new ChannelLink(channel, connector.getChannelProtocol(channel), traffic)
                .setReceiver((link, message) -> {
                  if (message instanceof SeatRequest(var group)) {
                    link.send(Seats.createWithoutLog(VolumeState.OPEN, peerLister.apply(group)));
                  } else {
                    link.close();
                  }
                }));
  }

  /** Accepts and dials neighbors. Any thread may call it. */
  public void start() {
    connector.accept(
        Purpose.GOSSIP,
        channel -> {
          connector.findChannelRemote(channel).ifPresent(topology::recordInboundPeer);
          agent.acceptLink(createLink(channel));
        });
    coreLoop.execute(agent::start);
  }

  /**
   * Reads the watermarks on {@code disk}, a volume of this cluster, and returns the member names
   * that it has stored. It precedes {@link #start}, so that no coordinator gets an empty answer
   * while the volume is being opened. It blocks, and writes nothing.
   */
  public List<MemberName> readVolume(Disk disk) {
    List<GroupWatermark> stored = new WatermarkFile(disk, dimensions.groupCount()).read();
    // The layout may lack an added group, and the store may not have applied its ballot.
    stored.forEach(entry -> topology.raiseGroupIdLimit(entry.group().value() + 1));
    coreLoop.execute(() -> agent.getWatermarkStore().addStored(stored));

    return MemberNameStore.readNames(disk);
  }

  /**
   * Loads watermarks from {@code disk} and saves them there from now on. Only for this member's own
   * volume: a refused one is never written. Any thread may call it.
   */
  public void attachVolume(Disk disk, Executor blockingExecutor) {
    WatermarkFile file = new WatermarkFile(disk, dimensions.groupCount());
    CompletableFuture.supplyAsync(file::read, blockingExecutor)
        .thenAcceptAsync(
            stored ->
                agent.getWatermarkStore().attachFile(file, stored, blockingExecutor, coreLoop),
            coreLoop);

    CompletableFuture.supplyAsync(() -> MemberNameStore.readNames(disk), blockingExecutor)
        .thenAcceptAsync(
            names -> agent.getMemberNameStore().attachDisk(disk, names, blockingExecutor),
            coreLoop);
  }

  /**
   * Throws a {@link io.rejoindb.config.ConfigException} if the volume has a watermark of a group
   * that the layout lacks. Before its settings are replicated, group 0 has no other evidence of a
   * reduced group count, because its slot range only grows.
   */
  public static void validateGroupCount(Disk disk, ClusterLayout layout) {
    ClusterDimensions dimensions = layout.getDimensions();
    for (GroupWatermark stored :
        new WatermarkFile(disk, dimensions.groupCount()).readInitialGroups()) {
      // Release 0.1.0 saves the watermarks of added groups in this file too.
      if (stored.group().value() >= layout.getGroupIdLimit()) {
        throw dimensions.createMismatch("the volume has a watermark of group " + stored.group());
      }
    }
  }

  public GossipTraffic getTraffic() {
    return traffic;
  }

  /** Takes the core's hint, on the core thread. */
  public void onLeaderChanged(@Nullable LeaderHint leader) {
    agent.onLeaderChanged(leader);
  }

  /** Takes the ownership that this replica has applied. Any thread may call it. */
  public void onOwnershipChanged(SlotOwnership ownership) {
    agent.onOwnershipChanged(ownership);
  }

  /** See {@link GossipAgent#confirmSlotMap}. Any thread may call it. */
  public CompletableFuture<Boolean> confirmSlotMap(Set<GroupId> viewGroups) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    coreLoop.execute(() -> agent.confirmSlotMap(viewGroups, result::complete));
    return result;
  }

  @Override
  public void fetchWatermarks(Duration timeout, Consumer<Answers> onFetched) {
    agent.fetchWatermarks(timeout, onFetched);
  }

  @Override
  public void fetchFromQuorum(Duration timeout, Consumer<Answers> onFetched) {
    agent.fetchFromQuorum(timeout, onFetched);
  }

  @Override
  public void syncWatermark(Watermark watermark, Duration timeout, Consumer<Answers> onSynced) {
    agent.syncWatermark(watermark, timeout, onSynced);
  }

  @Override
  public List<Watermark> listKnownWatermarks() {
    return agent.listKnownWatermarks();
  }

  @Override
  public int getGroupIdLimit() {
    return topology.getLayout().getGroupIdLimit();
  }

  @Override
  public void recordGroupIdLimit(int limit) {
    topology.raiseGroupIdLimit(limit);
  }

  @Override
  public boolean lacksObservers() {
    return topology.findUnconfiguredObserver().isPresent();
  }

  /** See {@link GossipAgent#listObserversAwaitedBySync}. Any thread may call it. */
  public List<MemberName> listObserversAwaitedBySync() {
    return agent.listObserversAwaitedBySync();
  }

  /**
   * Reports the last commit position, closes all links and saves the watermarks. The volume must
   * stay open until the future completes. Any thread may call it.
   */
  public CompletableFuture<?> close() {
    return CompletableFuture.runAsync(agent::close, coreLoop)
        .thenComposeAsync(
            _ ->
                CompletableFuture.allOf(
                    agent.getWatermarkStore().saveChanges(),
                    agent.getMemberNameStore().saveChanges()),
            coreLoop);
  }

  private GossipLink createLink(Channel channel) {
    return new ChannelLink(channel, connector.getChannelProtocol(channel), traffic);
  }

  private final class Host implements GossipHost {
    @Override
    public Seats describeSeats() {
      List<MemberAddress> peers = peerLister.apply(topology.getOwnGroup());
      ReplicaStatus status = statusSupplier.get();
      if (status == null) {
        return Seats.createWithoutLog(
            isOpeningVolume.getAsBoolean() ? VolumeState.OPENING : VolumeState.UNAVAILABLE, peers);
      }
      MembershipEntry latest = status.membership();
      History history = status.report().history();
      if (latest == null || history == null) {
        return Seats.createWithoutLog(VolumeState.OPEN, peers);
      }
      List<MemberName> holders =
          latest.membership().seats().stream()
              .filter(seat -> !seat.isWitness())
              .map(Seat::name)
              .toList();
      return new Seats(
          VolumeState.OPEN, history.epoch(), status.report().lastPosition(), holders, peers);
    }

    @Override
    public boolean isIsolated() {
      return peerLister.apply(topology.getOwnGroup()).stream()
          .allMatch(peer -> peer.name().equals(topology.getSelf().name()));
    }

    @Override
    public void dialPeers(List<MemberAddress> addresses) {
      peerDialer.accept(addresses);
    }

    @Override
    public void readOwnership(Consumer<SlotOwnership> onConfirmed) {
      ownershipReader.accept(
          ownership -> schedule(Duration.ZERO, () -> onConfirmed.accept(ownership)));
    }

    @Override
    public void reportUnlistedOwner(GroupId owner) {
      onUnlistedOwner.accept(owner);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      if (!coreLoop.isShuttingDown()) {
        coreLoop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
      }
    }

    @Override
    public void connect(
        MemberName name, Address address, Consumer<@Nullable GossipLink> onFinished) {
      connector
          .connect(Purpose.GOSSIP, name, address)
          .whenComplete((channel, failure) ->
              onFinished.accept(failure == null ? createLink(channel) : null));
    }
  }
}
