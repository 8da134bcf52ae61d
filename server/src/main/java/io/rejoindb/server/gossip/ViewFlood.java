package io.rejoindb.server.gossip;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.server.gossip.GossipMessage.Views;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes each new view on over every link that did not deliver it. Runs on the core thread. */
final class ViewFlood {
  /** Batches the views of a cold start, and costs a leader change this much per hop. */
  private static final long BATCH_DELAY_MILLIS = 10;

  private record PendingView(GroupView view, Set<GossipLink> informedLinks) {}

  private final Topology topology;
  private final GossipHost host;
  private final Set<GossipLink> links = new LinkedHashSet<>();
  private final Map<GroupId, PendingView> pendingViews = new HashMap<>();

  ViewFlood(Topology topology, GossipHost host) {
    this.topology = topology;
    this.host = host;
  }

  /** Sends all known views over {@code link} if it is a new link, and then every change. */
  void addLink(GossipLink link) {
    if (links.add(link)) {
      link.addCloseListener(() -> links.remove(link));
      link.send(new Views(topology.getViews()));
    }
  }

  /** Merges {@code view}, which came over {@code source}, or from this process if that is null. */
  void mergeView(GroupView view, @Nullable GossipLink source) {
    if (topology.mergeView(view)) {
      if (pendingViews.isEmpty()) {
        host.schedule(Duration.ofMillis(BATCH_DELAY_MILLIS), this::sendPendingViews);
      }
      pendingViews.put(view.group(), new PendingView(view, new HashSet<>()));
    }
    PendingView pending = pendingViews.get(view.group());
    if (source != null && pending != null && pending.view().equals(view)) {
      pending.informedLinks().add(source);
    }
  }

  void sendHeartbeats() {
    List.copyOf(links).forEach(link -> link.send(GossipMessage.HEARTBEAT));
  }

  void closeLinks() {
    List.copyOf(links).forEach(GossipLink::close);
  }

  private void sendPendingViews() {
    for (GossipLink link : List.copyOf(links)) {
      List<GroupView> views =
          pendingViews.values().stream()
              .filter(pending -> !pending.informedLinks().contains(link))
              .map(PendingView::view)
              .toList();
      if (!views.isEmpty()) {
        link.send(new Views(views));
      }
    }
    pendingViews.clear();
  }
}
