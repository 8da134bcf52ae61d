package io.rejoindb.consensus.recovery;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.RequiredLog;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.replication.ImageFetcher;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Rule 5's last resort: a new history from this process's log. The intent is never persisted, so
 * that a rolled-back volume cannot repeat it, and the history only from Prepare on. After an
 * interruption the operator runs it again, or goes back to the intact volumes.
 */
public final class ForcedRecovery {
  private final ReplicaState state;
  private final Timer witnessDelayTimer;
  private final EventEmitter events;
  private final RandomGenerator random;
  private final ReplicatedLog log;
  private final ImageFetcher imageFetcher;
  private final SourceVerification sourceVerification;
  private final Timing timing;

  /** The volume's history when the current forced recovery started. */
  private @Nullable History parentHistory;

  public ForcedRecovery(
      ReplicaState state,
      Timers timers,
      EventEmitter events,
      RandomGenerator random,
      ReplicatedLog log,
      ImageFetcher imageFetcher,
      SourceVerification sourceVerification) {
    this.state = state;
    this.log = log;
    this.witnessDelayTimer = timers.createTimer();
    this.events = events;
    this.random = random;
    this.imageFetcher = imageFetcher;
    this.sourceVerification = sourceVerification;
    this.timing = timers.getTiming();
  }

  boolean isActive() {
    return state.isForcing();
  }

  void finish() {
    if (isActive()) {
      state.setForcedHistory(null);
    }
  }

  /** Saves the new history, if a forced recovery is active. */
  void saveHistory() {
    if (isActive()) {
      saveIfChanged(requireNonNull(state.getHistory()));
    }
  }

  private void saveIfChanged(History history) {
    if (!history.equals(state.getCurrent().history())) {
      state.saveHistory(history, state.getCurrent().plan());
    }
  }

  /**
   * Returns to the parent history if a leader or a better log has appeared, and returns whether it
   * did.
   */
  boolean cancelIfObsolete(Evidence evidence) {
    String reason = isActive() ? findConflict(evidence) : null;
    if (reason == null) {
      return false;
    }
    saveIfChanged(requireNonNull(parentHistory));
    finish();
    state.becomeFollower("the forced recovery is cancelled");
    events.emitEvent(
        ReplicaEvent.Kind.RECOVERY_WAITING, "the forced recovery is cancelled: " + reason);
    return true;
  }

  /** Returns the leader, or the later log of a replaced history, that forbids a new history. */
  private @Nullable String findConflict(Evidence evidence) {
    for (PeerTable.PeerReport other : evidence.getAll()) {
      Report report = other.report();
      History history = report.history();
      if (report.leader() != null) {
        return "the group has a leader";
      }
      if (history != null
          && evidence.getHistory().isSuccessorOf(history)
          && report.kind() == MemberKind.DATA
          && report.volumeUse() == VolumeUse.OWN
          && mayHoldMore(history, report.lastPosition())) {
        return other.name()
            + " holds entries that this log lacks, in history "
            + history.id()
            + "; stop the members whose history is not to be kept";
      }
    }
    return null;
  }

  /**
   * Terms order the logs of one history only. The membership of an abandoned forced recovery has a
   * later term than all the writes that it left out.
   */
  private boolean mayHoldMore(History ancestor, LogPosition lastPosition) {
    return (isActive() && ancestor.equals(parentHistory))
        ? lastPosition.isAfter(log.getLastPosition())
        : !log.contains(lastPosition) && lastPosition.isAfter(log.getBase());
  }

  private boolean mayLackEntriesOf(RequiredLog required, History ownHistory) {
    return ownHistory.equals(required.history())
        ? required.lastPosition().isAfter(log.getLastPosition())
        : !ownHistory.isSuccessorOf(required.history())
            || mayHoldMore(required.history(), required.lastPosition());
  }

  RequestResult start(Evidence evidence, List<RequiredLog> requiredLogs) {
    if (isActive()) {
      return RequestResult.accept("a forced recovery is in progress");
    }
    String conflict = findConflict(evidence);
    if (conflict != null) {
      return RequestResult.reject(conflict);
    }
    RecoveryObstacle verification = RecoveryConditions.findVerificationObstacle(evidence);
    if (verification != null) {
      return RequestResult.reject(verification.detail());
    }
    Optional<PeerTable.PeerReport> better = evidence.findBetterLog();
    if (better.isPresent()) {
      return rejectForBetterLog(better.get(), evidence);
    }
    if (imageFetcher.isBusy()) {
      return RequestResult.reject(state.getName() + " is copying a more up-to-date log");
    }
    for (RequiredLog required : requiredLogs) {
      if (mayLackEntriesOf(required, evidence.getHistory())) {
        return RequestResult.reject(
            "%s cannot copy the log on %s, of epoch %d and up to index %s; reconnect that process, start the volume's owner on it, or pass --lost-member %2$s to recover without it"
                .formatted(
                    state.getName(),
                    required.holder(),
                    required.history().epoch(),
                    required.lastPosition().index()));
      }
    }
    RecoveryObstacle obstacle = findTooFewMembers(evidence);
    if (obstacle != null) {
      return RequestResult.reject(obstacle.detail());
    }
    // The next request continues, so that an interrupted command starts nothing later.
    if (!sourceVerification.consumeResult()) {
      return RequestResult.reject(
          state.getName() + " is " + sourceVerification.startIfIdle(evidence));
    }
    parentHistory = evidence.getHistory();
    witnessDelayTimer.start(timing.witnessDelay());
    return RequestResult.accept(startHistory(evidence, evidence.getHistory().epoch() + 1));
  }

  /**
   * A donor cannot force a recovery, nor can a member that {@code replace-member} added and whose
   * log ends before its own seat. This process copies their log for the next request.
   */
  private RequestResult rejectForBetterLog(PeerTable.PeerReport holder, Evidence evidence) {
    if (holder.report().volumeUse() == VolumeUse.OWN
        && (evidence.getMembership().findSeat(holder.name()) != null
            || holder.report().has(Report.Flag.CAN_COORDINATE))) {
      return RequestResult.reject(holder.name() + " has a more up-to-date log");
    }
    imageFetcher.copyLog(holder.peer());
    return RequestResult.reject("copying the more up-to-date log of " + holder.name());
  }

  /**
   * Copies the best log to this process, which has none, for the next request. It does so only if
   * no holder of a log can coordinate, as when the only one has no seat in its own log.
   */
  RequestResult copyOnlyLog(List<PeerTable.PeerReport> reports) {
    History own = state.getHistory();
    boolean isNeeded =
        state.getCurrent().plan() == null
            && reports.stream()
                .noneMatch(other ->
                    other.report().leader() != null
                        || other.report().has(Report.Flag.CAN_COORDINATE));
    PeerTable.PeerReport holder =
        reports.stream()
            .filter(other ->
                other.report().kind() == MemberKind.DATA && other.report().history() != null)
            .filter(other -> own == null || other.report().hasHistory(own))
            .filter(other -> other.report().lastPosition().isAfter(log.getLastPosition()))
            .max(
                Comparator.comparingInt((PeerTable.PeerReport other) ->
                        requireNonNull(other.report().history()).epoch())
                    .thenComparing(other -> other.report().lastPosition()))
            .orElse(null);
    if (!isNeeded || holder == null) {
      return RequestResult.reject(state.getName() + " has no log to recover from");
    }
    saveIfChanged(requireNonNull(holder.report().history()));
    imageFetcher.copyLog(holder.peer());
    return RequestResult.reject("copying the log of " + holder.name());
  }

  /** Moves this process to a successor history of {@code epoch}, and returns a description. */
  private String startHistory(Evidence evidence, int epoch) {
    History successor = evidence.getHistory().advanceToEpoch(epoch, random);
    state.becomeFollower("a forced recovery starts");
    state.setForcedHistory(successor);
    String detail =
        "history "
            + successor.id()
            + " of epoch "
            + successor.epoch()
            + " starts from position "
            + evidence.getOwn().report().lastPosition();
    events.emitEvent(ReplicaEvent.Kind.FORCED_RECOVERY, detail);
    return detail;
  }

  /**
   * Waits for the others to set their data aside: for a majority, and briefly for the rest.
   *
   * @param watermarkEpoch the highest epoch in which other groups saw a commit. The new history
   *     must exceed it, or that watermark would refuse every later recovery.
   */
  @Nullable RecoveryObstacle findObstacle(Evidence evidence, int watermarkEpoch) {
    List<MemberName> pending =
        evidence.listMembers(seat -> !seat.isWitness() && !evidence.isHeard(seat));
    if (!pending.isEmpty() && witnessDelayTimer.isRunning()) {
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.IN_PROGRESS,
          pending,
          "the forced recovery waits for " + pending + " to set their data aside");
    }
    RecoveryObstacle tooFew = findTooFewMembers(evidence);
    // Last, because the others set their data aside only for a direct successor.
    if (tooFew == null && watermarkEpoch >= evidence.getHistory().epoch()) {
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.IN_PROGRESS, List.of(), startHistory(evidence, watermarkEpoch + 1));
    }
    return tooFew;
  }

  private static @Nullable RecoveryObstacle findTooFewMembers(Evidence evidence) {
    int usableCount =
        evidence
            .getMembership()
            .countSeats(seat -> !seat.isWitness() && evidence.hasUsableVolume(seat));
    int majority = Quorum.getDataMajority(evidence.getMembership());
    return usableCount >= majority
        ? null
        : new RecoveryObstacle(
            RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS,
            evidence.listMembers(seat -> !seat.isWitness() && !evidence.hasUsableVolume(seat)),
            usableCount
                + " members run on their own or an empty volume, and "
                + majority
                + " are needed");
  }
}
