package io.rejoindb.consensus.membership;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.Timers;
import java.util.List;

/**
 * Delays a membership that gives up the last spare voters until its quorum has synced an empty
 * entry. A voter with a hung disk counts as responsive until one of its writes has timed out. A
 * membership that depends on it would not commit, and would still bind the next recovery.
 */
final class SyncProbe {
  private final Timers timers;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private LogIndex probeIndex = LogIndex.ZERO;

  /** From when on an acknowledgement of {@code probeIndex} is too old to count. */
  private long expiryTime = Timers.MIN_TIME;

  SyncProbe(Timers timers, ReplicatedLog log, ProgressTable followers) {
    this.timers = timers;
    this.log = log;
    this.followers = followers;
  }

  /** Returns whether {@code next} may be appended now. Appends the empty entry if one is due. */
  boolean confirmQuorum(Membership next) {
    if (!needsProbe(next)) {
      return true;
    }
    if (timers.isDue(expiryTime)) {
      log.append(List.of(DataEntry.createEmpty(log.getNextPosition())));
      probeIndex = log.getLastIndex();
    }
    if (!Quorum.isReached(next, seat -> followers.getMatchValue(seat) >= probeIndex.value())) {
      extendExpiry();
      return false;
    }
    expiryTime = Timers.MIN_TIME;
    probeIndex = LogIndex.ZERO;
    return true;
  }

  /** Keeps an uncommitted probe valid, so that a sync longer than the storage timeout passes it. */
  void tick() {
    if (probeIndex.isAfter(log.getCommitIndex())) {
      extendExpiry();
    }
  }

  private void extendExpiry() {
    expiryTime = timers.now() + timers.getTiming().electionTimeout();
  }

  /**
   * A recovery may go without all witnesses, so each needs a spare voter in {@code next}. If only
   * the promotions in {@code next} restore a quorum, a witness might never be sent the empty entry.
   */
  private boolean needsProbe(Membership next) {
    return log.getCommitIndex().isAtLeast(followers.getLatestMembership().index())
        && Quorum.isReached(followers.getMembership(), followers::canAcknowledge)
        && (endsSuspension(next) || losesLastSpareVoters(next));
  }

  /** A voter may have failed just now, and only a suspended member can replace it. */
  private boolean endsSuspension(Membership next) {
    return next.countSeats(Seat::suspended) < followers.getMembership().countSeats(Seat::suspended);
  }

  private boolean losesLastSpareVoters(Membership next) {
    return Quorum.countSpareVoters(next, _ -> true)
            < Quorum.countSpareVoters(followers.getMembership(), _ -> true)
        && Quorum.countSpareVoters(next, followers::canAcknowledge)
            < Math.max(1, next.countSeats(Seat::isWitness));
  }
}
