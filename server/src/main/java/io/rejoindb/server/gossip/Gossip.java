package io.rejoindb.server.gossip;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.server.gossip.GossipMessage.Views;
import io.rejoindb.server.gossip.GossipMessage.WatermarkRequest;
import io.rejoindb.server.gossip.GossipMessage.Watermarks;
import io.rejoindb.server.transport.PeerConnector;
import io.rejoindb.server.transport.Purpose;
import io.rejoindb.storage.disk.Disk;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gossip of one replica process. Its state belongs to the core thread. */
public final class Gossip implements OutsideWatermarks {
  private static final int TICKS_PER_SAVE = 5;
  private static final int TICKS_PER_HEARTBEAT = GossipHandler.READ_TIMEOUT_SECONDS / 3;

  private final Topology topology;
  private final PeerConnector connector;
  private final EventLoop coreLoop;
  private final Supplier<@Nullable ReplicaStatus> statusSupplier;
  private final ViewFlood flood;
  private final WatermarkStore watermarkStore;
  private final List<OutboundLink> outboundLinks;
  private final GossipTraffic traffic = new GossipTraffic();

  private long tickCount;
  private boolean isClosed;

  /**
   * Creates an idle gossip.
   *
   * @param statusSupplier called on the core thread; returns null unless a core runs on this
   *     member's own volume
   */
  public Gossip(
      Topology topology,
      PeerConnector connector,
      EventLoop coreLoop,
      Supplier<@Nullable ReplicaStatus> statusSupplier) {
    this.topology = topology;
    this.connector = connector;
    this.coreLoop = coreLoop;
    this.statusSupplier = statusSupplier;
    this.flood = new ViewFlood(topology, coreLoop);
    this.watermarkStore = new WatermarkStore(coreLoop);
    this.outboundLinks =
        Neighbors.chooseForMember(
                topology.getLayout(), topology.getOwnGroup(), topology.getSelf().name())
            .stream()
            .map(neighbor ->
                new OutboundLink(topology, connector, coreLoop, neighbor, this::openLink))
            .toList();
  }

  /** Accepts and dials neighbors. Any thread may call it. */
  public void start() {
    connector.accept(
        Purpose.GOSSIP, channel -> GossipHandler.attach(channel, traffic, this::onMessage));
    coreLoop.execute(() -> {
      outboundLinks.forEach(OutboundLink::connect);
      scheduleTick();
    });
  }

  /**
   * Loads watermarks from {@code disk} and saves them there from now on. Only for this member's own
   * volume: a refused one is never written. Any thread may call it.
   */
  public void attachVolume(Disk disk, Executor blockingExecutor) {
    WatermarkFile file = new WatermarkFile(disk);
    CompletableFuture.supplyAsync(file::read, blockingExecutor)
        .thenAcceptAsync(
            stored -> watermarkStore.attachFile(file, stored, blockingExecutor), coreLoop);
  }

  public GossipTraffic getTraffic() {
    return traffic;
  }

  /** Takes the core's hint, on the core thread. */
  public void onLeaderChanged(@Nullable LeaderHint leader) {
    topology.setOwnLeader(leader);
    coreLoop.execute(this::publishStatus);
  }

  @Override
  public void fetchWatermarks(Duration timeout, Consumer<List<Watermark>> onFetched) {
    new WatermarkFetch(topology, connector, traffic).start(coreLoop, timeout, onFetched);
  }

  /**
   * Reports the last commit position, closes all links and saves the watermarks. The volume must
   * stay open until the future completes. Any thread may call it.
   */
  public CompletableFuture<?> close() {
    return CompletableFuture.runAsync(
            () -> {
              publishStatus();
              isClosed = true;
              outboundLinks.forEach(OutboundLink::stopConnecting);
              flood.closeLinks();
            },
            coreLoop)
        .thenComposeAsync(_ -> watermarkStore.saveChanges(), coreLoop);
  }

  private void openLink(Channel channel) {
    GossipHandler.attach(channel, traffic, this::onMessage);
    flood.addLink(channel);
  }

  private void onMessage(Channel channel, GossipMessage message) {
    if (isClosed) {
      channel.close();
      return;
    }
    switch (message) {
      case Views(var views) -> {
        flood.addLink(channel);
        views.forEach(view -> flood.mergeView(view, channel));
      }
      case Watermarks(var watermarks) -> watermarkStore.raiseAll(watermarks);
      case WatermarkRequest(var group) ->
          GossipHandler.send(channel, new Watermarks(watermarkStore.getForGroup(group)));
    }
  }

  private void scheduleTick() {
    coreLoop.schedule(this::runTick, 1, TimeUnit.SECONDS);
  }

  private void runTick() {
    if (isClosed) {
      return;
    }
    scheduleTick();
    publishStatus();
    tickCount++;
    if (tickCount % TICKS_PER_SAVE == 0 && !watermarkStore.isSaving()) {
      watermarkStore.saveChanges();
    }
    if (tickCount % TICKS_PER_HEARTBEAT == 0) {
      flood.sendHeartbeats();
    }
  }

  private void publishStatus() {
    ReplicaStatus status = isClosed ? null : statusSupplier.get();
    if (status == null) {
      return;
    }
    History history = status.report().history();
    if (history != null && topology.getLayout().groupCount() > 1) {
      Watermark watermark = new Watermark(history.id(), history.epoch(), status.commitPosition());
      GroupWatermark entry = new GroupWatermark(topology.getOwnGroup(), watermark);
      outboundLinks.forEach(link -> link.reportWatermark(entry));
    }
    MembershipEntry membership = status.membership();
    if (status.serving() && membership != null) {
      publishView(status, membership);
    }
  }

  /** Publishes this leader's view unless it is the one in circulation, whatever that one's term. */
  private void publishView(ReplicaStatus status, MembershipEntry membership) {
    GroupId group = topology.getOwnGroup();
    List<MemberAddress> members =
        membership.membership().seats().stream()
            .filter(seat -> !seat.isWitness())
            .flatMap(this::findMemberAddress)
            .toList();
    GroupView known = topology.findView(group);
    long knownVersion = known == null ? 0 : known.version();
    GroupView view =
        new GroupView(group, knownVersion, status.report().term(), topology.getSelf(), members);
    if (!view.equals(known)) {
      flood.mergeView(
          view.withVersion(GroupView.computeNextVersion(knownVersion, view.term())), null);
    }
  }

  private Stream<MemberAddress> findMemberAddress(Seat seat) {
    Optional<Address> address =
        Optional.ofNullable(seat.address())
            .or(() -> topology.getCandidateAddresses(seat.name()).stream().findFirst());
    return address.map(value -> new MemberAddress(seat.name(), value)).stream();
  }
}
