package io.rejoindb.consensus.health;

import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.state.WriteLoadMeter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a degraded leader is replaced. Every data member watches the replacements, so the
 * next leader knows their results.
 *
 * <p>If the former leader soon recovers, its load or a brief fault had slowed it, and the next one
 * must be degraded for longer. If the successor was degraded too, however briefly, the latency
 * belongs to the role, and twice as much is tolerated.
 */
public final class LeaderHealth {
  // These times are in election timeouts. The delay is 2.1, 3.6, 14 and 43 s by default.
  private static final int MIN_DELAY = 7;
  private static final int DELAY_INCREMENT = 5;
  private static final int EVALUATION_DELAY = 33;

  /** How long after the handover is due the standby campaigns. It allows for one failed attempt. */
  private static final int OVERDUE_DELAY = 3;

  /** A shorter recovery only pauses the delay, since three quick samples can cause it. */
  private static final int MIN_RECOVERY_TIME = 3;

  private final Timers timers;
  private final Timing timing;
  private final LeaderContact leaderContact;
  private final WriteLoadMeter writeLoad;
  private final HealthMonitor monitor;
  private final Map<Peer, Long> replacementTimes = new HashMap<>();

  private @Nullable Peer leader;
  private long warmUpEndTime;
  private boolean leaderWasDegraded;
  private @Nullable Peer unevaluatedLeader;
  private long evaluationTime;

  // The highest estimates of this leader and of the last replaced one, while they were degraded.
  private long leaderPeakLatency;
  private long formerPeakLatency;

  /** Each needless replacement moves this a hold-down time into the future. */
  private long holdDownEndTime = Timers.MIN_TIME;

  private long requestEndTime = Timers.MIN_TIME;
  private long toleratedLatency;
  private long toleranceEndTime;
  private long exceededSinceTime = Timers.NEVER;
  private long recoveredSinceTime = Timers.NEVER;

  public LeaderHealth(
      Timers timers, LeaderContact leaderContact, WriteLoadMeter writeLoad, HealthMonitor monitor) {
    this.timers = timers;
    this.timing = timers.getTiming();
    this.leaderContact = leaderContact;
    this.writeLoad = writeLoad;
    this.monitor = monitor;
  }

  public boolean isDegraded(Peer peer) {
    return monitor.isDegraded(peer);
  }

  public boolean isSlow(Peer peer) {
    return monitor.isSlow(peer);
  }

  public boolean isLeaderDegraded() {
    return monitor.isDegraded(leader);
  }

  /** A CPU quota or packet loss may show only under a leader's load, so this outlasts them. */
  public boolean wasDegradedAsLeader(Peer peer) {
    return replacementTimes.containsKey(peer);
  }

  /** The standby's delay has passed. It is shorter if that process saw fewer needless changes. */
  public void recordHandoverRequest() {
    requestEndTime = timers.now() + timing.electionTimeout();
    timers.requestTick();
  }

  /** Returns why the leader should hand over now, or null. */
  public @Nullable String findHandoverReason() {
    boolean requested = isLeaderDegraded() && !timers.isDue(requestEndTime);
    return leader != null && (requested || isHandoverDue(0))
        ? "the leader is degraded: " + monitor.findDegradedReason(leader)
        : null;
  }

  public boolean isHandoverOverdue() {
    return isHandoverDue(OVERDUE_DELAY);
  }

  public void tick() {
    Peer current = leaderContact.findLeader();
    if (current == null) {
      return;
    }
    if (leader != null && !leader.equals(current) && leaderWasDegraded) {
      replacementTimes.put(leader, timers.now());
      unevaluatedLeader = leader;
      formerPeakLatency = leaderPeakLatency;
      evaluationTime = timers.now() + EVALUATION_DELAY * timing.electionTimeout();
    }
    if (!current.equals(leader)) {
      leader = current;
      leaderPeakLatency = 0;
      warmUpEndTime = timers.now() + timing.warmUpTime();
      exceededSinceTime = Timers.NEVER;
    }
    leaderWasDegraded = monitor.isDegraded(current);
    if (unevaluatedLeader != null && timers.isDue(evaluationTime)) {
      evaluateReplacement(unevaluatedLeader);
      unevaluatedLeader = null;
    }
    if (leaderWasDegraded) {
      leaderPeakLatency = Math.max(leaderPeakLatency, monitor.estimateLeaderLatency(current));
      toleranceEndTime = timers.now() + timing.getHoldDownTime();
    } else if (timers.isDue(toleranceEndTime)) {
      toleratedLatency = 0;
    }
    recordExcess(
        leaderWasDegraded && monitor.estimateLeaderLatency(current) > computeTolerance(current));
    replacementTimes.values().removeIf(time -> timers.isDue(time + timing.getHoldDownTime()));
  }

  private void recordExcess(boolean exceeded) {
    long now = timers.now();
    if (exceeded) {
      exceededSinceTime = Math.min(exceededSinceTime + Math.max(0, now - recoveredSinceTime), now);
      recoveredSinceTime = Timers.NEVER;
    } else {
      recoveredSinceTime = Math.min(recoveredSinceTime, now);
      if (timers.isDue(recoveredSinceTime + MIN_RECOVERY_TIME * timing.electionTimeout())) {
        exceededSinceTime = Timers.NEVER;
      }
    }
  }

  /** A hot group's load and a new leader's compilers would slow the successor too. */
  private long computeTolerance(Peer current) {
    boolean isWarmingUp = !timers.isDue(warmUpEndTime) && exceededSinceTime == Timers.NEVER;
    return isWarmingUp || writeLoad.isHot()
        ? Math.max(toleratedLatency, 2 * monitor.computeThresholdFor(current))
        : toleratedLatency;
  }

  private void evaluateReplacement(Peer former) {
    if (monitor.isHealthy(former)) {
      holdDownEndTime = Math.max(holdDownEndTime, timers.now()) + timing.getHoldDownTime();
      toleratedLatency =
          Math.max(toleratedLatency, 2 * Math.min(formerPeakLatency, leaderPeakLatency));
    }
  }

  private boolean isHandoverDue(int extraDelay) {
    long needlessCount =
        Math.ceilDiv(Math.max(0, holdDownEndTime - timers.now()), timing.getHoldDownTime());
    long delay = MIN_DELAY + DELAY_INCREMENT * Math.powExact(needlessCount, 3) + extraDelay;
    return unevaluatedLeader == null
        && recoveredSinceTime == Timers.NEVER
        && timers.isDue(exceededSinceTime + delay * timing.electionTimeout());
  }
}
