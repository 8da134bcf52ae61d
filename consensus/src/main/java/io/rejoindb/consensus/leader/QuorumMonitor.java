package io.rejoindb.consensus.leader;

import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.SilenceTimeout;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;

/**
 * Decides when a leader that no quorum answers stops serving, and when it steps down. The latter
 * can wait: followers that do not hear it elect another regardless, and slow followers would be as
 * slow under any leader.
 */
public final class QuorumMonitor {
  enum State {
    LIVE,
    /** The leader keeps its term and replicates, but does not serve. */
    SILENT,
    /** The leader must step down. */
    LOST
  }

  private final Timers timers;
  private final Timer stepDownTimer;
  private final Timer servingTimer;
  private final SilenceTimeout silenceTimeout;
  private final Timing timing;
  private final ProgressTable followers;
  private final long earliestLossTime;

  /** Since when the followers that answered within the election timeout have been too few. */
  private long lossTime = Timers.NEVER;

  private boolean hadLiveQuorum;

  public QuorumMonitor(Timers timers, SilenceTimeout silenceTimeout, ProgressTable followers) {
    this.timers = timers;
    this.stepDownTimer = timers.createTimer();
    this.servingTimer = timers.createTimer();
    this.silenceTimeout = silenceTimeout;
    this.timing = timers.getTiming();
    this.followers = followers;
    this.earliestLossTime = timers.now() + timing.electionTimeout();
  }

  State checkQuorum(boolean recoveryUncommitted) {
    long now = timers.now();
    long electionTimeout = timing.electionTimeout();
    if (hasLiveQuorum(recoveryUncommitted)) {
      if (lossTime <= now) {
        silenceTimeout.recordSilence(electionTimeout + now - lossTime);
      }
      lossTime = Timers.NEVER;
      hadLiveQuorum = true;
      return State.LIVE;
    }
    // No timeout helps against closed connections, and a recovery waits for this leader to end.
    if (hadLiveQuorum && !recoveryUncommitted && !hasConnectedQuorum()) {
      return State.LOST;
    }
    lossTime = Math.min(lossTime, Math.max(now, earliestLossTime));
    long extension = silenceTimeout.getNanos() - electionTimeout;
    servingTimer.setDeadline(lossTime + extension);
    if (servingTimer.isRunning()) {
      return State.LIVE;
    }
    stepDownTimer.setDeadline(lossTime + getGracePeriod());
    return stepDownTimer.isRunning() ? State.SILENT : State.LOST;
  }

  /**
   * A leader that hears nobody may be unable to receive, while its heartbeats prevent an election.
   * It waits for one more heartbeat only, in case it has itself stalled.
   */
  private long getGracePeriod() {
    if (!hasConnectedQuorum()) {
      return 0;
    }
    return followers.getAll().stream().anyMatch(Progress::isAlive)
        ? silenceTimeout.getMaximum() - timing.electionTimeout()
        : timing.heartbeatInterval();
  }

  private boolean hasConnectedQuorum() {
    return Quorum.isReached(followers.getMembership(), followers::isConnected);
  }

  private boolean hasLiveQuorum(boolean recoveryUncommitted) {
    Membership membership = followers.getMembership();
    if (recoveryUncommitted) {
      return Quorum.isReached(membership, seat -> seat.isPlaceholder() || followers.isAlive(seat))
          && membership.countSeats(followers::isAlive) >= Quorum.getSize(membership);
    }
    return Quorum.isReached(membership, followers::isAlive);
  }
}
