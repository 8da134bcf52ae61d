package io.rejoindb.server.moves;

import io.netty.channel.EventLoop;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.records.RecordService;
import io.rejoindb.records.moves.MovePort;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.records.moves.SlotMover;
import io.rejoindb.server.gossip.Topology;
import io.rejoindb.server.transport.PeerConnector;
import io.rejoindb.server.transport.Purpose;
import io.rejoindb.storage.disk.LocalDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Connects a replica's {@link SlotMover} to the leaders of other groups. Thread-safe. */
public final class MoveHost implements MovePort {
  private final EventLoop eventLoop;
  private final PeerConnector connector;
  private final Topology topology;
  private final RecordService records;

  /** Confined to the event loop. */
  private final Map<GroupId, MoveLink> linksByGroup = new HashMap<>();

  private volatile LongSupplier availableBytes = () -> 0;

  public MoveHost(
      EventLoop eventLoop, PeerConnector connector, Topology topology, RecordService records) {
    this.eventLoop = eventLoop;
    this.connector = connector;
    this.topology = topology;
    this.records = records;
    SlotMover mover = records.createMover(topology.getOwnGroup(), this);
    connector.accept(Purpose.MOVE, channel -> MoveLink.serveChannel(channel, mover));
  }

  public void attachVolume(LocalDisk disk) {
    availableBytes = disk::getAvailableBytes;
  }

  @Override
  public void sendRequest(GroupId group, MoveRequest request, Consumer<MoveReply> callback) {
    eventLoop.execute(() -> {
      MoveLink link = linksByGroup.get(group);
      if (link != null) {
        link.closeIfStale();
      }
      MemberAddress leader = findLeader(group);
      if (leader == null) {
        callback.accept(MoveReply.Status.UNAVAILABLE);
      } else {
        linksByGroup
            .computeIfAbsent(group, _ -> openLink(group, leader))
            .sendRequest(request, callback);
      }
    });
  }

  @Override
  public List<GroupId> listGroups() {
    // Before gossip has arrived, the topology takes a removed group for the owner of its initial
    // slots.
    var removedGroups = topology.getLayout().changes().removedGroups();
    return topology.listGroups().stream().filter(group -> !removedGroups.contains(group)).toList();
  }

  @Override
  public UUID drawMoveId() {
    return UUID.randomUUID();
  }

  @Override
  public long getAvailableBytes() {
    return availableBytes.getAsLong();
  }

  @Override
  public long estimateBytes(SlotSet slots) {
    return records.estimateBytes(slots);
  }

  private MoveLink openLink(GroupId group, MemberAddress leader) {
    return new MoveLink(
        eventLoop,
        connector.connect(Purpose.MOVE, leader.name(), leader.address()),
        () -> leader.equals(findLeader(group)),
        () -> linksByGroup.remove(group));
  }

  private @Nullable MemberAddress findLeader(GroupId group) {
    return topology.getMembers(group).stream().findFirst().orElse(null);
  }
}
