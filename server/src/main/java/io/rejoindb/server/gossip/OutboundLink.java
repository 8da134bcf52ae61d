package io.rejoindb.server.gossip;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.gossip.GossipMessage.Watermarks;
import io.rejoindb.server.transport.PeerConnector;
import io.rejoindb.server.transport.Purpose;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to one neighbor open, and reports watermarks to it. */
final class OutboundLink {
  private static final long MIN_RETRY_DELAY_MILLIS = 100;
  private static final long MAX_RETRY_DELAY_MILLIS = 2_000;

  private final Topology topology;
  private final PeerConnector connector;
  private final EventLoop eventLoop;
  private final Neighbors.Position neighbor;
  private final Consumer<Channel> onConnected;

  private @Nullable Channel channel;
  private @Nullable GroupWatermark reportedWatermark;
  private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
  private int attemptCount;
  private boolean isStopped;

  OutboundLink(
      Topology topology,
      PeerConnector connector,
      EventLoop eventLoop,
      Neighbors.Position neighbor,
      Consumer<Channel> onConnected) {
    this.topology = topology;
    this.connector = connector;
    this.eventLoop = eventLoop;
    this.neighbor = neighbor;
    this.onConnected = onConnected;
  }

  void connect() {
    MemberName name = topology.getMemberName(neighbor.group(), neighbor.seatIndex());
    if (isStopped || name.equals(topology.getSelf().name())) {
      return;
    }
    List<Address> addresses = topology.getCandidateAddresses(name);
    if (addresses.isEmpty()) {
      scheduleRetry();
      return;
    }
    Address address = addresses.get(Math.floorMod(attemptCount++, addresses.size()));
    connector.connect(Purpose.GOSSIP, name, address).whenComplete(this::finishAttempt);
  }

  /** Sends {@code watermark} unless the current connection has carried it already. */
  void reportWatermark(GroupWatermark watermark) {
    if (channel != null && !watermark.equals(reportedWatermark)) {
      reportedWatermark = watermark;
      GossipHandler.send(channel, new Watermarks(List.of(watermark)));
    }
  }

  void stopConnecting() {
    isStopped = true;
  }

  private void finishAttempt(@Nullable Channel connected, @Nullable Throwable failure) {
    if (connected == null || failure != null) {
      scheduleRetry();
    } else if (isStopped) {
      connected.close();
    } else {
      channel = connected;
      reportedWatermark = null;
      retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
      onConnected.accept(connected);
      connected.closeFuture().addListener(_ -> scheduleRetry());
    }
  }

  private void scheduleRetry() {
    channel = null;
    if (!isStopped && !eventLoop.isShuttingDown()) {
      eventLoop.schedule(this::connect, retryDelayMillis, TimeUnit.MILLISECONDS);
      retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
    }
  }
}
