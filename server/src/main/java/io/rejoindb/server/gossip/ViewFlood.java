package io.rejoindb.server.gossip;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.server.gossip.GossipMessage.Views;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes each new view on over every link that did not deliver it. Runs on the core thread. */
final class ViewFlood {
  /** Batches the views of a cold start, and costs a leader change this much per hop. */
  private static final long BATCH_DELAY_MILLIS = 10;

  private record PendingView(GroupView view, Set<Channel> informedLinks) {}

  private final Topology topology;
  private final EventLoop eventLoop;
  private final Set<Channel> links = new HashSet<>();
  private final Map<GroupId, PendingView> pendingViews = new HashMap<>();

  ViewFlood(Topology topology, EventLoop eventLoop) {
    this.topology = topology;
    this.eventLoop = eventLoop;
  }

  /** Sends all known views over {@code channel} if it is a new link, and then every change. */
  void addLink(Channel channel) {
    if (links.add(channel)) {
      channel.closeFuture().addListener(_ -> links.remove(channel));
      GossipHandler.send(channel, new Views(topology.getViews()));
    }
  }

  /** Merges {@code view}, which came over {@code source}, or from this process if that is null. */
  void mergeView(GroupView view, @Nullable Channel source) {
    if (topology.mergeView(view)) {
      if (pendingViews.isEmpty()) {
        eventLoop.schedule(this::sendPendingViews, BATCH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      }
      pendingViews.put(view.group(), new PendingView(view, new HashSet<>()));
    }
    PendingView pending = pendingViews.get(view.group());
    if (source != null && pending != null && pending.view().equals(view)) {
      pending.informedLinks().add(source);
    }
  }

  void sendHeartbeats() {
    List.copyOf(links).forEach(link -> GossipHandler.send(link, GossipMessage.HEARTBEAT));
  }

  void closeLinks() {
    List.copyOf(links).forEach(Channel::close);
  }

  private void sendPendingViews() {
    for (Channel link : List.copyOf(links)) {
      List<GroupView> views =
          pendingViews.values().stream()
              .filter(pending -> !pending.informedLinks().contains(link))
              .map(PendingView::view)
              .toList();
      if (!views.isEmpty()) {
        GossipHandler.send(link, new Views(views));
      }
    }
    pendingViews.clear();
  }
}
