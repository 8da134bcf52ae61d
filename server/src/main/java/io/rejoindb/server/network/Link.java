package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.NetUtil;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.transport.PeerTransport;
import io.rejoindb.transport.ProcessInfo;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one other process, and the cores that it hosts.
 *
 * <p>There is more than one connection when both sides dialed at once, one side dialed two
 * addresses, or a stalled connection is being replaced. Both sides then send on the one with the
 * lowest id, which is usually the newest. They close the others only after a delay, so that frames
 * in flight arrive and neither side sees the last connection close.
 */
final class Link {
  static final long DUPLICATE_CLOSE_DELAY_MILLIS = 1000;

  /** The bound of the outbound queue: above the core's window plus one largest entry. */
  static final WriteBufferWaterMark QUEUE_LIMITS = new WriteBufferWaterMark(40 << 20, 48 << 20);

  private record Connection(Channel channel, DeliveryMonitor monitor) {}

  private final ProcessInfo remote;
  private final PeerProtocol protocol;
  private final long creationNanos = System.nanoTime();
  private final List<Connection> connections = new ArrayList<>(2);
  private final SequencedSet<Address> addresses = new LinkedHashSet<>();
  private final Map<Integer, HostedCore> cores = new HashMap<>();
  private final LossMeter lossMeter = new LossMeter();
  private long coreListVersion = -1;
  private boolean flushPending;

  Link(ProcessInfo remote, PeerProtocol protocol) {
    this.protocol = protocol;
    this.remote = remote;
    addresses.add(remote.address());
  }

  ProcessInfo getRemote() {
    return remote;
  }

  PeerProtocol getProtocol() {
    return protocol;
  }

  boolean supports(Frame frame) {
    return protocol.isAtLeast(FrameCodec.getFirstProtocol(frame));
  }

  void sendIfSupported(Frame frame) {
    if (isConnected() && supports(frame)) {
      write(frame);
      flush();
    }
  }

  long getAgeNanos() {
    return System.nanoTime() - creationNanos;
  }

  /** Returns the addresses that reach the process; the last one that was dialed comes first. */
  SequencedSet<Address> getAddresses() {
    return addresses;
  }

  /** Returns {@code port} at the IP address of the other end, or null if that is not known. */
  @Nullable Address findObservedAddress(int port) {
    return isConnected()
            && connections.getFirst().channel().remoteAddress() instanceof InetSocketAddress socket
        ? new Address(NetUtil.toAddressString(socket.getAddress()), port)
        : null;
  }

  List<MemberAddress> getTargets() {
    return addresses.stream().map(address -> new MemberAddress(remote.name(), address)).toList();
  }

  MemberAddress getAdvertisedTarget() {
    return new MemberAddress(remote.name(), remote.address());
  }

  Collection<HostedCore> getCores() {
    return cores.values();
  }

  @Nullable HostedCore findCore(int number) {
    return cores.get(number);
  }

  boolean hostsGroup(GroupId group) {
    return cores.values().stream().anyMatch(core -> core.group().equals(group));
  }

  /** Replaces the cores unless a later list has already arrived, and returns whether it did. */
  boolean updateCores(Frame.CoreList list) {
    if (list.version() <= coreListVersion) {
      return false;
    }
    coreListVersion = list.version();
    cores.clear();
    list.cores().forEach(core -> cores.put(core.number(), core));
    return true;
  }

  void addChannel(Channel channel, DeliveryMonitor monitor, @Nullable Address dialedAddress) {
    if (dialedAddress != null) {
      addresses.addFirst(dialedAddress);
    }
    channel.config().setWriteBufferWaterMark(QUEUE_LIMITS);
    flush();
    if (isConnected()) {
      sendPing(connections.getFirst()); // The peer may have dialed because this one is stalled.
    }
    connections.add(new Connection(channel, monitor));
    connections.sort(
        Comparator.comparing(connection -> PeerTransport.getConnectionId(connection.channel())));
    connections.subList(1, connections.size()).forEach(this::scheduleDuplicateClose);
    closeReplacedConnections();
  }

  /** Removes a closed channel, and returns whether frames may have been lost on it. */
  boolean removeChannel(Channel channel, DeliveryMonitor monitor) {
    Connection connection = new Connection(channel, monitor);
    boolean inUse = connections.indexOf(connection) == 0;
    connections.remove(connection);
    return inUse || monitor.isPongPending();
  }

  boolean isConnected() {
    return !connections.isEmpty();
  }

  /** Returns whether the connection in use needs a replacement, unless the peer is paused. */
  boolean isStalled() {
    return isConnected() && connections.getFirst().monitor().isStalled();
  }

  /** Returns whether nothing has arrived on the connection in use since a ping. */
  boolean isSilent() {
    return isConnected() && connections.getFirst().monitor().isSilentSincePing();
  }

  /** Runs one check of the connection in use, and returns whether it has become stalled. */
  boolean checkDelivery() {
    boolean wasStalled = isStalled();
    Connection connection = connections.getFirst();
    switch (connection.monitor().runCheck()) {
      case SEND_PING -> sendPing(connection);
      case SEND_PONG -> sendFrame(connection.channel(), new Frame.Pong());
      case NONE -> {}
    }
    closeReplacedConnections();
    return isStalled() && !wasStalled;
  }

  double takeLossRate() {
    return isConnected() ? lossMeter.takeLossRate(connections.getFirst().channel()) : 0;
  }

  void closeStalledConnections() {
    for (Connection connection : connections) {
      if (connection.monitor().isStalled()) {
        connection.channel().close();
      }
    }
  }

  /**
   * Queues {@code frame} until {@link #flush}, unless the queue is full or the peer predates it.
   */
  void write(Frame frame) {
    Connection connection = connections.getFirst();
    connection.monitor().recordSentFrame();
    Channel channel = connection.channel();
    if (channel.isWritable() && supports(frame)) {
      FrameSlicer.writeFrame(channel, FrameCodec.encode(frame, protocol, channel.alloc()));
      flushPending = true;
    }
  }

  void flush() {
    if (flushPending && isConnected()) {
      flushPending = false;
      connections.getFirst().channel().flush();
    }
  }

  /**
   * Sends {@code list} on every connection, so that it precedes the new cores' messages on each.
   */
  void sendCoreList(Frame.CoreList list) {
    for (Connection connection : connections) {
      connection.monitor().recordSentFrame();
      sendFrame(connection.channel(), list);
    }
  }

  /** Sends a small frame at once, even if the queue is full, unless the peer predates it. */
  void sendFrame(Channel channel, Frame frame) {
    if (supports(frame)) {
      channel.writeAndFlush(
          FrameCodec.encode(frame, protocol, channel.alloc()), channel.voidPromise());
    }
  }

  private void sendPing(Connection connection) {
    connection.monitor().recordSentPing();
    sendFrame(connection.channel(), new Frame.Ping());
  }

  /** The last connection stays open, so that a paused peer is not reported as disconnected. */
  private void closeReplacedConnections() {
    if (connections.size() > 1) {
      closeStalledConnections();
    }
  }

  private void scheduleDuplicateClose(Connection duplicate) {
    duplicate
        .channel()
        .eventLoop()
        .schedule(
            () -> closeIfUnused(duplicate), DUPLICATE_CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void closeIfUnused(Connection duplicate) {
    if (connections.indexOf(duplicate) <= 0) {
      return;
    }
    if (connections.getFirst().monitor().isSilentSincePing()) {
      scheduleDuplicateClose(duplicate); // It may have to replace the connection in use.
    } else {
      duplicate.channel().close();
    }
  }
}
