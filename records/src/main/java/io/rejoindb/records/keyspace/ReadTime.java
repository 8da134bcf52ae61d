package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.AgreedTime;
import java.util.function.Predicate;

/**
 * The time of one batch of reads, all of which arrive before any is executed. It reads the clock
 * only for a key that has an expiry time. Thread-safe.
 */
public final class ReadTime {
  private static final Bounds UNKNOWN = new Bounds(Long.MAX_VALUE, Long.MIN_VALUE);

  private final AgreedClock clock;
  private final Predicate<AgreedTime> isExact;
  private volatile Bounds bounds = UNKNOWN;

  /**
   * What the readings of the clock have shown.
   *
   * @param cutoffMillis keys that expire after this time have not expired. It does not advance when
   *     the batch waits for the logged clock, so that one entry is enough however many keys expire
   *     meanwhile.
   * @param uncertainMillis keys that expire by this time may have expired all the same, because the
   *     clocks disagree
   */
  private record Bounds(long cutoffMillis, long uncertainMillis) {}

  public ReadTime(AgreedClock clock) {
    this(clock, AgreedTime::isExact);
  }

  /** {@code isExact} returns whether the clocks behind a time of {@code clock} agree. */
  ReadTime(AgreedClock clock, Predicate<AgreedTime> isExact) {
    this.clock = clock;
    this.isExact = isExact;
  }

  boolean hasReached(long expiryTime) {
    return expiryTime <= readBounds(expiryTime).cutoffMillis;
  }

  /** Returns whether a clock that disagrees with the others may have reached {@code expiryTime}. */
  boolean isUncertain(long expiryTime) {
    return expiryTime <= readBounds(expiryTime).uncertainMillis;
  }

  /** Returns whether the clocks are known to disagree. */
  boolean isUncertain() {
    AgreedTime time = clock.findTime();
    return bounds.uncertainMillis > Long.MIN_VALUE || (time != null && !isExact.test(time));
  }

  AgreedTime getExactTime() {
    AgreedTime time = getTime();
    if (!isExact.test(time)) {
      throw new UncertainTimeException();
    }
    return time;
  }

  private Bounds readBounds(long expiryTime) {
    Bounds known = bounds;
    if (expiryTime <= known.cutoffMillis) {
      AgreedTime time = getTime();
      // If the agreed time has stepped back, no entry would reach the earlier cutoff.
      known =
          new Bounds(
              Math.min(known.cutoffMillis, time.reachedMillis()),
              isExact.test(time)
                  ? known.uncertainMillis
                  : Math.max(known.uncertainMillis, time.currentMillis()));
      bounds = known;
    }
    return known;
  }

  AgreedTime getTime() {
    AgreedTime time = clock.findTime();
    if (time == null) {
      throw new UnloggedExpiryException();
    }
    return time;
  }
}
