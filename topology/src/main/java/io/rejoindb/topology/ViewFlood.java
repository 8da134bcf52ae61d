package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.topology.GossipMessage.Digest;
import io.rejoindb.topology.GossipMessage.Views;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Passes each view on over every link whose other end is not known to hold it. A slow link is sent
 * only the latest view of each group, when it is writable again, so its backlog is bounded.
 */
final class ViewFlood {
  /** Bounds a frame, and the time that either end's core thread spends on it. */
  static final int MAX_VIEWS_PER_BATCH = 100;

  private static final int MAX_CLAIMS_PER_BATCH = 2_000;

  /** Batches the views of a cold start, and costs a leader change this much per hop. */
  private static final Duration BATCH_DELAY = Duration.ofMillis(10);

  /** What is known about the other end of a link whose digest has arrived. */
  private static final class RemoteState {
    /** For each group, the id of a view that the other end holds or has replaced by a newer one. */
    int[] viewIds;

    /** The groups whose view the other end may lack. */
    final BitSet pendingGroups = new BitSet();

    RemoteState(int[] viewIds) {
      this.viewIds = viewIds;
      pendingGroups.set(0, viewIds.length);
    }

    /** Sets the id for {@code view}'s group, and returns whether that changed it. */
    boolean recordView(GroupView view) {
      int groupIndex = view.group().value();
      if (groupIndex >= viewIds.length) {
        viewIds = Arrays.copyOf(viewIds, groupIndex + 1);
      }
      boolean isNew = viewIds[groupIndex] != view.id();
      viewIds[groupIndex] = view.id();
      return isNew;
    }
  }

  private final Topology topology;
  private final GossipHost host;
  private final List<GossipLink> links = new ArrayList<>();
  private final Map<GossipLink, RemoteState> remoteStates = new LinkedHashMap<>();
  private boolean isBatchScheduled;

  ViewFlood(Topology topology, GossipHost host) {
    this.topology = topology;
    this.host = host;
  }

  /** Sends the digest over {@code link}, unless it has been added before. */
  void addLink(GossipLink link) {
    if (!links.contains(link)) {
      links.add(link);
      link.addCloseListener(() -> {
        links.remove(link);
        remoteStates.remove(link);
      });
      link.send(new Digest(topology.getViewIds()));
    }
  }

  /** Sends the views that differ from {@code digest} over {@code link}, and then every change. */
  void receiveDigest(GossipLink link, Digest digest) {
    topology.raiseGroupIdLimit(digest.viewIds().length);
    int[] viewIds = Arrays.copyOf(digest.viewIds(), topology.getViewIds().length);
    RemoteState remote = new RemoteState(viewIds);

    remoteStates.put(link, remote);
    addLink(link);
    scheduleBatch();
  }

  void receiveViews(GossipLink link, List<GroupView> views) {
    RemoteState remote = remoteStates.get(link);
    for (GroupView view : views) {
      if (remote != null && view.group().value() < ClusterLayout.SLOT_COUNT) {
        remote.recordView(view);
        mergeView(view);
      }
    }
  }

  void mergeView(GroupView view) {
    if (topology.mergeView(view)) {
      remoteStates.values().forEach(remote -> remote.pendingGroups.set(view.group().value()));
      scheduleBatch();
    }
  }

  void sendHeartbeats() {
    links.stream()
        .filter(GossipLink::isWritable)
        .toList()
        .forEach(link -> link.send(GossipMessage.HEARTBEAT));
  }

  void closeLinks() {
    List.copyOf(links).forEach(GossipLink::close);
  }

  private void scheduleBatch() {
    if (!isBatchScheduled) {
      isBatchScheduled = true;
      host.schedule(BATCH_DELAY, this::sendBatches);
    }
  }

  private void sendBatches() {
    isBatchScheduled = false;
    // A failed write closes its link, which removes it from the list.
    for (GossipLink link : List.copyOf(links)) {
      RemoteState remote = remoteStates.get(link);
      if (remote == null) {
        continue;
      }
      List<GroupView> views = link.isWritable() ? takeBatch(remote) : List.of();
      if (!views.isEmpty()) {
        link.send(new Views(views));
      }

      if (!remote.pendingGroups.isEmpty()) {
        scheduleBatch();
      }
    }
  }

  private List<GroupView> takeBatch(RemoteState remote) {
    List<GroupView> views = new ArrayList<>();
    int groupIndex = remote.pendingGroups.nextSetBit(0);
    int claimCount = 0;
    while (groupIndex >= 0
        && views.size() < MAX_VIEWS_PER_BATCH
        && claimCount < MAX_CLAIMS_PER_BATCH) {
      remote.pendingGroups.clear(groupIndex);
      GroupView view = topology.findView(new GroupId(groupIndex));
      if (view != null && remote.recordView(view)) {
        claimCount += view.claims().size();
        views.add(view);
      }
      groupIndex = remote.pendingGroups.nextSetBit(groupIndex);
    }
    return views;
  }
}
