package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.model.AgreedTime;

/**
 * Measures the age of a token generation during one session. Time counts only once it has passed on
 * both the leader's monotonic clock and the agreed clock, so a jump of either does not shorten the
 * window.
 */
final class TokenClock {
  private boolean isStarted;

  /** The measurement began no later than this agreed time. */
  private long latestStartMillis;

  private long monotonicMillis;
  private long ageMillis;

  /** Measures from {@code time} on, without any lead that one clock has gained on the other. */
  void restartAt(AgreedTime time) {
    isStarted = true;
    latestStartMillis = time.currentMillis();
    monotonicMillis = 0;
    ageMillis = 0;
  }

  /** Returns by how many milliseconds tokens have aged since the previous call. */
  long advanceTime(AgreedTime time, long monotonicElapsedMillis) {
    if (!isStarted) {
      restartAt(time);
      return 0;
    }
    long previousAgeMillis = ageMillis;
    monotonicMillis += monotonicElapsedMillis;
    latestStartMillis = Math.min(latestStartMillis, time.currentMillis() - ageMillis);
    ageMillis =
        Math.max(ageMillis, Math.min(monotonicMillis, time.reachedMillis() - latestStartMillis));
    return ageMillis - previousAgeMillis;
  }
}
