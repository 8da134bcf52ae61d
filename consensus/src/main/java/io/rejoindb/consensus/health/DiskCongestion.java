package io.rejoindb.consensus.health;

import io.rejoindb.consensus.model.Latencies;
import io.rejoindb.consensus.state.Timers;
import java.util.Collection;
import java.util.function.ToLongFunction;

/**
 * Decides whether the members' syncs mostly wait behind other writes, so that fewer syncs would be
 * quicker ones. That is not so if a disk is merely slow, or if the network takes longer.
 */
final class DiskCongestion {
  /** The median sync must take this many times the quickest one. */
  private static final int MIN_QUEUEING_FACTOR = 4;

  /** It must also take this many round trips and hedge delays. */
  private static final int MIN_DELAY_FACTOR = 2;

  private final Timers timers;
  private long endTime = Timers.MIN_TIME;

  DiskCongestion(Timers timers) {
    this.timers = timers;
  }

  boolean isCongested() {
    return !timers.isDue(endTime);
  }

  /** The remedy shortens the syncs, so half the threshold prolongs a congestion. */
  void update(Collection<Latencies> members, long minSyncLatency) {
    long delay =
        Math.max(
            timers.getTiming().hedgeDelay(), computeMedian(members, Latencies::roundTripNanos));
    long threshold = Math.max(MIN_DELAY_FACTOR * delay, MIN_QUEUEING_FACTOR * minSyncLatency);
    if (computeMedian(members, Latencies::syncNanos) > threshold / (isCongested() ? 2 : 1)) {
      endTime = timers.now() + timers.getTiming().warmUpTime();
    }
  }

  private static long computeMedian(
      Collection<Latencies> members, ToLongFunction<Latencies> getValue) {
    return MovingMedian.computeLowerMedian(members.stream().mapToLong(getValue).toArray());
  }
}
