package io.rejoindb.consensus.leader;

import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.state.Timers;

/**
 * Decides when a leader that no quorum answers stops serving, and when it steps down. The latter
 * can wait: followers that do not hear it elect another regardless, and slow followers would be as
 * slow under any leader.
 */
final class QuorumMonitor {
  enum State {
    LIVE,
    /** The leader keeps its term and replicates, but does not serve. */
    SILENT,
    /** The leader must step down. */
    LOST
  }

  private final ReplicaContext context;
  private final ProgressTable followers;
  private final long earliestLossTime;

  /** Since when the followers that answered within the election timeout have been too few. */
  private long lossTime = Timers.NEVER;

  QuorumMonitor(ReplicaContext context, ProgressTable followers) {
    this.context = context;
    this.followers = followers;
    this.earliestLossTime = context.timers.now() + context.timing.electionTimeout();
  }

  State checkQuorum(boolean recoveryUncommitted) {
    long now = context.timers.now();
    long electionTimeout = context.timing.electionTimeout();
    if (hasLiveQuorum(recoveryUncommitted)) {
      if (lossTime <= now) {
        context.silenceTimeout.recordSilence(electionTimeout + now - lossTime);
      }
      lossTime = Timers.NEVER;
      return State.LIVE;
    }
    lossTime = Math.min(lossTime, Math.max(now, earliestLossTime));
    long extension = context.silenceTimeout.getNanos() - electionTimeout;
    if (!context.timers.isDue(lossTime + extension)) {
      return State.LIVE;
    }
    return context.timers.isDue(lossTime + getGracePeriod()) ? State.LOST : State.SILENT;
  }

  /**
   * A leader that hears nobody may be unable to receive, while its heartbeats prevent an election.
   * It waits for one more heartbeat only, in case it has itself stalled.
   */
  private long getGracePeriod() {
    if (!Quorum.isReached(followers.getMembership(), followers::isConnected)) {
      return 0;
    }
    return followers.getAll().stream().anyMatch(Progress::isAlive)
        ? context.silenceTimeout.getMaximum() - context.timing.electionTimeout()
        : context.timing.heartbeatInterval();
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
