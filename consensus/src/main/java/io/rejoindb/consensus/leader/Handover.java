package io.rejoindb.consensus.leader;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Transfers leadership: waits until the target has the whole log, then tells it to campaign. */
public final class Handover {
  /** A voter that is not warm is a worse target than one beside another leader, but not two. */
  private static final double COLD_LOAD = 1.5;

  private final ReplicaState state;
  private final Timers timers;
  private final Timer retryTimer;
  private final Messenger messenger;
  private final EventEmitter events;
  private final LeaderCounter leaderCounter;
  private final Timing timing;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private @Nullable Progress target;
  private @Nullable Peer failedTarget;
  private boolean targetTold;
  private final Timer attemptTimer;

  public Handover(
      ReplicaState state,
      Timers timers,
      Messenger messenger,
      EventEmitter events,
      LeaderCounter leaderCounter,
      ReplicatedLog log,
      ProgressTable followers) {
    this.state = state;
    this.timers = timers;
    this.retryTimer = timers.createTimer();
    this.attemptTimer = timers.createTimer();
    this.messenger = messenger;
    this.events = events;
    this.leaderCounter = leaderCounter;
    this.timing = timers.getTiming();
    this.log = log;
    this.followers = followers;
  }

  boolean isActive() {
    return target != null;
  }

  /** Returns the target if this process has voted for it, which shows that it campaigns. */
  @Nullable Peer findCampaigningTarget() {
    GenerationId votedFor = state.getCurrent().votedFor();
    return target != null && votedFor != null && votedFor.equals(target.getGeneration())
        ? target.getPeer()
        : null;
  }

  /** Returns whether the leader has served for a while since the last attempt timed out. */
  boolean isRetryDue() {
    return !isActive() && !retryTimer.isRunning();
  }

  /** Starts a transfer to {@code name}, or to the best voter if that is null. */
  RequestResult start(@Nullable MemberName name, String reason) {
    if (target != null) {
      return RequestResult.reject("a transfer to " + target.getPeer().name() + " is in progress");
    }
    Optional<Progress> best =
        followers.listResponsiveVoters().stream()
            .filter(voter ->
                !voter.isWitness()
                    && voter.isCaughtUp()
                    && voter.getReport().has(Report.Flag.PROVEN)
                    && (name == null || voter.getPeer().name().equals(name)))
            .max(
                Comparator.comparing((Progress voter) -> !voter.getPeer().equals(failedTarget))
                    .thenComparingDouble(voter -> -estimateLoad(voter))
                    .thenComparingLong(this::getAdmissionNumber)
                    .thenComparingInt(this::getSeatDistance)
                    .thenComparing(Progress::getMatchIndex));
    if (best.isEmpty()) {
      return RequestResult.reject(
          (name == null ? "no other member is" : name + " is not")
              + " a proven, caught-up data voter");
    }
    target = best.get();
    targetTold = false;
    attemptTimer.start(timing.electionTimeout());
    retryTimer.start(2 * timing.electionTimeout());
    timers.requestTick();
    events.emitEvent(ReplicaEvent.Kind.TRANSFER_STARTED, target.getPeer().name(), reason);
    return RequestResult.accept("transferring leadership to " + target.getPeer().name());
  }

  /** In a rolling restart, the members with the highest generation number have had their turn. */
  private long getAdmissionNumber(Progress voter) {
    return requireNonNull(getSeat(voter).generation()).number();
  }

  /** Returns how slow {@code voter} would be as the leader, in leaders on its machine. */
  private double estimateLoad(Progress voter) {
    boolean isWarm = voter.getReport().has(Report.Flag.WARM);
    return leaderCounter.countLeadersBeside(getSeat(voter)) + (isWarm ? 0 : COLD_LOAD);
  }

  private Seat getSeat(Progress voter) {
    return requireNonNull(followers.getMembership().findSeat(voter.getPeer().name()));
  }

  /** A rolling restart in ascending or descending seat order reaches the farthest seat last. */
  private int getSeatDistance(Progress voter) {
    List<MemberName> names = followers.getMembership().seats().stream().map(Seat::name).toList();
    return Math.abs(names.indexOf(voter.getPeer().name()) - names.indexOf(state.getName()));
  }

  void tick() {
    if (target != null && !attemptTimer.isRunning()) {
      events.emitEvent(
          ReplicaEvent.Kind.TRANSFER_TIMED_OUT,
          target.getPeer().name(),
          "it did not take over within the election timeout");
      failedTarget = target.getPeer();
      target = null;
    }
  }

  void flush() {
    if (target != null && !targetTold && target.getMatchIndex().equals(log.getLastIndex())) {
      targetTold = true;
      messenger.send(target.getPeer(), new Message.TimeoutNow());
    }
  }
}
