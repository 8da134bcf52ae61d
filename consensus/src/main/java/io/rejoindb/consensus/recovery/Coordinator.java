package io.rejoindb.consensus.recovery;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Divergence;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.RequiredLog;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.rejoin.Announcer;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives a recovery: Probe, Prepare, then M. Reports only choose the moment and the participants.
 * Safety rests on Prepare, in which each participant checks the coordinator's log against its own.
 */
public final class Coordinator {
  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final LeaderContact leaderContact;
  private final Messenger messenger;
  private final EventEmitter events;
  private final ReplicatedLog log;
  private final Announcer announcer;
  private final Assessor assessor;
  private final ObserverReports observerReports;
  private final ForcedRecovery forcedRecovery;
  private final RetrySchedule retries;
  private final Consumer<Membership> onPrepared;
  private @Nullable ProbeRound probe;
  private @Nullable PrepareRound prepare;
  private @Nullable RecoveryObstacle obstacle;

  public Coordinator(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      LeaderContact leaderContact,
      Messenger messenger,
      EventEmitter events,
      ReplicatedLog log,
      Announcer announcer,
      Assessor assessor,
      ObserverReports observerReports,
      ForcedRecovery forcedRecovery,
      Consumer<Membership> onPrepared) {
    this.state = state;
    this.timers = timers;
    this.peers = peers;
    this.leaderContact = leaderContact;
    this.messenger = messenger;
    this.events = events;
    this.log = log;
    this.announcer = announcer;
    this.assessor = assessor;
    this.observerReports = observerReports;
    this.forcedRecovery = forcedRecovery;
    this.retries = new RetrySchedule(timers);
    this.onPrepared = onPrepared;
    state.addRoleListener(_ -> cancelRound());
  }

  public boolean isPreparing() {
    return prepare != null;
  }

  public @Nullable RecoveryObstacle getObstacle() {
    return obstacle;
  }

  /** Returns whether the current reports would suffice for a recovery after the witness delay. */
  public boolean canRecover() {
    Evidence evidence = gatherEvidence();
    return evidence != null
        && RecoveryConditions.findObstacle(evidence, true) == null
        && RecoveryConditions.findDamageObstacle(evidence) == null;
  }

  public RequestResult forceRecover(List<RequiredLog> requiredLogs) {
    if (!log.hasStore()) {
      return RequestResult.reject(
          state.getName()
              + " has no open store; restart it on its volume, which keeps the store after a read"
              + " error. Only if this refusal then persists, start it on an empty volume");
    }
    if (log.findLatestMembership() == null) {
      return forcedRecovery.copyOnlyLog(peers.listRecentReports());
    }
    Evidence evidence = gatherEvidence();
    return evidence == null
        ? RequestResult.reject(state.getName() + " has no log to recover from")
        : forcedRecovery.start(evidence, requiredLogs);
  }

  public void onPromise(Peer peer, Term term, Message.Promise promise) {
    if (prepare != null) {
      prepare.onPromise(peer, term, promise.report());
    }
  }

  public void tick() {
    Divergence divergence = state.findDivergence();
    if (leaderContact.hasLeader()) {
      cancelRound();
      assessor.onLeaderHeard();
      forcedRecovery.finish();
      obstacle = null;
      state.setAwaitedMembers(List.of());
      retries.resetFailureCount();
    } else if (prepare != null) {
      continuePrepare(prepare);
    } else if (divergence != null) {
      setObstacle(
          new RecoveryObstacle(RecoveryObstacle.Kind.DIVERGED, List.of(), divergence.evidence()));
    } else if (leaderContact.permitsRecovery()) {
      assess();
    }
  }

  private @Nullable Evidence gatherEvidence() {
    History history = state.getHistory();
    MembershipEntry latest = log.findLatestMembership();
    if (history == null
        || latest == null
        || log.isInstalling()
        || latest.membership().findSeat(state.getName()) == null) {
      return null;
    }
    Report own = announcer.createReport();
    return own.hasHistory(history) && own.generation().equals(state.getGeneration())
        ? new Evidence(
            history,
            latest,
            new PeerTable.PeerReport(state.getSelf(), own),
            peers.listRecentReports())
        : null;
  }

  private void assess() {
    Evidence evidence = gatherEvidence();
    if (evidence == null) {
      probe = null;
      setObstacle(
          log.findLatestMembership() == null
              ? new RecoveryObstacle(
                  RecoveryObstacle.Kind.NO_MEMBERSHIP, List.of(), "the volume holds no membership")
              : new RecoveryObstacle(
                  RecoveryObstacle.Kind.YIELDING,
                  List.of(),
                  "this process has no seat, or is writing to its volume"));
      return;
    }
    if (forcedRecovery.cancelIfObsolete(evidence)) {
      return;
    }
    RecoveryObstacle found =
        forcedRecovery.isActive()
            ? forcedRecovery.findObstacle(
                evidence, observerReports.getHighestOtherEpoch(evidence.getHistory().id()))
            : assessor.findObstacle(evidence);
    if (found == null && state.isStorageStalled()) {
      found =
          new RecoveryObstacle(
              RecoveryObstacle.Kind.YIELDING,
              List.of(),
              "the volume of " + state.getName() + " is stalled");
    }
    if (found == null && isYielding()) {
      retries.staggerRetry();
    }
    setObstacle(found != null ? found : describeProgress());
    if (found != null || state.isLeaving()) {
      probe = null;
    } else if (retries.isRoundDue()) {
      // Each request to the observers belongs to a round, so the first quorum of answers suffices.
      continueProbe(
          probe == null || observerReports.isRetryDue() ? startProbe(evidence) : probe, evidence);
    }
  }

  private RecoveryObstacle describeProgress() {
    return requireNonNullElse(
        observerReports.findQuorumObstacle(),
        new RecoveryObstacle(
            RecoveryObstacle.Kind.IN_PROGRESS, List.of(), "this member coordinates the recovery"));
  }

  private ProbeRound startProbe(Evidence evidence) {
    ProbeRound round = new ProbeRound(timers, peers, announcer, retries.getRoundTimeout());
    probe = round;
    if (evidence.hasProvenVoterInEveryQuorum() && !forcedRecovery.isActive()) {
      observerReports.fetchFromQuorum(round::recordObserverQuorum);
    } else {
      observerReports.fetchWatermarks(round::recordObserverQuorum);
    }
    return round;
  }

  private void continueProbe(ProbeRound round, Evidence evidence) {
    if (round.isComplete(evidence) && !observerReports.needsOtherCoordinator()) {
      forcedRecovery.saveHistory();
      prepare =
          new PrepareRound(
              state, timers, peers, messenger, events, evidence, retries.getRoundTimeout());
      assessor.onPrepareStarted();
    } else if (round.hasTimedOut() && !observerReports.isRequestPending()) {
      failRound();
    } else {
      round.sendProbesIfDue();
    }
  }

  private void continuePrepare(PrepareRound round) {
    if (round.isComplete()) {
      cancelRound();
      appendMembership(round);
    } else if (round.hasFailed()) {
      failRound();
    } else {
      round.sendPrepares();
    }
  }

  private void appendMembership(PrepareRound round) {
    Evidence evidence = round.getEvidence();
    checkInvariant(
        log.getLastPosition().equals(evidence.getOwn().report().lastPosition()),
        "the log is the one that was prepared",
        log.getLastPosition());
    boolean forced = forcedRecovery.isActive();
    forcedRecovery.finish();
    Membership membership =
        forced
            ? RecoveryMembership.createForced(evidence, round::getNewGeneration)
            : new RecoveryMembership(evidence).create(round::getNewGeneration);
    if (!forced) {
      emitStandIns(evidence, membership);
    }
    events.emitEvent(
        ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED,
        "at " + log.getNextPosition() + ": " + membership);
    onPrepared.accept(membership.markRemovableWitnesses(log.getFormat(), timers.getTiming()));
  }

  private void emitStandIns(Evidence evidence, Membership membership) {
    if (!SuspendedSeats.canReplaceSilentVoters(evidence)) {
      evidence
          .listMissingMembers()
          .forEach(name ->
              events.emitEvent(
                  ReplicaEvent.Kind.RECOVERY_USED_WITNESS,
                  name,
                  "a witness stood in for its report"));
      evidence
          .listMembersWithUnseenVolume()
          .forEach(name ->
              events.emitEvent(
                  ReplicaEvent.Kind.RECOVERY_SKIPPED_VOLUME,
                  name,
                  "a witness showed that its own volume has no later write"));
    }
    evidence
        .listMembers(evidence::isDeclaredLost)
        .forEach(name ->
            events.emitEvent(
                ReplicaEvent.Kind.RECOVERY_USED_DECLARATION,
                name,
                "declare-lost stood in for its volume"));
    evidence
        .listMembers(evidence::isDonated)
        .forEach(name ->
            events.emitEvent(
                ReplicaEvent.Kind.RECOVERY_USED_DONOR,
                name,
                "a donor of its volume stood in for its report"));
    evidence
        .listMembers(
            seat -> !seat.isAbsent() && requireNonNull(membership.findSeat(seat.name())).isAbsent())
        .forEach(name ->
            events.emitEvent(
                ReplicaEvent.Kind.MARKED_ABSENT,
                name,
                "the witness is silent, and no data voter is spare"));
    membership.seats().stream()
        .filter(Seat::isPlaceholder)
        .forEach(seat ->
            events.emitEvent(
                ReplicaEvent.Kind.RECOVERY_USED_PLACEHOLDER,
                seat.name(),
                "its seat is a placeholder"));
  }

  private void failRound() {
    cancelRound();
    retries.recordFailure();
  }

  private boolean isYielding() {
    return obstacle != null && obstacle.kind() == RecoveryObstacle.Kind.YIELDING;
  }

  private void cancelRound() {
    probe = null;
    prepare = null;
  }

  private void setObstacle(RecoveryObstacle found) {
    boolean changed =
        obstacle == null
            || obstacle.kind() != found.kind()
            || !obstacle.members().equals(found.members());
    obstacle = found;
    boolean awaitsMembers =
        found.kind() == RecoveryObstacle.Kind.WAITING_FOR_MEMBERS
            || (found.kind() == RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS
                && !forcedRecovery.isActive());
    state.setAwaitedMembers(awaitsMembers ? found.members() : List.of());
    if (changed
        && found.kind() != RecoveryObstacle.Kind.IN_PROGRESS
        && found.kind() != RecoveryObstacle.Kind.YIELDING) {
      events.emitEvent(ReplicaEvent.Kind.RECOVERY_WAITING, found.detail());
    }
  }
}
