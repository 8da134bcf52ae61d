package io.rejoindb.consensus.model;

import java.time.Duration;

/**
 * The core's timeouts, in nanoseconds, its bound on replication lag, and its trust in witnesses.
 * Only that trust affects safety.
 *
 * @param heartbeatInterval how often a leader contacts each follower
 * @param electionTimeout the silence after which a peer counts as unresponsive. The standby
 *     campaigns after two fifths of it.
 * @param hedgeDelay the least time that a leader waits for the quickest quorum before it asks
 *     another voter. It waits longer if its followers usually take longer.
 * @param storageTimeout how long a write may take before the volume counts as stalled
 * @param witnessDelay how long a recovery waits for all data members before it relies on a trusted
 *     witness, and how long a silent member keeps its role in a group without a spare voter
 * @param absenceTimeout how long a silent member keeps its role otherwise
 * @param warmUpTime how long a process needs to settle after a start or a change of role
 * @param maxLagByteCount how much committed log a follower may lack before commits slow down
 * @param trustsWitness whether a witness may stand in for a silent data member in a recovery
 */
public record Timing(
    long heartbeatInterval,
    long electionTimeout,
    long hedgeDelay,
    long storageTimeout,
    long witnessDelay,
    long absenceTimeout,
    long warmUpTime,
    long maxLagByteCount,
    boolean trustsWitness) {
  public static final Timing DEFAULT =
      new Timing(
          Duration.ofMillis(50).toNanos(),
          Duration.ofMillis(300).toNanos(),
          Duration.ofMillis(1).toNanos(),
          Duration.ofSeconds(2).toNanos(),
          Duration.ofSeconds(3).toNanos(),
          Duration.ofMinutes(5).toNanos(),
          Duration.ofSeconds(10).toNanos(),
          64L << 20,
          false);

  /** A machine is saturated if a core waits for a CPU this many times as long as it runs. */
  public static final double SATURATED_CPU_WAIT_RATIO = 2;

  private static final int ELECTION_TIMEOUTS_PER_HOLD_DOWN = 12_000;

  /** Returns how long a needless change of leader makes the next one harder: an hour by default. */
  public long getHoldDownTime() {
    return ELECTION_TIMEOUTS_PER_HOLD_DOWN * electionTimeout;
  }

  public Timing withAbsenceTimeout(long timeout) {
    return new Timing(
        heartbeatInterval,
        electionTimeout,
        hedgeDelay,
        storageTimeout,
        witnessDelay,
        timeout,
        warmUpTime,
        maxLagByteCount,
        trustsWitness);
  }

  public Timing withMaxLag(long byteCount) {
    return new Timing(
        heartbeatInterval,
        electionTimeout,
        hedgeDelay,
        storageTimeout,
        witnessDelay,
        absenceTimeout,
        warmUpTime,
        byteCount,
        trustsWitness);
  }

  public Timing withWitnessTrust(boolean trusted) {
    return new Timing(
        heartbeatInterval,
        electionTimeout,
        hedgeDelay,
        storageTimeout,
        witnessDelay,
        absenceTimeout,
        warmUpTime,
        maxLagByteCount,
        trusted);
  }

  /** Returns the duration of one request to the observers; a JVM that has just started is slow. */
  public Duration getObserverTimeout() {
    return Duration.ofNanos(5 * electionTimeout);
  }
}
