package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.clock.AgreedTime;

/**
 * The time of one batch of reads, all of which arrive before any is executed. It reads the clock
 * only for a key that has an expiry time. Thread-safe.
 */
public final class ReadTime {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final AgreedClock clock;

  /**
   * Keys that expire after this time count as live. It does not advance when the batch waits for
   * the logged clock, so that one entry is enough however many keys expire meanwhile.
   */
  private volatile long cutoffMillis = UNKNOWN;

  public ReadTime(AgreedClock clock) {
    this.clock = clock;
  }

  boolean hasReached(long expiryTime) {
    long cutoff = cutoffMillis;
    if (expiryTime <= cutoff) {
      // If the agreed time has stepped back, no entry would reach the earlier cutoff.
      cutoff = Math.min(cutoff, getTime().reachedMillis());
      cutoffMillis = cutoff;
    }
    return expiryTime <= cutoff;
  }

  AgreedTime getTime() {
    AgreedTime time = clock.findTime();
    if (time == null) {
      throw new UnloggedExpiryException();
    }
    return time;
  }
}
