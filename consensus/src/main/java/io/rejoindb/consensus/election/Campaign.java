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
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Starts elections when no leader is heard, and counts their votes. */
public final class Campaign {
  private static final int MAX_BACKOFF_EXPONENT = 4;

  private final ReplicaState state;
  private final Timers timers;
  private final Timer staggerTimer;
  private final PeerTable peers;
  private final LeaderContact leaderContact;
  private final Messenger messenger;
  private final EventEmitter events;

  private final Timing timing;
  private final ReplicatedLog log;
  private final AdmissionState admissionState;
  private final CandidateOrder order;
  private final BooleanSupplier isHandoverOverdue;
  private final Runnable onElected;

  /** The members that granted a pre-vote for the next term; null while none is requested. */
  private @Nullable Set<MemberName> preVotes;

  /** The members that voted for this process in the current term; null unless it is a candidate. */
  private @Nullable Set<MemberName> votes;

  private final Set<MemberName> refusals = new HashSet<>();
  private final Timer retryTimer;
  private final Timer handoverRequestTimer;
  private int attemptCount;
  private boolean wasLastLeader;

  public Campaign(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      LeaderContact leaderContact,
      Messenger messenger,
      EventEmitter events,
      ReplicatedLog log,
      AdmissionState admissionState,
      CandidateOrder order,
      BooleanSupplier isHandoverOverdue,
      Runnable onElected) {
    this.state = state;
    this.timers = timers;
    this.staggerTimer = timers.createTimer();
    this.retryTimer = timers.createTimer();
    this.handoverRequestTimer = timers.createTimer();
    this.peers = peers;
    this.leaderContact = leaderContact;
    this.messenger = messenger;
    this.events = events;

    this.timing = timers.getTiming();
    this.log = log;
    this.admissionState = admissionState;
    this.order = order;
    this.isHandoverOverdue = isHandoverOverdue;
    this.onElected = onElected;
    state.addRoleListener(_ -> cancel());
  }

  public void tick() {
    if (acceptsLeader()) {
      cancel();
      attemptCount = 0;
      wasLastLeader = state.isLeader();
      retryTimer.cancel();
    } else if (canCampaign() && !mayBeUnableToReceive()) {
      staggerTimer.setDeadline(leaderContact.getLossTime() + order.computeDelay(getMembership()));
      if (retryTimer.isRunning() || staggerTimer.isRunning()) {
        return;
      }
      retryTimer.extend(drawRetryDelay());
      attemptCount++;
      preVotes = new HashSet<>(Set.of(state.getName()));
      messenger.broadcast(createPreVoteRequest());
    }
  }

  /**
   * Asks a degraded leader to hand over, if this is its standby. The request is a pre-vote that
   * goes to nobody else. A campaign would often fail, because the leader's entries reach the voters
   * first.
   */
  public void requestHandover() {
    Peer leader = leaderContact.findLeader();
    if (leader != null
        && leaderContact.isStandby(state.getSelf())
        && !handoverRequestTimer.isRunning()
        && canCampaign()) {
      handoverRequestTimer.start(timing.electionTimeout());
      messenger.send(leader, createPreVoteRequest());
    }
  }

  /**
   * Asks {@code sender} again if it may have refused the pre-vote because it still had a leader.
   */
  public void onReport(Peer sender, Report report) {
    if (preVotes != null && report.leader() == null && !preVotes.contains(sender.name())) {
      messenger.send(sender, createPreVoteRequest());
    }
  }

  /**
   * The pre-votes of a former leader that receives nothing would only postpone the other
   * candidates.
   */
  private boolean mayBeUnableToReceive() {
    return wasLastLeader
        && !peers.hasHeardAnyPeerSince(leaderContact.getLossTime() - timing.electionTimeout());
  }

  private Message.VoteRequest createPreVoteRequest() {
    return new Message.VoteRequest(true, state.getTerm().next(), log.getLastPosition());
  }

  /** Leaves the candidate that this process supports time to win. */
  public void onVoteGranted(Peer candidate, Message.VoteRequest request) {
    // Of two equal candidates that ask each other at once, exactly one goes on.
    if (request.lastPosition().isAfter(log.getLastPosition()) || order.winsTie(candidate)) {
      preVotes = null;
    } else if (request.preVote() && leaderContact.isStandby(state.getSelf())) {
      return;
    }
    retryTimer.extend(request.preVote() ? timing.heartbeatInterval() : timing.electionTimeout());
  }

  public void onTimeoutNow(Term term) {
    if (term.equals(state.getTerm()) && canCampaign()) {
      startElection("the leader handed over");
    }
  }

  public void onVoteResponse(Peer voter, Envelope envelope, Message.VoteResponse response) {
    if (!response.granted()) {
      state.observeTerm(envelope.term());
      if (votes != null && !response.preVote() && response.term().equals(state.getTerm())) {
        onRefusal(voter);
      }
      return;
    }
    Set<MemberName> granted = response.preVote() ? preVotes : votes;
    Term expectedTerm = response.preVote() ? state.getTerm().next() : state.getTerm();
    if (granted == null
        || !response.term().equals(expectedTerm)
        || !getMembership().isVoter(voter.name(), envelope.generation())) {
      return;
    }
    granted.add(voter.name());
    if (!response.preVote()) {
      countVotes();
    } else if (isQuorum(granted) && canCampaign() && !acceptsLeader()) {
      startElection(
          leaderContact.hasLeader()
              ? "the leader is degraded and does not hand over"
              : "no leader was heard");
    }
  }

  /** Retries soon if the vote is split: the connected members that have not refused are too few. */
  private void onRefusal(Peer voter) {
    refusals.add(voter.name());
    Set<MemberName> undecided = new HashSet<>(Set.of(state.getName()));
    peers.getConnectedPeers().forEach(peer -> undecided.add(peer.name()));
    undecided.removeAll(refusals);
    if (!isQuorum(undecided)) {
      retryTimer.cancel();
      retryTimer.extend(drawRetryDelay());
    }
  }

  private void startElection(String reason) {
    state.becomeCandidate();
    events.emitEvent(ReplicaEvent.Kind.ELECTION_STARTED, "term " + state.getTerm() + ": " + reason);
    // Votes wait for the voters' disks, so only a refusal is a reason to retry early.
    retryTimer.extend(timing.electionTimeout() + 2 * drawRetryDelay());
    refusals.clear();
    Set<MemberName> termVotes = new HashSet<>();
    votes = termVotes;
    messenger.broadcast(new Message.VoteRequest(false, state.getTerm(), log.getLastPosition()));
    state
        .getWrites()
        .runWhenDurable(() -> {
          termVotes.add(state.getName());
          countVotes();
        });
  }

  private void countVotes() {
    if (votes != null
        && votes.contains(state.getName())
        && isQuorum(votes)
        && !leaderContact.hasLeader()) {
      cancel();
      onElected.run();
    }
  }

  private boolean isQuorum(Set<MemberName> granted) {
    return Quorum.isReached(getMembership(), seat -> granted.contains(seat.name()));
  }

  private boolean acceptsLeader() {
    return leaderContact.hasLeader()
        && !(leaderContact.isStandby(state.getSelf())
            && !state.isLeader()
            && isHandoverOverdue.getAsBoolean());
  }

  private boolean canCampaign() {
    return state.findDivergence() == null
        && admissionState.isProven()
        && log.hasStore()
        && !state.isLeaving()
        && !state.isStorageStalled();
  }

  private long drawRetryDelay() {
    return timers.drawBackoff(
        (timing.heartbeatInterval() / 2) << Math.min(attemptCount, MAX_BACKOFF_EXPONENT));
  }

  private Membership getMembership() {
    return requireNonNull(log.findLatestMembership()).membership();
  }

  private void cancel() {
    preVotes = null;
    votes = null;
  }
}
