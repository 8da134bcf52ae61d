package io.rejoindb.consensus.election;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.state.ReplicaContext;

/** Answers vote requests. Data members and witnesses vote alike. */
public final class Ballot {
  private final ReplicaContext context;
  private final LogView log;
  private final AdmissionState admissionState;

  public Ballot(ReplicaContext context, LogView log, AdmissionState admissionState) {
    this.context = context;
    this.log = log;
    this.admissionState = admissionState;
  }

  /** Answers {@code request}, and returns whether it was granted. */
  public boolean onVoteRequest(
      Peer candidate, GenerationId generation, Message.VoteRequest request) {
    if (!admissionState.isProven()) {
      return false;
    }
    boolean upToDate = !log.getLastPosition().isAfter(request.lastPosition());
    if (request.preVote()) {
      boolean granted =
          upToDate
              && request.term().isAfter(context.getTerm())
              && !context.leaderContact.hasLeader();
      context.send(candidate, new Message.VoteResponse(true, request.term(), granted));
      return granted;
    }
    if (!upToDate || !isVoteAvailable(request.term(), generation)) {
      context.observeTerm(request.term());
      context.send(candidate, new Message.VoteResponse(false, request.term(), false));
      return false;
    }
    context.voteFor(request.term(), generation);
    context.writes.runWhenDurable(() -> {
      // A later term may have come with a new generation, for which this vote was not given.
      if (context.getTerm().equals(request.term())) {
        context.send(candidate, new Message.VoteResponse(false, request.term(), true));
      }
    });
    return true;
  }

  private boolean isVoteAvailable(Term term, GenerationId candidate) {
    GenerationId votedFor = context.state.getCurrent().votedFor();
    return term.isAfter(context.getTerm())
        || (term.equals(context.getTerm()) && (votedFor == null || votedFor.equals(candidate)));
  }
}
