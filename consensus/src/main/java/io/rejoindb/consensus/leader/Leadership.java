package io.rejoindb.consensus.leader;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.clock.LocalClock;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.replication.ProposalTracker;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.status.FollowerStatus;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Owns the {@link Leader} while there is one, and the sessions in which it serves clients. */
public final class Leadership {
  private static final byte[] EMPTY_PAYLOAD = {};

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final AdmissionState admissionState;
  private final LocalClock clock;
  private final ProposalTracker proposals;
  private @Nullable Leader leader;
  private @Nullable ServingSession session;
  private long sessionCount;
  private @Nullable Peer successor;
  private long successorDeadline;

  public Leadership(
      ReplicaContext context, ReplicatedLog log, AdmissionState admissionState, LocalClock clock) {
    this.context = context;
    this.log = log;
    this.admissionState = admissionState;
    this.clock = clock;
    this.proposals = new ProposalTracker(context, log);
    context.addRoleReset(() ->
        stepDown(
            context.isStopped()
                ? "the process stops"
                : "term " + context.getTerm() + " has begun"));
    context.addRoleReset(proposals::flush);
  }

  public boolean isLeading() {
    return leader != null;
  }

  /** Returns whether this process still leads its term although no quorum answers. */
  public boolean isQuorumSilent() {
    return leader != null && !leader.hasLiveQuorum();
  }

  public boolean isServing() {
    return session != null;
  }

  /** Returns the process that this one has just handed over to, and which may not lead yet. */
  public @Nullable Peer findSuccessor() {
    return successor == null || context.timers.isDue(successorDeadline) ? null : successor;
  }

  public void startAfterElection() {
    start(new DataEntry(log.getNextPosition(), EMPTY_PAYLOAD), "won the election");
  }

  public void startAfterRecovery(Membership membership) {
    start(new MembershipEntry(log.getNextPosition(), membership), "coordinated the recovery");
  }

  private void start(LogEntry firstEntry, String reason) {
    checkInvariant(
        leader == null && firstEntry.position().term().isAfter(log.getLastPosition().term()),
        "a term has one leader",
        firstEntry);
    log.append(List.of(firstEntry));
    leader = new Leader(context, log, clock);
    context.leaderContact.recordContact(context.getSelf());
    context.emitEvent(ReplicaEvent.Kind.BECAME_LEADER, "term " + context.getTerm() + ": " + reason);
  }

  private void stepDown(String reason) {
    Leader former = leader;
    successor = former == null ? null : former.getHandover().findCampaigningTarget();
    if (former != null) {
      leader = null;
      successorDeadline = context.timers.now() + context.timing.electionTimeout();
      endSession();
      former.close();
      proposals.onLeadershipEnded(former.getTerm());
      context.leaderContact.clearLeader();
      context.emitEvent(
          ReplicaEvent.Kind.STEPPED_DOWN, "from term " + former.getTerm() + ": " + reason);
    }
  }

  public void propose(ServingSession callerSession, byte[] payload, ProposalCallback callback) {
    if (leader == null || !callerSession.equals(session)) {
      callback.onNotApplied();
      return;
    }
    LogPosition position = log.getNextPosition();
    leader.appendProposal(new DataEntry(position, payload));
    proposals.add(position, callback);
  }

  public void confirmRead(ServingSession callerSession, ReadCallback callback) {
    if (leader != null && callerSession.equals(session)) {
      leader.getReads().add(log.getCommitIndex(), callback);
    } else {
      callback.onRejected();
    }
  }

  public void onAppendResponse(Peer peer, Envelope envelope, Message.AppendResponse response) {
    context.observeTerm(envelope.term());
    if (leader != null && envelope.term().equals(leader.getTerm())) {
      leader.onAppendResponse(peer, envelope.generation(), response);
    }
  }

  public RequestResult transferLeadership(@Nullable MemberName target) {
    if (leader == null) {
      return rejectAsFollower();
    }
    return context.getName().equals(target)
        ? RequestResult.accept(target + " leads already")
        : leader.getHandover().start(target, "it was requested");
  }

  public RequestResult replaceMember(MemberName oldName, MemberName newName) {
    return leader == null
        ? rejectAsFollower()
        : leader.getPlanner().replaceMember(oldName, newName);
  }

  private RequestResult rejectAsFollower() {
    return RequestResult.reject(context.getName() + " is not the leader");
  }

  public List<FollowerStatus> describeFollowers() {
    return leader == null ? List.of() : leader.getFollowers().describeFollowers();
  }

  /** Commits what a quorum holds, and tells the proposers. */
  public void advanceCommitIndex() {
    if (leader != null) {
      leader.advanceCommitIndex();
    }
    proposals.flush();
  }

  public void review() {
    // A session starts only when the whole log is committed. Starting it first keeps the membership
    // changes that remove the former leader from delaying it by one commit each.
    updateSession();
    if (leader != null && !leader.review()) {
      stepDown("no quorum answers");
    }
  }

  /**
   * Steps down if another recovery would commit without the voters that delay this term's.
   *
   * @param canRecover whether the current reports suffice for another recovery
   */
  public void abandonStalledRecovery(BooleanSupplier canRecover) {
    List<MemberName> unpreparedVoters = leader == null ? List.of() : leader.listUnpreparedVoters();
    if (!unpreparedVoters.isEmpty() && canRecover.getAsBoolean()) {
      stepDown("the recovery has not committed, and is repeated to include " + unpreparedVoters);
    }
  }

  /** Sends what the pass has caused, and returns up to where no follower needs cached entries. */
  public LogIndex flush() {
    updateSession();
    return leader == null ? log.getLastIndex() : leader.flush();
  }

  private void updateSession() {
    if (leader == null || leader.getHandover().isActive() || !leader.hasLiveQuorum()) {
      endSession();
    } else if (session == null
        && leader.hasCommitted()
        && log.getCommitIndex().equals(log.getLastIndex())
        && admissionState.isProven()) {
      session =
          new ServingSession(
              ++sessionCount,
              requireNonNull(context.getHistory()),
              leader.getTerm(),
              log.getLastIndex());
      context.ports.listener().onServingStarted(session);
      context.timers.requestReview();
    }
  }

  private void endSession() {
    if (session != null) {
      session = null;
      context.ports.listener().onServingStopped();
      context.timers.requestReview();
    }
  }
}
