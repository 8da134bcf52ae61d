package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.replication.ImageFetcher;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides from the current reports whether this process may start a Prepare. */
public final class Assessor {
  private final ReplicaState state;
  private final Timers timers;
  private final Timer witnessDelayTimer;
  private final PeerTable peers;
  private final Messenger messenger;
  private final ObserverReports observerReports;
  private final Timing timing;
  private final ReplicatedLog log;
  private final AdmissionState admissionState;
  private final ImageFetcher imageFetcher;
  private final Precedence precedence;
  private final WitnessWait witnessWait;

  private @Nullable Timer stalledLogTimer;

  public Assessor(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      Messenger messenger,
      ObserverReports observerReports,
      ReplicatedLog log,
      AdmissionState admissionState,
      ImageFetcher imageFetcher) {
    this.state = state;
    this.timers = timers;
    this.witnessDelayTimer = timers.createTimer();

    this.peers = peers;
    this.messenger = messenger;
    this.observerReports = observerReports;
    this.timing = timers.getTiming();
    this.log = log;
    this.admissionState = admissionState;
    this.imageFetcher = imageFetcher;
    this.precedence = new Precedence(state, timers);
    this.witnessWait = new WitnessWait(state, timers);
  }

  void onLeaderHeard() {
    precedence.reset();
    stalledLogTimer = null;
    witnessWait.reset();
    state.setWitnessPosition(null);
    state.saveWitnessPosition();
  }

  void onPrepareStarted() {
    witnessWait.onPrepareStarted();
  }

  /**
   * Returns why this process does not prepare now, or null. It may start a log copy or fence
   * zombies.
   */
  @Nullable RecoveryObstacle findObstacle(Evidence evidence) {
    // Every data member retains it, so it survives a restart of the witness and the coordinator.
    evidence.findLaterWitnessPosition().ifPresent(state::setWitnessPosition);
    witnessWait.updateTimer(evidence);
    RecoveryObstacle obstacle = precedence.findCompetitor(evidence);
    if (obstacle == null) {
      obstacle =
          admissionState.isMatching()
              ? findCoordinatorObstacle(evidence)
              : explainNonMatching(evidence);
    }
    if (obstacle != null) {
      precedence.markBlocked();
      return obstacle;
    }
    return precedence.findPreferredEqual(evidence);
  }

  private @Nullable RecoveryObstacle findCoordinatorObstacle(Evidence evidence) {
    RecoveryObstacle verification = RecoveryConditions.findVerificationObstacle(evidence);
    if (verification != null) {
      return verification;
    }
    Optional<PeerTable.PeerReport> better = evidence.findLaterPosition(MemberKind.DATA);
    if (better.isPresent() && state.isLeaving()) {
      // It will not coordinate, and a copy may discard its store to make space.
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.YIELDING, List.of(), state.getName() + " is shutting down");
    }
    if (better.isPresent()) {
      imageFetcher.copyLog(better.get().peer());
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.IN_PROGRESS,
          List.of(better.get().name()),
          "copying the more up-to-date log of " + better.get().peer());
    }
    for (PeerTable.PeerReport other : evidence.getAll()) {
      if (evidence.isSuperseded(other)) {
        messenger.send(
            other.peer(),
            new Message.Supersession(
                evidence.getLatest(), false, evidence.getOwn().report().lastPosition()));
      }
    }
    long lastHeardTime =
        evidence.listMissingMembers().stream()
            .mapToLong(peers::getLastHeardTime)
            .max()
            .orElse(Timers.MIN_TIME);
    witnessDelayTimer.setDeadline(lastHeardTime + timing.witnessDelay());
    boolean mayUseWitness = !witnessDelayTimer.isRunning();
    RecoveryObstacle obstacle = RecoveryConditions.findObstacle(evidence, mayUseWitness);
    if (obstacle != null && obstacle.kind() == RecoveryObstacle.Kind.BEHIND_WATERMARK) {
      state.saveWitnessPosition();
    }
    RecoveryObstacle stalledLog = findStalledLogObstacle(evidence);
    if (obstacle == null) {
      obstacle = stalledLog;
    }
    if (obstacle == null) {
      obstacle = observerReports.findWatermarkObstacle(evidence);
    }
    if (obstacle == null) {
      obstacle = RecoveryConditions.findDamageObstacle(evidence);
    }

    if (obstacle == null && !log.hasStore()) {
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.BEHIND_WATERMARK,
          List.of(state.getName()),
          state.getName()
              + " deleted its store for a snapshot with later committed entries, but the best log ends at "
              + log.getLastPosition());
    }
    return obstacle != null ? obstacle : witnessWait.findObstacle(evidence);
  }

  /** Gives a stalled volume with a better log the witness delay to resume. */
  private @Nullable RecoveryObstacle findStalledLogObstacle(Evidence evidence) {
    PeerTable.PeerReport stalled = evidence.findBetterLog().orElse(null);
    if (stalled == null) {
      stalledLogTimer = null;
      return null;
    }
    if (stalledLogTimer == null) {
      stalledLogTimer = timers.startTimer(timing.witnessDelay());
    }
    return stalledLogTimer.isRunning()
        ? new RecoveryObstacle(
            RecoveryObstacle.Kind.IN_PROGRESS,
            List.of(stalled.name()),
            "waiting for the stalled volume of "
                + stalled.name()
                + ", which has a more up-to-date log")
        : null;
  }

  private static RecoveryObstacle explainNonMatching(Evidence evidence) {
    List<MemberName> coordinators =
        evidence.getAll().stream()
            .filter(other -> other.report().has(Report.Flag.CAN_COORDINATE))
            .map(PeerTable.PeerReport::name)
            .toList();
    String detail =
        "this volume does not match the membership at " + evidence.getLatest().position();
    return coordinators.isEmpty()
        ? new RecoveryObstacle(
            RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES,
            evidence.listMembers(seat -> !seat.isWitness()),
            detail + ", and no matching volume has reported")
        : new RecoveryObstacle(RecoveryObstacle.Kind.YIELDING, coordinators, detail);
  }
}
