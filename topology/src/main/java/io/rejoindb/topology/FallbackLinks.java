package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Links to random replicas, for as long as no neighbor is reachable. When a zone of three fails,
 * one replica in 200 would otherwise have no link left. They carry views, but no watermarks.
 */
final class FallbackLinks {
  private final Topology topology;
  private final GossipHost host;
  private final RandomGenerator random;
  private final Consumer<GossipLink> onConnected;
  private final List<GossipLink> links = new ArrayList<>();

  private int pendingAttemptCount;
  private boolean isEnabled;

  FallbackLinks(
      Topology topology,
      GossipHost host,
      RandomGenerator random,
      Consumer<GossipLink> onConnected) {
    this.topology = topology;
    this.host = host;
    this.random = random;
    this.onConnected = onConnected;
  }

  /** Makes one attempt for each missing link. */
  void openLinks() {
    isEnabled = true;
    int missingCount = Neighbors.LINKS_PER_MEMBER - links.size() - pendingAttemptCount;
    for (int i = 0; i < missingCount; i++) {
      dialRandomReplica();
    }
  }

  void closeLinks() {
    isEnabled = false;
    List.copyOf(links).forEach(GossipLink::close);
  }

  private void dialRandomReplica() {
    ClusterLayout layout = topology.getLayout();
    List<MemberAddress> candidates =
        topology
            .listSeatCandidates(
                new Neighbors.Position(
                    new GroupId(random.nextInt(layout.getGroupIdLimit())),
                    random.nextInt(layout.groupSize())))
            .stream()
            .filter(candidate -> !candidate.name().equals(topology.getSelf().name()))
            .toList();
    if (!candidates.isEmpty()) {
      MemberAddress target = candidates.get(random.nextInt(candidates.size()));
      pendingAttemptCount++;
      host.connect(target.name(), target.address(), this::finishAttempt);
    }
  }

  private void finishAttempt(@Nullable GossipLink link) {
    pendingAttemptCount--;
    if (link != null && isEnabled) {
      links.add(link);
      link.addCloseListener(() -> links.remove(link));
      onConnected.accept(link);
    } else if (link != null) {
      link.close();
    }
  }
}
