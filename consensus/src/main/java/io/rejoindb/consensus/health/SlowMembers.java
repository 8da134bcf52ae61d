package io.rejoindb.consensus.health;

import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Timing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the members whose latency is often somewhat above the others', as on a contended machine.
 * That is worth another standby, but not a change of leader.
 */
final class SlowMembers {
  private static final double MAX_LATENCY_RATIO = 1.25;

  /** The margin is this part of the election timeout: 1 ms by default. */
  private static final int MARGIN_DIVISOR = 300;

  /** The moving average spans about this many samples: 15 s by default. */
  private static final int SAMPLE_COUNT = 50;

  private static final double SLOW_SHARE = 0.4;
  private static final double RECOVERY_SHARE = 0.15;

  private final long marginNanos;
  private final Map<Peer, Double> excessShares = new HashMap<>();
  private final Set<Peer> slowPeers = new HashSet<>();

  SlowMembers(Timing timing) {
    this.marginNanos = timing.electionTimeout() / MARGIN_DIVISOR;
  }

  boolean contains(Peer peer) {
    return slowPeers.contains(peer);
  }

  void retainPeers(Set<Peer> peers) {
    excessShares.keySet().retainAll(peers);
    slowPeers.retainAll(peers);
  }

  void addSample(Peer peer, long latency, long baseline) {
    int excess = latency > MAX_LATENCY_RATIO * baseline + marginNanos ? 1 : 0;
    double share = excessShares.getOrDefault(peer, 0.0);
    share += (excess - share) / SAMPLE_COUNT;
    excessShares.put(peer, share);
    if (share > SLOW_SHARE) {
      slowPeers.add(peer);
    } else if (share < RECOVERY_SHARE) {
      slowPeers.remove(peer);
    }
  }
}
