package io.rejoindb.consensus.state;

import io.rejoindb.consensus.model.Peer;
import org.jspecify.annotations.Nullable;

/**
 * The leader that this process hears from, which may be itself, and the standby that it has named.
 */
public final class LeaderContact {
  private final Peer self;
  private final Timers timers;
  private final Timer silenceTimer;
  private final SilenceTimeout timeout;
  private @Nullable Peer leader;
  private @Nullable Peer standby;
  private long lastContactTime = Timers.MIN_TIME;
  private long lossTime;
  private boolean timeoutPostponed;

  /** The last leader that timed out, until it is heard again. */
  private @Nullable Peer suspect;

  private long suspectContactTime;

  public LeaderContact(Peer self, Timers timers, SilenceTimeout timeout) {
    this.self = self;
    this.timers = timers;
    this.silenceTimer = timers.createTimer();
    this.timeout = timeout;
  }

  public void recordContact(Peer currentLeader) {
    if (!currentLeader.equals(leader)) {
      leader = currentLeader;
      timers.requestTick();
    } else {
      timeout.recordSilence(timers.now() - lastContactTime);
    }
    lastContactTime = timers.now();
    timeoutPostponed = false;
    silenceTimer.start(isStandby(self) ? timeout.getStandbyNanos() : timeout.getNanos());
  }

  /** Notices that a leader which timed out was only slow. */
  public void recordMessageFrom(Peer sender) {
    if (suspect != null && suspect.equals(sender)) {
      suspect = null;
      if (leader != null && !leader.equals(sender)) {
        timeout.recordNeedlessFailover(timers.now() - suspectContactTime);
      }
      timeout.recordSilence(timers.now() - suspectContactTime);
    }
  }

  /** Forgets the leader: it has disconnected, stepped down or been overtaken by a later term. */
  public void clearLeader() {
    if (leader != null) {
      leader = null;
      lossTime = timers.now();
      silenceTimer.cancel();
      timers.requestTick();
    }
  }

  /** Returns the leader, or null if none was heard within the {@link SilenceTimeout}. */
  public @Nullable Peer findLeader() {
    if (leader != null && !isSelfLeading() && !silenceTimer.isRunning()) {
      onSilenceTimerExpired();
    }
    return leader;
  }

  /** The standby has timed out. This process agrees if its own last contact is nearly as old. */
  public void confirmSilence() {
    long minSilence = timeout.getStandbyNanos() - timers.getTiming().heartbeatInterval() / 2;
    if (leader != null && !isSelfLeading() && timers.isDue(lastContactTime + minSilence)) {
      suspectLeader();
    }
  }

  /** A standby that was itself paused first reads its sockets, but only once per silence. */
  private void onSilenceTimerExpired() {
    if (isStandby(self) && !timeoutPostponed) {
      timeoutPostponed = true;
      silenceTimer.setDeadline(timers.getResumeTime() + timers.getTiming().heartbeatInterval() / 2);
    }
    if (!silenceTimer.isRunning()) {
      suspectLeader();
    }
  }

  private void suspectLeader() {
    suspect = leader;
    suspectContactTime = lastContactTime;
    clearLeader();
    silenceTimer.setDeadline(lastContactTime + timeout.getNanos());
  }

  void recordRecovery() {
    timeout.recordRecovery();
  }

  private boolean isSelfLeading() {
    return self.equals(leader);
  }

  /** Returns the standby of the current leader, or without a leader that of the last one. */
  public @Nullable Peer findStandby() {
    return standby;
  }

  public boolean isStandby(Peer peer) {
    return peer.equals(standby);
  }

  public void setStandby(@Nullable Peer newStandby) {
    standby = newStandby;
  }

  public boolean hasLeader() {
    return findLeader() != null;
  }

  /**
   * The standby's shorter timeout permits only an election. A recovery could supersede processes
   * whose pause is too short to start their stall barrier.
   */
  public boolean permitsRecovery() {
    return !hasLeader() && !silenceTimer.isRunning();
  }

  /** Returns when the last leader was lost, or 0 if none was ever heard. */
  public long getLossTime() {
    return lossTime;
  }
}
