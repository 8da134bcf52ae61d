package io.rejoindb.topology;

import io.rejoindb.consensus.model.MemberAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds out which leaders of the {@link AddressConflicts} are at their addresses. The handshake of
 * a link proves the name of its peer.
 */
final class AddressVerifier {
  /** A round's result counts for this long after its start, which bounds the connection rate. */
  private static final Duration ROUND_DURATION = Duration.ofMillis(500);

  private final Topology topology;
  private final GossipHost host;
  private final List<Runnable> waiters = new ArrayList<>();
  private final Set<MemberAddress> reachedLeaders = new HashSet<>();
  private Set<MemberAddress> pendingLeaders = new HashSet<>();
  private boolean isRoundOpen;

  AddressVerifier(Topology topology, GossipHost host) {
    this.topology = topology;
    this.host = host;
  }

  /** Runs {@code onFinished} once the topology has the result: at once, if there is no conflict. */
  void verifyLeaders(Runnable onFinished) {
    if (!isRoundOpen) {
      startRound(topology.getAddressConflicts().listLeadersInDoubt());
    }
    if (pendingLeaders.isEmpty()) {
      onFinished.run();
    } else {
      waiters.add(onFinished);
    }
  }

  private void startRound(List<MemberAddress> leaders) {
    reachedLeaders.clear();
    if (leaders.isEmpty()) {
      publishResult();
      return;
    }
    Set<MemberAddress> pending = new HashSet<>(leaders);
    pendingLeaders = pending;
    isRoundOpen = true;
    for (MemberAddress leader : leaders) {
      host.connect(
          leader.name(),
          leader.address(),
          link -> {
            if (link != null) {
              link.close();
            }
            if (pending.remove(leader)) {
              recordResult(leader, link != null);
            }
          });
    }
    host.schedule(
        ROUND_DURATION,
        () -> {
          isRoundOpen = false;
          pending.clear();
          publishResult();
        });
  }

  private void recordResult(MemberAddress leader, boolean isReached) {
    if (isReached) {
      reachedLeaders.add(leader);
    }
    if (pendingLeaders.isEmpty()) {
      publishResult();
    }
  }

  private void publishResult() {
    topology.setVerifiedLeaders(Set.copyOf(reachedLeaders));
    List<Runnable> finished = List.copyOf(waiters);
    waiters.clear();
    finished.forEach(Runnable::run);
  }
}
