package io.rejoindb.server.balance;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a rolling restart of the site, or another disturbance, by the leader changes that no
 * balancer would have made. It covers the pauses between the restarts of one group.
 */
final class RollDetector {
  /** A restart of a site in 20 minutes has twice this share of its groups change in a minute. */
  private static final double MAX_QUIET_SHARE = 0.02;

  private final long windowNanos;
  private final Deque<Long> changeTimes = new ArrayDeque<>();
  private @Nullable LeaderSpread previous;

  RollDetector(long windowNanos) {
    this.windowNanos = windowNanos;
  }

  void recordSpread(LeaderSpread spread, long nowNanos) {
    if (previous != null && !previous.equals(spread)) {
      changeTimes.addAll(Collections.nCopies(previous.countForcedChanges(spread), nowNanos));
    }
    previous = spread;
    changeTimes.removeIf(time -> nowNanos - time > windowNanos);
  }

  boolean isRollInProgress() {
    return previous != null && changeTimes.size() > MAX_QUIET_SHARE * previous.getGroupCount();
  }
}
