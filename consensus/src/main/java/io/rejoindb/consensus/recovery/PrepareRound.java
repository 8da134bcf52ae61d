package io.rejoindb.consensus.recovery;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One Prepare: a promise and a new generation from every process whose report counts. */
final class PrepareRound {
  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final Messenger messenger;
  private final Timing timing;
  private final Evidence evidence;
  private final List<PeerTable.PeerReport> participants;
  private final Timer roundTimer;
  private final Map<Peer, GenerationId> newGenerations = new HashMap<>();
  private final Timer resendTimer;

  /** Starts a round in a term above all reported, and opens the coordinator's own generation. */
  PrepareRound(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      Messenger messenger,
      EventEmitter events,
      Evidence evidence,
      long timeout) {
    this.state = state;
    this.timers = timers;
    this.resendTimer = timers.createTimer();
    this.peers = peers;
    this.messenger = messenger;
    this.timing = timers.getTiming();
    this.evidence = evidence;
    this.participants = evidence.listParticipants();
    this.roundTimer = timers.startTimer(timeout);
    Term highestTerm =
        evidence.getAll().stream().map(other -> other.report().term()).reduce(Term.ZERO, Term::max);
    state.becomeCoordinator(highestTerm.next());
    GenerationId generation = state.getGeneration();
    state.getWrites().runWhenDurable(() -> newGenerations.put(state.getSelf(), generation));
    events.emitEvent(
        ReplicaEvent.Kind.RECOVERY_PREPARE_STARTED,
        "term "
            + state.getTerm()
            + " under the membership at "
            + evidence.getLatest().position()
            + ", with "
            + participants.stream().map(PeerTable.PeerReport::peer).toList());
  }

  Evidence getEvidence() {
    return evidence;
  }

  GenerationId getNewGeneration(Peer peer) {
    return requireNonNull(newGenerations.get(peer));
  }

  boolean isComplete() {
    return listPending().isEmpty();
  }

  boolean hasFailed() {
    return !roundTimer.isRunning()
        || listPending().stream()
            .anyMatch(other ->
                !other.equals(evidence.getOwn())
                    && !peers.getConnectedPeers().contains(other.peer()));
  }

  void onPromise(Peer peer, Term term, Report report) {
    // The process may have learned of its admission, and so become a zombie, since it reported.
    if (term.equals(state.getTerm())
        && !evidence.isSuperseded(new PeerTable.PeerReport(peer, report))) {
      newGenerations.put(peer, report.generation());
      timers.requestTick();
    }
  }

  /**
   * Sends Prepare, again at intervals: a repeat also shows a participant that the round goes on.
   */
  void sendPrepares() {
    if (newGenerations.containsKey(state.getSelf()) && !resendTimer.isRunning()) {
      resendTimer.start(timing.heartbeatInterval());
      for (PeerTable.PeerReport other : participants) {
        if (!other.equals(evidence.getOwn())) {
          messenger.send(
              other.peer(),
              new Message.Prepare(
                  other.report().generation(),
                  evidence.getOwn().report().lastPosition(),
                  SuspendedSeats.canReplaceSilentVoters(evidence)));
        }
      }
    }
  }

  private List<PeerTable.PeerReport> listPending() {
    return participants.stream()
        .filter(other -> !newGenerations.containsKey(other.peer()))
        .toList();
  }
}
