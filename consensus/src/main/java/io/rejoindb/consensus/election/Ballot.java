package io.rejoindb.consensus.election;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.rejoin.Standing;
import io.rejoindb.consensus.state.ReplicaContext;

/** Answers vote requests. Data members and witnesses vote alike. */
public final class Ballot {
  private final ReplicaContext context;
  private final LogView log;
  private final Standing standing;

  public Ballot(ReplicaContext context, LogView log, Standing standing) {
    this.context = context;
    this.log = log;
    this.standing = standing;
  }

  /** Answers {@code request}, and returns whether it was granted. */
  public boolean onVoteRequest(
      Peer candidate, GenerationId generation, Message.VoteRequest request) {
    if (!standing.isProven()) {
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
    context.observeTerm(request.term());
    DurableState current = context.state.getCurrent();
    if (!upToDate
        || !request.term().equals(current.term())
        || (current.votedFor() != null && !generation.equals(current.votedFor()))) {
      context.send(candidate, new Message.VoteResponse(false, request.term(), false));
      return false;
    }
    context.state.update(current.withVote(current.term(), generation));
    context.writes.runWhenDurable(() -> {
      // A later term may have come with a new generation, for which this vote was not given.
      if (context.getTerm().equals(request.term())) {
        context.send(candidate, new Message.VoteResponse(false, request.term(), true));
      }
    });
    return true;
  }
}
