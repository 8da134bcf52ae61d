package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.server.transport.PeerTransport;
import io.rejoindb.server.transport.ProcessInfo;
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
 * <p>There is more than one connection when both sides dialed at once, or one side dialed two
 * addresses. Both sides then send on the one with the lowest id. They close the others only after a
 * delay, so that frames in flight arrive and neither side sees the last connection close.
 */
final class Link {
  static final long DUPLICATE_CLOSE_DELAY_MILLIS = 1000;

  /** The bound of the outbound queue: above the core's window plus one largest entry. */
  static final WriteBufferWaterMark QUEUE_LIMITS = new WriteBufferWaterMark(40 << 20, 48 << 20);

  private final ProcessInfo remote;
  private final PeerProtocol protocol;
  private final long creationNanos = System.nanoTime();
  private final List<Channel> channels = new ArrayList<>(2);
  private final SequencedSet<Address> addresses = new LinkedHashSet<>();
  private final Map<Integer, HostedCore> cores = new HashMap<>();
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

  long getAgeNanos() {
    return System.nanoTime() - creationNanos;
  }

  /** Returns the addresses that reach the process; the last one that was dialed comes first. */
  SequencedSet<Address> getAddresses() {
    return addresses;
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

  void addChannel(Channel channel, @Nullable Address dialedAddress) {
    if (dialedAddress != null) {
      addresses.addFirst(dialedAddress);
    }
    channel.config().setWriteBufferWaterMark(QUEUE_LIMITS);
    flush();
    channels.add(channel);
    channels.sort(Comparator.comparing(PeerTransport::getConnectionId));
    for (Channel duplicate : channels.subList(1, channels.size())) {
      channel
          .eventLoop()
          .schedule(
              () -> closeIfUnused(duplicate), DUPLICATE_CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Removes a closed channel, and returns whether it was the one in use. */
  boolean removeChannel(Channel channel) {
    boolean inUse = isInUse(channel);
    channels.remove(channel);
    return inUse;
  }

  boolean isConnected() {
    return !channels.isEmpty();
  }

  /**
   * Queues {@code frame} until {@link #flush}, unless the queue is full or the peer predates it.
   */
  void write(Frame frame) {
    Channel channel = channels.getFirst();
    if (channel.isWritable() && protocol.isAtLeast(FrameCodec.getFirstProtocol(frame))) {
      channel.write(FrameCodec.encode(frame, protocol, channel.alloc()), channel.voidPromise());
      flushPending = true;
    }
  }

  void flush() {
    if (flushPending && isConnected()) {
      flushPending = false;
      channels.getFirst().flush();
    }
  }

  /**
   * Sends {@code list} on every connection, so that it precedes the new cores' messages on each.
   */
  void sendCoreList(Frame.CoreList list) {
    for (Channel channel : channels) {
      channel.writeAndFlush(
          FrameCodec.encode(list, protocol, channel.alloc()), channel.voidPromise());
    }
  }

  private boolean isInUse(Channel channel) {
    return channels.indexOf(channel) == 0;
  }

  private void closeIfUnused(Channel channel) {
    if (!isInUse(channel)) {
      channel.close();
    }
  }
}
