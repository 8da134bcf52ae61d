package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.topology.GossipMessage.Claims;
import io.rejoindb.topology.GossipMessage.Digest;
import io.rejoindb.topology.GossipMessage.OwnershipAnswer;
import io.rejoindb.topology.GossipMessage.OwnershipRequest;
import io.rejoindb.topology.GossipMessage.SeatRequest;
import io.rejoindb.topology.GossipMessage.Seats;
import io.rejoindb.topology.GossipMessage.ServingLeader;
import io.rejoindb.topology.GossipMessage.Views;
import io.rejoindb.topology.GossipMessage.VolumeState;
import io.rejoindb.topology.GossipMessage.WatermarkRequest;
import io.rejoindb.topology.GossipMessage.WatermarkSync;
import io.rejoindb.topology.GossipMessage.Watermarks;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The gossip protocol of one replica. It has no thread, clock or socket of its own, so that the
 * server and the simulator run the same code.
 */
public final class GossipAgent implements OutsideWatermarks {
  /** A host closes a link that has been silent for this long. */
  static final int READ_TIMEOUT_SECONDS = 30;

  /** Lets the first link deliver the views, which would otherwise arrive once on every link. */
  private static final long DIAL_INTERVAL_MILLIS = 100;

  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
  private static final int TICKS_PER_SAVE = 5;
  private static final int TICKS_PER_HEARTBEAT = READ_TIMEOUT_SECONDS / 3;

  private final Topology topology;
  private final GossipHost host;
  private final RandomGenerator random;
  private final Supplier<OwnStatus> statusSupplier;
  private final LostLeaderTracker lostLeaderTracker = new LostLeaderTracker();
  private final ViewFlood flood;
  private final WatermarkStore watermarkStore = new WatermarkStore();

  private final MemberNameStore memberNameStore;

  /** What the observers know of this replica's own group. */
  private final WatermarkTable ownWatermarks = new WatermarkTable();

  private final ObserverTimeout observerTimeout = new ObserverTimeout();
  private final FallbackLinks fallbackLinks;
  private final SlotMapConfirmer confirmer;
  private final AddressVerifier addressVerifier;
  private final ServingLeaders servingLeaders;
  private final Rendezvous rendezvous;

  private List<OutboundLink> outboundLinks = List.of();
  private List<Neighbors.Position> neighbors = List.of();
  private @Nullable ClusterLayout neighborLayout;
  private long tickCount;
  private long syncNumber;
  private volatile List<MemberName> observersAwaitedBySync = List.of();

  private boolean isClosed;

  public GossipAgent(
      Topology topology,
      GossipHost host,
      RandomGenerator random,
      Supplier<OwnStatus> statusSupplier) {
    this.topology = topology;
    this.host = host;
    this.random = random;
    this.statusSupplier = statusSupplier;
    this.flood = new ViewFlood(topology, host);

    this.memberNameStore = new MemberNameStore(topology);
    this.fallbackLinks = new FallbackLinks(topology, host, random, this::openLink);
    this.rendezvous = new Rendezvous(topology, host);
    this.servingLeaders = new ServingLeaders(host);
    this.addressVerifier = new AddressVerifier(topology, host);
    this.confirmer = new SlotMapConfirmer(topology, host, flood::mergeView, this::answerOwnership);
  }

  /** Dials the neighbors. */
  public void start() {
    updateNeighbors();
    host.schedule(TICK_INTERVAL, this::runTick);
  }

  private void updateNeighbors() {
    ClusterLayout layout = topology.getObserverLayout();
    if (isClosed || layout.equals(neighborLayout)) {
      return;
    }
    neighborLayout = layout;
    List<Neighbors.Position> chosen =
        Neighbors.chooseForMember(
            neighborLayout, topology.getOwnGroup(), topology.getSelf().name());
    if (chosen.equals(neighbors)) {
      return;
    }
    neighbors = chosen;
    outboundLinks.forEach(OutboundLink::close);
    outboundLinks =
        chosen.stream()
            .map(neighbor ->
                new OutboundLink(topology, host, neighbor, watermarkStore, this::openLink))
            .toList();
    for (int index = 0; index < outboundLinks.size(); index++) {
      host.schedule(
          Duration.ofMillis(DIAL_INTERVAL_MILLIS * index), outboundLinks.get(index)::connect);
    }
  }

  /** Takes a connection that another agent has opened. */
  public void acceptLink(GossipLink link) {
    link.setReceiver(this::onMessage);
    link.addCloseListener(() -> servingLeaders.removeLink(link));
  }

  /** Takes the core's hint. It may be called in the middle of the core's pass. */
  public void onLeaderChanged(@Nullable LeaderHint leader) {
    topology.setOwnLeader(leader);
    host.schedule(Duration.ZERO, this::publishStatus);
  }

  /** Takes the ownership that this replica has applied. Any thread may call it. */
  public void onOwnershipChanged(SlotOwnership ownership) {
    topology.setOwnership(ownership);
    host.schedule(Duration.ZERO, this::publishStatus);
  }

  @Override
  public void fetchWatermarks(Duration timeout, Consumer<Answers> onFetched) {
    createRound(null, onFetched).askAll(timeout);
  }

  @Override
  public void fetchFromQuorum(Duration timeout, Consumer<Answers> onFetched) {
    createRound(null, onFetched).askQuorum(timeout);
  }

  @Override
  public void syncWatermark(Watermark watermark, Duration timeout, Consumer<Answers> onSynced) {
    long number = ++syncNumber;
    Consumer<Answers> onFinished =
        answers -> {
          observersAwaitedBySync = answers.awaitedObservers();
          host.schedule(TICK_INTERVAL, () -> clearAwaitedObservers(number));
          onSynced.accept(answers);
        };
    createRound(watermark, onFinished).askQuorum(timeout);
  }

  /** A leader repeats a failed sync at once, unless nothing waits for it any more. */
  private void clearAwaitedObservers(long finishedSyncNumber) {
    if (finishedSyncNumber == syncNumber) {
      observersAwaitedBySync = List.of();
    }
  }

  /** Returns the observers for which this leader's sync waits. Any thread may call it. */
  List<MemberName> listObserversAwaitedBySync() {
    return observersAwaitedBySync;
  }

  private ObserverRound createRound(
      @Nullable Watermark syncedWatermark, Consumer<Answers> onFinished) {
    return new ObserverRound(
        topology,
        host,
        statusSupplier.get().format(),
        syncedWatermark,
        ownWatermarks,
        observerTimeout,
        onFinished);
  }

  @Override
  public List<Watermark> listKnownWatermarks() {
    return ownWatermarks.listWatermarks(topology.getOwnGroup());
  }

  /**
   * Tells {@code onFinished}, within a second, whether {@link Topology#getSlotMap} then names every
   * group that has owned a slot since before this call, and whether the topology has the views that
   * the leaders of {@code viewGroups} had published by then.
   */
  public void confirmSlotMap(Set<GroupId> viewGroups, Consumer<Boolean> onFinished) {
    if (isClosed) {
      onFinished.accept(false);
    } else {
      // The first call starts the verification, so that its time overlaps that of the confirmation.
      addressVerifier.verifyLeaders(() -> {});
      confirmer.confirmSlotMap(
          viewGroups,
          isConfirmed -> {
            if (isConfirmed) {
              addressVerifier.verifyLeaders(() -> onFinished.accept(true));
            } else {
              onFinished.accept(false);
            }
          });
    }
  }

  /** Reports the last commit position, and closes all links. */
  public void close() {
    publishStatus();
    isClosed = true;
    confirmer.close();
    outboundLinks.forEach(OutboundLink::close);
    fallbackLinks.closeLinks();
    flood.closeLinks();
  }

  WatermarkStore getWatermarkStore() {
    return watermarkStore;
  }

  MemberNameStore getMemberNameStore() {
    return memberNameStore;
  }

  private void openLink(GossipLink link) {
    acceptLink(link);
    flood.addLink(link);
  }

  private void onMessage(GossipLink link, GossipMessage message) {
    if (isClosed) {
      link.close();
      return;
    }
    switch (message) {
      case Digest digest -> flood.receiveDigest(link, digest);
      case Views(var views) -> flood.receiveViews(link, views);
      case Claims _, OwnershipAnswer _, Seats _ -> {}
      case SeatRequest(var group) when group.equals(topology.getOwnGroup()) ->
          link.send(host.describeSeats());
      case SeatRequest(var group) ->
          link.send(Seats.createWithoutLog(VolumeState.OPEN, topology.listInboundPeers(group)));
      case OwnershipRequest request -> answerOwnership(request, link::send);
      case Watermarks(var watermarks) -> receiveWatermarks(watermarks);
      case WatermarkSync(var entry) -> answerSync(link, entry);
      // A removed group refills no lost watermark, so an answer could let its old volumes serve.
      case WatermarkRequest(var group) when topology.getLayout().isRemoved(group) -> {}
      case WatermarkRequest(var group) -> answerRequest(link, group);
      case ServingLeader serving -> servingLeaders.recordAnnouncement(link, serving);
    }
  }

  private void answerRequest(GossipLink link, GroupId group) {
    if (link.getProtocol().isAtLeast(PeerProtocol.V5)) {
      servingLeaders.findLeader(group).ifPresent(link::send);
    }
    link.send(new Watermarks(watermarkStore.getForGroup(group)));
  }

  /**
   * An observer answers with those of this group, and a replica of another group reports its own.
   */
  private void receiveWatermarks(List<GroupWatermark> watermarks) {
    if (watermarks.stream().allMatch(entry -> entry.group().equals(topology.getOwnGroup()))) {
      ownWatermarks.raiseAll(watermarks);
    } else {
      watermarkStore.raiseAll(watermarks);
    }
  }

  private void answerSync(GossipLink link, GroupWatermark entry) {
    watermarkStore.raiseAll(List.of(entry));
    watermarkStore
        .saveChanges()
        .thenAccept(isSaved -> {
          if (isSaved) {
            link.send(new Watermarks(watermarkStore.getForGroup(entry.group())));
          } else {
            link.close();
          }
        });
  }

  /** A removed group misses later ballots, and a forced recovery may have lost earlier ones. */
  private void answerOwnership(OwnershipRequest request, Consumer<OwnershipAnswer> sender) {
    host.readOwnership(ownership -> {
      GroupList listed = ownership.ballotState().groups();
      GroupList groups =
          listed.equals(GroupList.EMPTY) ? GroupList.ofLayout(topology.getLayout()) : listed;
      if (groups.contains(topology.getOwnGroup()) && !ownership.needsConfirmation()) {
        sender.accept(
            new OwnershipAnswer(
                request.sequence(),
                topology.getOwnGroup(),
                groups,
                ownership.assignments().stream()
                    .filter(SlotAssignment::isOwned)
                    .map(SlotAssignment::slots)
                    .toList(),
                Stream.ofNullable(topology.findView(topology.getOwnGroup())).toList()));
      }
    });
  }

  private void runTick() {
    if (isClosed) {
      return;
    }
    host.schedule(TICK_INTERVAL, this::runTick);
    outboundLinks.forEach(OutboundLink::checkSeatHolder);
    lostLeaderTracker.runTick(statusSupplier.get().silentNames());
    publishStatus();
    if (outboundLinks.stream().anyMatch(OutboundLink::isConnected)) {
      fallbackLinks.closeLinks();
    } else {
      fallbackLinks.openLinks();
    }
    updateNeighbors();
    rendezvous.runTick();

    memberNameStore.saveChanges();

    tickCount++;
    // Members that start together save in turn, so one of the group does so in each tick.
    int memberIndex = ClusterLayout.getMemberIndex(topology.getSelf().name());
    if ((tickCount + memberIndex) % TICKS_PER_SAVE == 0 && !watermarkStore.isSaving()) {
      watermarkStore.saveChanges();
    }
    if (tickCount % TICKS_PER_SAVE == 0) {
      outboundLinks.forEach(OutboundLink::exchangeWatermarks);
    }
    if (tickCount % TICKS_PER_HEARTBEAT == 0) {
      flood.sendHeartbeats();
    }
  }

  private void publishStatus() {
    OwnStatus status = isClosed ? OwnStatus.NONE : statusSupplier.get();
    Watermark watermark = status.watermark();
    if (watermark != null && topology.getLayout().groupCount() > 1) {
      GroupWatermark entry = new GroupWatermark(topology.getOwnGroup(), watermark);
      outboundLinks.forEach(link -> link.reportWatermark(entry));
    }
    boolean isServing = !status.servedSeats().isEmpty();
    outboundLinks.forEach(link -> link.reportServing(isServing));
    if (isServing) {
      publishView(status);
      topology.findUnlistedOwner().ifPresent(host::reportUnlistedOwner);
    }
  }

  /** Publishes this leader's view unless it is the one in circulation, whatever that one's term. */
  private void publishView(OwnStatus status) {
    List<MemberAddress> members =
        status.servedSeats().stream()
            .filter(seat -> !seat.isWitness())
            .flatMap(this::findMemberAddress)
            .toList();
    GroupView known = topology.findView(topology.getOwnGroup());
    List<SlotClaim> claims = topology.getOwnClaims();
    if (known != null) {
      if (!known.term().equals(status.term()) || !known.leader().equals(topology.getSelf())) {
        lostLeaderTracker.inheritView(known);
        if (!known.leader().equals(topology.getSelf())
            || known.term().value() + 1 != status.term().value()) {
          // Another member may have led, and gossip may have withheld its last view.
          lostLeaderTracker.inheritUnknownView();
        }
      }
      lostLeaderTracker.checkAddresses(known.members(), members);
    } else if (status.hasRestartedMember()) {
      lostLeaderTracker.inheritUnknownView();
    }
    LostLeaders lostLeaders = lostLeaderTracker.getLostLeaders();
    if (known == null
        || !known.lostLeaders().equals(lostLeaders)
        || !known.claims().equals(claims)
        || !known.hasContents(status.term(), topology.getSelf(), members)) {
      long version =
          GroupView.computeNextVersion(known == null ? 0 : known.version(), status.term());
      int id = random.nextInt(1, Integer.MAX_VALUE);
      flood.mergeView(
          new GroupView(
              topology.getOwnGroup(),
              version,
              id,
              status.term(),
              topology.getSelf(),
              members,
              claims,
              lostLeaders));
    }
  }

  private Stream<MemberAddress> findMemberAddress(Seat seat) {
    Optional<Address> address =
        Optional.ofNullable(seat.address())
            .or(() -> topology.getCandidateAddresses(seat.name()).stream().findFirst());
    return address.map(value -> new MemberAddress(seat.name(), value)).stream();
  }
}
