package io.rejoindb.topology;

import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.topology.GossipMessage.ServingLeader;
import io.rejoindb.topology.GossipMessage.WatermarkRequest;
import io.rejoindb.topology.GossipMessage.Watermarks;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to one neighbor open, and reports watermarks to it. */
final class OutboundLink {
  private static final long MIN_RETRY_DELAY_MILLIS = 100;
  private static final long MAX_RETRY_DELAY_MILLIS = 2_000;

  private final Topology topology;
  private final GossipHost host;
  private final Neighbors.Position neighbor;
  private final WatermarkStore watermarkStore;
  private final Consumer<GossipLink> onConnected;

  private @Nullable GossipLink link;
  private @Nullable GroupWatermark reportedWatermark;
  private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
  private @Nullable MemberName dialedName;
  private int candidateCount = 1;
  private int attemptCount;
  private boolean isStopped;
  private boolean wasServing;

  OutboundLink(
      Topology topology,
      GossipHost host,
      Neighbors.Position neighbor,
      WatermarkStore watermarkStore,
      Consumer<GossipLink> onConnected) {
    this.watermarkStore = watermarkStore;
    this.topology = topology;
    this.host = host;
    this.neighbor = neighbor;
    this.onConnected = onConnected;
  }

  void connect() {
    MemberName self = topology.getSelf().name();
    if (isStopped || topology.listSeatNames(neighbor).equals(List.of(self))) {
      return;
    }
    List<MemberAddress> candidates =
        topology.listSeatCandidates(neighbor).stream()
            .filter(candidate -> !candidate.name().equals(self))
            .toList();
    candidateCount = Math.max(1, candidates.size());
    if (candidates.isEmpty()) {
      scheduleRetry();
      return;
    }
    MemberAddress target = candidates.get(Math.floorMod(attemptCount++, candidateCount));
    dialedName = target.name();
    host.connect(target.name(), target.address(), this::finishAttempt);
  }

  /** Redials if a view has given the seat to another name, which coordinators will then ask. */
  void checkSeatHolder() {
    if (link != null && !topology.listSeatNames(neighbor).contains(dialedName)) {
      link.close();
    }
  }

  /** Sends {@code watermark} unless the current connection has carried it already. */
  void reportWatermark(GroupWatermark watermark) {
    if (link != null && link.isWritable() && !watermark.equals(reportedWatermark)) {
      reportedWatermark = watermark;
      link.send(new Watermarks(List.of(watermark)));
    }
  }

  /** Tells an observer whether this replica is the serving leader, if it is or just was. */
  void reportServing(boolean isServing) {
    GroupId group = topology.getOwnGroup();
    if (link != null
        && (isServing ? link.isWritable() : wasServing)
        && link.getProtocol().isAtLeast(PeerProtocol.V5)
        && !neighbor.group().equals(group)) {
      wasServing = isServing;
      link.send(new ServingLeader(group, isServing ? topology.getSelf().name() : null));
    }
  }

  /**
   * Asks what the observer knows of this group, which a recovery may not have heard, and tells it
   * the same of its own: with an outdated layout, it does not ask.
   */
  void exchangeWatermarks() {
    GroupId group = topology.getOwnGroup();
    if (link != null && link.isWritable() && !neighbor.group().equals(group)) {
      link.send(new WatermarkRequest(group));
      List<GroupWatermark> stored = watermarkStore.getForGroup(neighbor.group());
      if (link != null && !stored.isEmpty()) {
        link.send(new Watermarks(stored));
      }
    }
  }

  boolean isConnected() {
    return link != null;
  }

  void close() {
    isStopped = true;
    if (link != null) {
      link.close();
    }
  }

  private void finishAttempt(@Nullable GossipLink connected) {
    if (connected == null) {
      scheduleRetry();
    } else if (isStopped) {
      connected.close();
    } else {
      link = connected;
      reportedWatermark = null;
      retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
      onConnected.accept(connected);
      connected.addCloseListener(this::scheduleRetry);
      exchangeWatermarks();
    }
  }

  private void scheduleRetry() {
    link = null;
    if (!isStopped) {
      // Each candidate is dialed once per retryDelayMillis.
      host.schedule(Duration.ofMillis(retryDelayMillis / candidateCount), this::connect);
      retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
    }
  }
}
