package io.rejoindb.consensus.recovery;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One Prepare: a promise and a new generation from every process whose report counts. */
final class PrepareRound {
  private final ReplicaContext context;
  private final Evidence evidence;
  private final List<PeerTable.PeerReport> participants;
  private final long deadline;
  private final Map<Peer, GenerationId> newGenerations = new HashMap<>();
  private long resendTime;

  /** Starts a round in a term above all reported, and opens the coordinator's own generation. */
  PrepareRound(ReplicaContext context, Evidence evidence, long timeout) {
    this.context = context;
    this.evidence = evidence;
    this.participants = evidence.listParticipants();
    this.deadline = context.timers.now() + timeout;
    Term highestTerm =
        evidence.getAll().stream().map(other -> other.report().term()).reduce(Term.ZERO, Term::max);
    context.promiseTerm(highestTerm.next(), null);
    GenerationId generation = context.getGeneration();
    context.writes.runWhenDurable(() -> newGenerations.put(context.getSelf(), generation));
    context.emitEvent(
        ReplicaEvent.Kind.RECOVERY_PREPARE_STARTED,
        "term "
            + context.getTerm()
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
    return context.timers.isDue(deadline)
        || listPending().stream()
            .anyMatch(other ->
                !other.equals(evidence.getOwn())
                    && !context.peers.getConnectedPeers().contains(other.peer()));
  }

  void onPromise(Peer peer, Term term, Report report) {
    // The process may have learned of its admission, and so become a zombie, since it reported.
    if (term.equals(context.getTerm())
        && !evidence.isSuperseded(new PeerTable.PeerReport(peer, report))) {
      newGenerations.put(peer, report.generation());
      context.timers.requestReview();
    }
  }

  /**
   * Sends Prepare, again at intervals: a repeat also shows a participant that the round goes on.
   */
  void sendPrepares() {
    if (newGenerations.containsKey(context.getSelf()) && context.timers.isDue(resendTime)) {
      resendTime = context.timers.now() + context.timing.heartbeatInterval();
      context.timers.scheduleReview(resendTime);
      for (PeerTable.PeerReport other : participants) {
        if (!other.equals(evidence.getOwn())) {
          context.send(
              other.peer(),
              new Message.Prepare(
                  other.report().generation(), evidence.getOwn().report().lastPosition()));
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
