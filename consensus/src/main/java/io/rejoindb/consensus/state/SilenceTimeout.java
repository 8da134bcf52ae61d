package io.rejoindb.consensus.state;

import io.rejoindb.consensus.model.Timing;

/**
 * How long a connected leader, or its quorum, may be silent. It is the election timeout, extended
 * for a while when the machines are probably short of CPU: there an election only replaces one slow
 * leader by a colder one.
 */
public final class SilenceTimeout {
  private static final int MAX_ELECTION_TIMEOUT_COUNT = 4;
  private static final int EXTENSION_WARM_UP_COUNT = 3;
  private static final int MARGIN_FACTOR = 3;

  /** The standby's share of the election timeout, and its minimum in heartbeat intervals. */
  private static final double STANDBY_SHARE = 0.4;

  private static final double MIN_STANDBY_HEARTBEAT_COUNT = 2.4;

  private final Timers timers;
  private final Timing timing;
  private final WriteLoadMeter writeLoad;
  private long raisedStandbyTimeout;
  private long raiseEndTime = Timers.MIN_TIME;
  private long extendedTimeout;
  private long extensionEndTime = Timers.MIN_TIME;

  public SilenceTimeout(Timers timers, Timing timing, WriteLoadMeter writeLoad) {
    this.timers = timers;
    this.timing = timing;
    this.writeLoad = writeLoad;
  }

  public long getNanos() {
    return Math.max(getContendedNanos(), getUncontendedNanos());
  }

  private long getUncontendedNanos() {
    return isExtended() ? extendedTimeout : timing.electionTimeout();
  }

  /** A process that waits for a CPU itself would be no better than a leader that does. */
  private long getContendedNanos() {
    return Math.min(getMaximum(), (long) (timers.getContentionFactor() * getMinStandbyNanos()));
  }

  /** Returns the silence after which the standby, which gets twice the heartbeats, campaigns. */
  long getStandbyNanos() {
    if (isExtended() || timers.isStarved() || writeLoad.isHot()) {
      return getNanos();
    }
    long raisedTimeout = timers.isDue(raiseEndTime) ? 0 : raisedStandbyTimeout;
    return Math.max(getContendedNanos(), Math.min(timing.electionTimeout(), raisedTimeout));
  }

  private long getMinStandbyNanos() {
    double timeout =
        Math.max(
            STANDBY_SHARE * timing.electionTimeout(),
            MIN_STANDBY_HEARTBEAT_COUNT * timing.heartbeatInterval());
    return Math.min(timing.electionTimeout(), (long) timeout);
  }

  /** Records that a leader was replaced for a silence that ended after {@code duration}. */
  void recordNeedlessFailover(long duration) {
    if (duration < timing.electionTimeout()) {
      raisedStandbyTimeout = 2 * duration;
      raiseEndTime = timers.now() + timing.getHoldDownTime();
    }
  }

  private boolean isExtended() {
    return timers.now() < extensionEndTime;
  }

  /** After a recovery, every JVM is usually cold and every client has a backlog. */
  void recordRecovery() {
    extendTo(getMaximum());
  }

  /**
   * Records a silence that a live leader or quorum has ended. One beyond the maximum was an outage,
   * which a longer timeout would only have prolonged.
   */
  public void recordSilence(long duration) {
    if (2 * duration > timing.electionTimeout() + timing.heartbeatInterval()
        && duration < getMaximum()) {
      extendTo(Math.min(MARGIN_FACTOR * duration, getMaximum()));
    }
  }

  private void extendTo(long timeout) {
    if (timeout >= getUncontendedNanos()) {
      extendedTimeout = timeout;
      extensionEndTime = timers.now() + EXTENSION_WARM_UP_COUNT * timing.warmUpTime();
    }
  }

  public long getMaximum() {
    return MAX_ELECTION_TIMEOUT_COUNT * timing.electionTimeout();
  }
}
