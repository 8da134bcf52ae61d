package io.rejoindb.consensus.election;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Starts elections when no leader is heard, and counts their votes. */
public final class Campaign {
  private static final int MAX_BACKOFF_EXPONENT = 4;

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final AdmissionState admissionState;
  private final BooleanSupplier isWarm;
  private final Runnable onElected;

  /** The members that granted a pre-vote for the next term; null while none is requested. */
  private @Nullable Set<MemberName> preVotes;

  /** The members that voted for this process in the current term; null unless it is a candidate. */
  private @Nullable Set<MemberName> votes;

  private final Set<MemberName> refusals = new HashSet<>();
  private long retryTime = Timers.LONG_AGO;
  private int attemptCount;
  private boolean wasLastLeader;

  public Campaign(
      ReplicaContext context,
      ReplicatedLog log,
      AdmissionState admissionState,
      BooleanSupplier isWarm,
      Runnable onElected) {
    this.context = context;
    this.log = log;
    this.admissionState = admissionState;
    this.isWarm = isWarm;
    this.onElected = onElected;
    context.addRoleReset(this::cancel);
  }

  public void review() {
    if (context.leaderContact.hasLeader()) {
      cancel();
      attemptCount = 0;
      wasLastLeader = context.leaderContact.isSelfLeading();
      retryTime = Timers.LONG_AGO;
    } else if (canCampaign()
        && !mayBeUnableToReceive()
        && context.timers.isDue(
            Math.max(retryTime, context.leaderContact.getLossTime() + getStagger()))) {
      postponeBy(drawRetryDelay());
      attemptCount++;
      preVotes = new HashSet<>(Set.of(context.getName()));
      context.broadcast(createPreVoteRequest());
    }
  }

  /**
   * Asks {@code sender} again if it may have refused the pre-vote because it still had a leader.
   */
  public void onReport(Peer sender, Report report) {
    if (preVotes != null && report.leader() == null && !preVotes.contains(sender.name())) {
      context.send(sender, createPreVoteRequest());
    }
  }

  /**
   * The pre-votes of a former leader that receives nothing would only postpone the other
   * candidates.
   */
  private boolean mayBeUnableToReceive() {
    return wasLastLeader
        && !context.peers.hasHeardAnyPeerSince(
            context.leaderContact.getLossTime() - context.timing.electionTimeout());
  }

  private Message.VoteRequest createPreVoteRequest() {
    return new Message.VoteRequest(true, context.getTerm().next(), log.getLastPosition());
  }

  /** Leaves the candidate that this process supports time to win. */
  public void onVoteGranted(Peer candidate, Message.VoteRequest request) {
    // Of two equal candidates that ask each other at once, exactly one goes on.
    if (request.lastPosition().isAfter(log.getLastPosition())
        || candidate.name().compareTo(context.getName()) < 0) {
      preVotes = null;
    }
    postponeBy(
        request.preVote() ? context.timing.heartbeatInterval() : context.timing.electionTimeout());
  }

  public void onTimeoutNow(Term term) {
    if (term.equals(context.getTerm()) && canCampaign()) {
      startElection("the leader handed over");
    }
  }

  public void onVoteResponse(Peer voter, Envelope envelope, Message.VoteResponse response) {
    if (!response.granted()) {
      context.observeTerm(envelope.term());
      if (votes != null && !response.preVote() && response.term().equals(context.getTerm())) {
        onRefusal(voter);
      }
      return;
    }
    Set<MemberName> granted = response.preVote() ? preVotes : votes;
    Term expectedTerm = response.preVote() ? context.getTerm().next() : context.getTerm();
    if (granted == null
        || !response.term().equals(expectedTerm)
        || !getMembership().isVoter(voter.name(), envelope.generation())) {
      return;
    }
    granted.add(voter.name());
    if (!response.preVote()) {
      countVotes();
    } else if (isQuorum(granted) && canCampaign() && !context.leaderContact.hasLeader()) {
      startElection("no leader was heard");
    }
  }

  /** Retries soon if the vote is split: the connected members that have not refused are too few. */
  private void onRefusal(Peer voter) {
    refusals.add(voter.name());
    Set<MemberName> undecided = new HashSet<>(Set.of(context.getName()));
    context.peers.getConnectedPeers().forEach(peer -> undecided.add(peer.name()));
    undecided.removeAll(refusals);
    if (!isQuorum(undecided)) {
      retryTime = Timers.LONG_AGO;
      postponeBy(drawRetryDelay());
    }
  }

  private void startElection(String reason) {
    context.voteFor(context.getTerm().next(), context.getGeneration());
    context.emitEvent(
        ReplicaEvent.Kind.ELECTION_STARTED, "term " + context.getTerm() + ": " + reason);
    // Votes wait for the voters' disks, so only a refusal is a reason to retry early.
    postponeBy(context.timing.electionTimeout() + 2 * drawRetryDelay());
    refusals.clear();
    Set<MemberName> termVotes = new HashSet<>();
    votes = termVotes;
    context.broadcast(new Message.VoteRequest(false, context.getTerm(), log.getLastPosition()));
    context.writes.runWhenDurable(() -> {
      termVotes.add(context.getName());
      countVotes();
    });
  }

  private void countVotes() {
    if (votes != null
        && votes.contains(context.getName())
        && isQuorum(votes)
        && !context.leaderContact.hasLeader()) {
      cancel();
      onElected.run();
    }
  }

  private boolean isQuorum(Set<MemberName> granted) {
    return Quorum.isReached(getMembership(), seat -> granted.contains(seat.name()));
  }

  private boolean canCampaign() {
    return admissionState.isProven()
        && log.hasStore()
        && !context.isLeaving()
        && !context.isStorageStalled();
  }

  /** Returns a delay that differs by member, so that one candidate usually wins unopposed. */
  private long getStagger() {
    Membership membership = getMembership();
    Seat ownSeat = requireNonNull(membership.findSeat(context.getName()));
    Comparator<Seat> order =
        Comparator.comparingInt(context::countLeadersAt)
            .thenComparingInt(seat -> context.getRank(membership, seat));
    int earlierCandidateCount =
        membership.countSeats(
            seat -> isPossibleCandidate(seat) && order.compare(seat, ownSeat) < 0);
    return (earlierCandidateCount + (isWarm.getAsBoolean() ? 0 : 2))
        * context.timing.heartbeatInterval()
        / 8;
  }

  private boolean isPossibleCandidate(Seat seat) {
    return seat.isVoter()
        && !seat.isWitness()
        && context.peers.getConnectedPeers().stream()
            .anyMatch(peer -> peer.name().equals(seat.name()));
  }

  private long drawRetryDelay() {
    return context.drawBackoff(
        (context.timing.heartbeatInterval() / 2) << Math.min(attemptCount, MAX_BACKOFF_EXPONENT));
  }

  private void postponeBy(long delay) {
    retryTime = Math.max(retryTime, context.timers.now() + delay);
    context.timers.scheduleReview(retryTime);
  }

  private Membership getMembership() {
    return requireNonNull(log.findLatestMembership()).membership();
  }

  private void cancel() {
    preVotes = null;
    votes = null;
  }
}
