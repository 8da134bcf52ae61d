package io.rejoindb.server.moves;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.RecordService;
import io.rejoindb.records.moves.MovePort;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.records.moves.SlotMover;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.PeerConnector;
import io.rejoindb.transport.Purpose;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a replica's {@link SlotMover} to the leaders of other groups. Thread-safe. */
public final class MoveHost implements MovePort {
  /** A member that is silent for this long counts as stopped. The source waits for 3 s. */
  private static final long SPACE_TIMEOUT_MILLIS = 2000;

  /** Also ends a request that circles between members with outdated leader hints. */
  private static final int MAX_RELAYED_REQUEST_COUNT = 128;

  private final EventLoop eventLoop;
  private final Executor blockingExecutor;
  private final PeerConnector connector;
  private final Topology topology;
  private final RecordService records;

  /** Confined to the event loop. */
  private final Map<MemberAddress, MoveLink> linksByPeer = new HashMap<>();

  /** Confined to the event loop. */
  private final Map<GroupId, MoveRoute> routesByGroup = new HashMap<>();

  /** Confined to the event loop. */
  private int relayedRequestCount;

  /** The last known space of the group's members, which stands in for those that are stopped. */
  private final Map<MemberName, MoveReply.FreeSpace> lastReports = new ConcurrentHashMap<>();

  private volatile @Nullable LocalDisk volume;

  public MoveHost(
      EventLoop eventLoop,
      Executor blockingExecutor,
      PeerConnector connector,
      Topology topology,
      RecordService records) {
    this.eventLoop = eventLoop;
    this.blockingExecutor = blockingExecutor;
    this.connector = connector;
    this.topology = topology;
    this.records = records;
    SlotMover mover = records.createMover(topology.getOwnGroup(), this);

    connector.accept(
        Purpose.MOVE,
        channel ->
            MoveLink.serveChannel(
                channel, (request, callback) -> handleRequest(mover, request, callback)));
  }

  public void attachVolume(LocalDisk disk) {
    volume = disk;
  }

  @Override
  public void sendRequest(GroupId group, MoveRequest request, Consumer<MoveReply> callback) {
    eventLoop.execute(() -> {
      List<MemberAddress> members = topology.getMembers(group);
      if (members.isEmpty()) {
        callback.accept(MoveReply.Status.UNAVAILABLE);
        return;
      }
      MemberAddress leader = members.getFirst();
      MoveRoute route = routesByGroup.computeIfAbsent(group, _ -> new MoveRoute());
      MemberAddress peer = route.selectPeer(members, System.nanoTime());
      MoveLink link = getLink(peer, () -> leader.equals(findLeader(group)));
      link.sendRequest(
          request,
          reply -> {
            // A member of an earlier release relays nothing, and answers UNAVAILABLE.
            if (reply == MoveReply.Status.UNAVAILABLE
                && (link.isClosed() || !peer.equals(leader))) {
              route.recordFailure(peer);
            }
            callback.accept(reply);
          });
    });
  }

  @Override
  public GroupId findSlotOwner(int slot) {
    return topology.getSlotMap().getOwner(slot);
  }

  @Override
  public UUID drawMoveId() {
    return UUID.randomUUID();
  }

  @Override
  public void findLeastFreeSpace(Consumer<MoveReply.FreeSpace> callback) {
    fetchPeerSpace()
        .thenAccept(_ ->
            callback.accept(
                listLastReports().stream()
                    .min(Comparator.comparingLong(MoveReply.FreeSpace::availableBytes))
                    .orElseThrow()));
  }

  /** Returns the free space of each other data member that answers in time. */
  public CompletableFuture<List<MoveReply.FreeSpace>> fetchPeerSpace() {
    return measureSpace(requireNonNull(volume))
        .thenCompose(own -> {
          recordReport(own);
          return requestPeerSpace();
        })
        .thenApply(peers -> {
          peers.forEach(this::recordReport);
          return peers;
        });
  }

  private void recordReport(MoveReply.FreeSpace space) {
    lastReports.put(space.member(), space);
  }

  /** Omits the names that have left the group. */
  private List<MoveReply.FreeSpace> listLastReports() {
    List<MemberName> names =
        topology.getMembers(topology.getOwnGroup()).stream().map(MemberAddress::name).toList();
    return lastReports.values().stream()
        .filter(space ->
            names.contains(space.member()) || space.member().equals(topology.getSelf().name()))
        .toList();
  }

  private CompletableFuture<List<MoveReply.FreeSpace>> requestPeerSpace() {
    List<CompletableFuture<MoveReply>> replies =
        topology.getMembers(topology.getOwnGroup()).stream()
            .filter(member -> !member.name().equals(topology.getSelf().name()))
            .map(this::requestSpace)
            .toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            replies.stream()
                .map(CompletableFuture::join)
                .filter(MoveReply.FreeSpace.class::isInstance)
                .map(MoveReply.FreeSpace.class::cast)
                .toList());
  }

  @Override
  public long estimateBytes(SlotSet slots) {
    return records.estimateBytes(slots);
  }

  private void handleRequest(SlotMover mover, MoveRequest request, Consumer<MoveReply> callback) {
    LocalDisk disk = volume;
    LeaderHint leader = topology.findOwnLeader();
    if (request instanceof MoveRequest.MeasureSpace(var reports) && disk != null) {
      if (reports != null) {
        reports.forEach(this::recordReport);
      }
      // The measurement fails if this member is stopping, and has closed its volume.
      measureSpace(disk)
          .thenApply(space ->
              reports != null
                  ? space
                  : new MoveReply.FreeSpace(space.member(), space.availableBytes()))
          .whenComplete(
              (space, _) -> callback.accept(space != null ? space : MoveReply.Status.UNAVAILABLE));
    } else if (request instanceof MoveRequest.MeasureSpace
        || leader == null
        || leader.name().equals(topology.getSelf().name())) {
      mover.handleRequest(request, callback);
    } else {
      eventLoop.execute(() ->
          relayRequest(new MemberAddress(leader.name(), leader.address()), request, callback));
    }
  }

  /** Serves a sender that cannot reach {@code leader}, or does not know it yet. */
  private void relayRequest(
      MemberAddress leader, MoveRequest request, Consumer<MoveReply> callback) {
    if (relayedRequestCount == MAX_RELAYED_REQUEST_COUNT) {
      callback.accept(MoveReply.Status.UNAVAILABLE);
      return;
    }
    relayedRequestCount++;
    getLink(leader, () -> leader.equals(findLeader(topology.getOwnGroup())))
        .sendRequest(
            request,
            reply -> {
              relayedRequestCount--;
              callback.accept(reply);
            });
  }

  private CompletableFuture<MoveReply.FreeSpace> measureSpace(LocalDisk disk) {
    return CompletableFuture.supplyAsync(
        () ->
            new MoveReply.FreeSpace(
                topology.getSelf().name(), disk.getAvailableBytes(), disk.getTotalBytes()),
        blockingExecutor);
  }

  private CompletableFuture<MoveReply> requestSpace(MemberAddress member) {
    CompletableFuture<MoveReply> reply = new CompletableFuture<>();
    eventLoop.execute(() ->
        getLink(member, () -> true)
            .sendRequest(new MoveRequest.MeasureSpace(listLastReports()), reply::complete));
    return reply.completeOnTimeout(
        MoveReply.Status.UNAVAILABLE, SPACE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private MoveLink getLink(MemberAddress peer, BooleanSupplier isPeerCurrent) {
    return linksByPeer.computeIfAbsent(
        peer,
        _ ->
            new MoveLink(
                eventLoop,
                connector.connect(Purpose.MOVE, peer.name(), peer.address()),
                isPeerCurrent,
                () -> linksByPeer.remove(peer)));
  }

  private @Nullable MemberAddress findLeader(GroupId group) {
    return topology.getMembers(group).stream().findFirst().orElse(null);
  }
}
