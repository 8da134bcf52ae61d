package io.rejoindb.consensus.election;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.ReplicaState;

/** Answers vote requests. Data members and witnesses vote alike. */
public final class Ballot {
  private final ReplicaState state;
  private final LeaderContact leaderContact;
  private final Messenger messenger;
  private final LogView log;
  private final AdmissionState admissionState;

  public Ballot(
      ReplicaState state,
      LeaderContact leaderContact,
      Messenger messenger,
      LogView log,
      AdmissionState admissionState) {
    this.state = state;
    this.leaderContact = leaderContact;
    this.messenger = messenger;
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
          upToDate && request.term().isAfter(state.getTerm()) && !leaderContact.hasLeader();
      messenger.send(candidate, new Message.VoteResponse(true, request.term(), granted));
      return granted;
    }
    if (!upToDate || !isVoteAvailable(request.term(), generation)) {
      state.observeTerm(request.term());
      messenger.send(candidate, new Message.VoteResponse(false, request.term(), false));
      return false;
    }
    state.voteFor(request.term(), generation);
    state
        .getWrites()
        .runWhenDurable(() -> {
          // A later term may have come with a new generation, for which this vote was not given.
          if (state.getTerm().equals(request.term())) {
            messenger.send(candidate, new Message.VoteResponse(false, request.term(), true));
          }
        });
    return true;
  }

  private boolean isVoteAvailable(Term term, GenerationId candidate) {
    GenerationId votedFor = state.getCurrent().votedFor();
    return term.isAfter(state.getTerm())
        || (term.equals(state.getTerm()) && (votedFor == null || votedFor.equals(candidate)));
  }
}
