package io.rejoindb.server.moves;

import io.rejoindb.consensus.model.MemberAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member of another group that gets the requests for it: the leader, or after a failure
 * the next member, which relays them.
 */
final class MoveRoute {
  /** A route that was unused for this long starts at the leader again. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private @Nullable MemberAddress leader;
  private @Nullable MemberAddress currentPeer;
  private int memberIndex;
  private long lastUseNanos;

  /** The first of {@code members} must be their presumed leader. */
  MemberAddress selectPeer(List<MemberAddress> members, long nowNanos) {
    if (!members.getFirst().equals(leader) || nowNanos - lastUseNanos > IDLE_TIMEOUT_NANOS) {
      leader = members.getFirst();
      memberIndex = 0;
    }
    lastUseNanos = nowNanos;
    memberIndex %= members.size();
    currentPeer = members.get(memberIndex);
    return currentPeer;
  }

  /** Several requests to {@code peer} can fail at once, which counts as one failure. */
  void recordFailure(MemberAddress peer) {
    if (peer.equals(currentPeer)) {
      currentPeer = null;
      memberIndex++;
    }
  }
}
