package io.rejoindb.consensus.state;

import java.time.Duration;

/**
 * Decides whether the group is <em>hot</em>: it writes so much that the load itself pauses and
 * slows the leader, as it would any successor. Every data member measures this in its own log, with
 * a leaky bucket that is represented by the time at which it will be empty.
 */
public final class WriteLoadMeter {
  /** The bucket drains at 1 MB/s. */
  private static final long DRAIN_NANOS_PER_BYTE = 1_000;

  private static final long HOT_DRAIN_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_DRAIN_NANOS = HOT_DRAIN_NANOS + Duration.ofSeconds(10).toNanos();

  private final Timers timers;
  private long emptyTime = Timers.MIN_TIME;

  public WriteLoadMeter(Timers timers) {
    this.timers = timers;
  }

  public void recordAppendedBytes(long byteCount) {
    long drainNanos = Math.max(0, emptyTime - timers.now()) + byteCount * DRAIN_NANOS_PER_BYTE;
    emptyTime = timers.now() + Math.min(drainNanos, MAX_DRAIN_NANOS);
  }

  public boolean isHot() {
    return !timers.isDue(emptyTime - HOT_DRAIN_NANOS);
  }
}
