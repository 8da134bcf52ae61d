package io.rejoindb.consensus.state;

import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Timing;
import org.jspecify.annotations.Nullable;

/** The leader that this process hears from, which may be itself. */
public final class LeaderContact {
  private final Peer self;
  private final Timers timers;
  private final Timing timing;
  private @Nullable Peer leader;
  private long lastContactTime = Timers.LONG_AGO;
  private long lossTime;

  LeaderContact(Peer self, Timers timers, Timing timing) {
    this.self = self;
    this.timers = timers;
    this.timing = timing;
  }

  public void recordContact(Peer currentLeader) {
    if (!currentLeader.equals(leader)) {
      leader = currentLeader;
      timers.requestReview();
    }
    lastContactTime = timers.now();
  }

  /** Forgets the leader: it has disconnected, stepped down or been overtaken by a later term. */
  public void clearLeader() {
    if (leader != null) {
      leader = null;
      lossTime = timers.now();
      timers.requestReview();
    }
  }

  /** Returns the leader, or null if none was heard within the election timeout. */
  public @Nullable Peer findLeader() {
    if (leader != null
        && !isSelfLeading()
        && timers.isDue(lastContactTime + timing.electionTimeout())) {
      clearLeader();
    }
    return leader;
  }

  public boolean isSelfLeading() {
    return self.equals(leader);
  }

  public boolean hasLeader() {
    return findLeader() != null;
  }

  /** Returns when the last leader was lost, or 0 if none was ever heard. */
  public long getLossTime() {
    return lossTime;
  }
}
