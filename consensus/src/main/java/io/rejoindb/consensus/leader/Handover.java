package io.rejoindb.consensus.leader;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Transfers leadership. The leader serves until the target has answered and is nearly caught up. It
 * then sends {@link Message.TimeoutNow} behind its last entries, without waiting for their sync.
 */
public final class Handover {
  private enum Phase {
    CATCHING_UP,
    /** The leader no longer serves, and sends its last entries. */
    DRAINING,
    /** The target has been told to campaign. */
    ELECTING
  }

  /** A target that trails by at most this part of a heartbeat interval is nearly caught up. */
  private static final int MAX_LAG_DIVISOR = 10;

  private final Timers timers;
  private final Timing timing;
  private final Messenger messenger;
  private final EventEmitter events;
  private final ReplicatedLog log;
  private final StandbySelector selector;
  private final Timer phaseTimer;
  private final Timer retryTimer;

  private @Nullable Progress target;
  private Phase phase = Phase.CATCHING_UP;

  // A catch-up round ends when the target has acknowledged the log as it was at the round's start.
  private LogIndex roundIndex = LogIndex.ZERO;
  private long roundStartTime;

  public Handover(
      Timers timers,
      Messenger messenger,
      EventEmitter events,
      ReplicatedLog log,
      StandbySelector selector) {
    this.timers = timers;
    this.timing = timers.getTiming();
    this.messenger = messenger;
    this.events = events;
    this.log = log;
    this.selector = selector;
    this.phaseTimer = timers.createTimer();
    this.retryTimer = timers.createTimer();
  }

  StandbySelector getSelector() {
    return selector;
  }

  boolean isActive() {
    return target != null;
  }

  boolean isServingSuspended() {
    return isActive() && phase != Phase.CATCHING_UP;
  }

  /** Returns the target if it has this process's vote {@code votedFor}, and so campaigns. */
  @Nullable Peer findCampaigningTarget(@Nullable GenerationId votedFor) {
    return target != null && votedFor != null && votedFor.equals(target.getGeneration())
        ? target.getPeer()
        : null;
  }

  /** Returns whether the leader has served for a while since the last attempt suspended that. */
  boolean isRetryDue() {
    return !isActive() && !retryTimer.isRunning();
  }

  /** Starts a transfer to {@code name}, or to the standby if that is null. */
  RequestResult start(@Nullable MemberName name, String reason) {
    if (target != null) {
      return RequestResult.reject("a transfer to " + target.getPeer().name() + " is in progress");
    }
    Optional<Progress> found =
        name == null
            ? selector.findHandoverTarget()
            : selector.listCandidates().stream()
                .filter(voter -> voter.getPeer().name().equals(name))
                .findFirst();
    if (found.isEmpty()) {
      return RequestResult.reject(
          (name == null ? "no other member is" : name + " is not")
              + " a proven, caught-up data voter with a reachable address");
    }
    target = found.get();
    selector.setStandby(target);
    phase = Phase.CATCHING_UP;
    phaseTimer.start(timing.electionTimeout());
    startRound(target);
    timers.requestTick();
    events.emitEvent(ReplicaEvent.Kind.TRANSFER_STARTED, target.getPeer().name(), reason);
    return RequestResult.accept("transferring leadership to " + target.getPeer().name());
  }

  void onAppendResponse(Progress sender) {
    if (!sender.equals(target)
        || phase != Phase.CATCHING_UP
        || roundIndex.isAfter(sender.getMatchIndex())) {
      return;
    }
    long lag = timers.now() - roundStartTime;
    boolean isLastRound = timers.isDue(phaseTimer.getDeadline() - 2 * lag);
    if (sender.getMatchIndex().isAtLeast(log.getCommitIndex())
        || lag <= timing.heartbeatInterval() / MAX_LAG_DIVISOR
        || isLastRound) {
      phase = Phase.DRAINING;
      phaseTimer.start(timing.electionTimeout());
      retryTimer.start(2 * timing.electionTimeout());
    } else {
      startRound(sender);
    }
  }

  void tick() {
    if (target == null) {
      selector.tick();
    } else if (!phaseTimer.isRunning()) {
      events.emitEvent(
          ReplicaEvent.Kind.TRANSFER_TIMED_OUT,
          target.getPeer().name(),
          "it did not "
              + (phase == Phase.CATCHING_UP ? "catch up" : "take over")
              + " within the election timeout");
      selector.recordFailure(target.getPeer());
      target = null;
    }
  }

  /** Runs after the pass's entries were sent. */
  void flush() {
    if (target != null && phase == Phase.DRAINING && target.wasSent(log.getLastIndex())) {
      phase = Phase.ELECTING;
      messenger.send(target.getPeer(), new Message.TimeoutNow());
    }
  }

  private void startRound(Progress voter) {
    roundIndex = log.getLastIndex();
    roundStartTime = timers.now();
    voter.requestMessage();
  }
}
