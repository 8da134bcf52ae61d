package io.rejoindb.consensus.election;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import java.util.function.BooleanSupplier;

/** Answers vote requests. Data members and witnesses vote alike. */
public final class Ballot {
  private final ReplicaState state;
  private final LeaderContact leaderContact;
  private final Messenger messenger;
  private final LogView log;
  private final AdmissionState admissionState;
  private final BooleanSupplier isLeaderDegraded;
  private final BooleanSupplier isCopyingImage;

  public Ballot(
      ReplicaState state,
      LeaderContact leaderContact,
      Messenger messenger,
      LogView log,
      AdmissionState admissionState,
      BooleanSupplier isLeaderDegraded,
      BooleanSupplier isCopyingImage) {
    this.state = state;
    this.leaderContact = leaderContact;
    this.messenger = messenger;
    this.log = log;
    this.admissionState = admissionState;
    this.isLeaderDegraded = isLeaderDegraded;
    this.isCopyingImage = isCopyingImage;
  }

  /** Answers {@code request}, and returns whether it was granted. */
  public boolean onVoteRequest(
      Peer candidate, GenerationId generation, Message.VoteRequest request) {
    if (!admissionState.isProven()) {
      return false;
    }
    boolean upToDate = !log.getLastPosition().isAfter(request.lastPosition());
    if (request.preVote()) {
      boolean isLaterTerm = request.term().isAfter(state.getTerm());
      if (isLaterTerm && leaderContact.isStandby(candidate)) {
        leaderContact.confirmSilence();
      }
      // A leader that needs this pre-vote could not commit before the copy ends. A recovery may.
      boolean granted =
          isLaterTerm
              && canSaveVote()
              && !isCopyingImage.getAsBoolean()
              && supportsElection(candidate, upToDate);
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

  /**
   * The standby may also run against a live leader that is degraded. Its log then trails that
   * leader's writes, so only the vote compares it. A witness measures nothing, and leaves the
   * decision to the data voters, of which every quorum has a majority.
   */
  private boolean supportsElection(Peer candidate, boolean upToDate) {
    if (!leaderContact.hasLeader()) {
      return upToDate;
    }
    return leaderContact.isStandby(candidate)
        && (state.getIdentity().kind() == MemberKind.WITNESS
            ? upToDate
            : isLeaderDegraded.getAsBoolean());
  }

  /** A pre-vote from a hung volume would start one term after another that nobody can win. */
  private boolean canSaveVote() {
    return !state.isStorageStalled() || state.getWrites().getOldestSubmitTime() == Timers.NEVER;
  }

  private boolean isVoteAvailable(Term term, GenerationId candidate) {
    GenerationId votedFor = state.getCurrent().votedFor();
    return term.isAfter(state.getTerm())
        || (term.equals(state.getTerm()) && (votedFor == null || votedFor.equals(candidate)));
  }
}
