package io.rejoindb.consensus.leader;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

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
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProposalTracker;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.FollowerStatus;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Owns the {@link Leader} while there is one, and the sessions in which it serves clients. */
public final class Leadership {

  private final ReplicaState state;
  private final Timers timers;
  private final EventEmitter events;
  private final ReplicaListener listener;
  private final Timing timing;
  private final ReplicatedLog log;
  private final AdmissionState admissionState;
  private final Supplier<Leader> leaderFactory;
  private final ProposalTracker proposals;
  private @Nullable Leader leader;
  private @Nullable ServingSession session;
  private long sessionCount;
  private @Nullable Peer successor;
  private final Timer successorTimer;

  public Leadership(
      ReplicaState state,
      Timers timers,
      EventEmitter events,
      ReplicaListener listener,
      ReplicatedLog log,
      AdmissionState admissionState,
      Supplier<Leader> leaderFactory) {
    this.state = state;
    this.timers = timers;
    this.successorTimer = timers.createTimer();
    this.events = events;
    this.listener = listener;
    this.timing = timers.getTiming();
    this.log = log;
    this.admissionState = admissionState;
    this.leaderFactory = leaderFactory;
    this.proposals = new ProposalTracker(state, timers, log);
    state.addRoleListener(this::onRoleEnded);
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

  public boolean isServing(ServingSession callerSession) {
    return callerSession.equals(session);
  }

  @Nullable ServingSession findSession() {
    return session;
  }

  /** Returns the process that this one has just handed over to, and which may not lead yet. */
  public @Nullable Peer findSuccessor() {
    return successorTimer.isRunning() ? successor : null;
  }

  public @Nullable Peer findStandby() {
    Progress standby = leader == null ? null : leader.getHandover().getSelector().findStandby();
    return standby == null ? null : standby.getPeer();
  }

  public void setPreferredStandby(@Nullable MemberName name) {
    if (leader != null) {
      leader.getHandover().getSelector().setPreferredName(name);
    }
  }

  public List<MemberName> listBalancingTargets() {
    return leader == null ? List.of() : leader.getHandover().getSelector().listBalancingTargets();
  }

  public void startAfterElection() {
    start(DataEntry.createEmpty(log.getNextPosition()), "won the election");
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
    state.becomeLeader();
    leader = leaderFactory.get();
    events.emitEvent(ReplicaEvent.Kind.BECAME_LEADER, "term " + state.getTerm() + ": " + reason);
  }

  private void onRoleEnded(String reason) {
    Leader former = leader;
    successor =
        former == null
            ? null
            : former.getHandover().findCampaigningTarget(state.getCurrent().votedFor());
    if (former != null) {
      leader = null;
      successorTimer.start(timing.electionTimeout());
      endSession();
      former.close();
      proposals.onLeadershipEnded(former.getTerm());

      events.emitEvent(
          ReplicaEvent.Kind.STEPPED_DOWN, "from term " + former.getTerm() + ": " + reason);
    }
    proposals.flush();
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
    state.observeTerm(envelope.term());
    if (leader != null && envelope.term().equals(leader.getTerm())) {
      leader.onAppendResponse(peer, envelope.generation(), response);
    }
  }

  public boolean isSendingLargeEntry(Peer peer) {
    Progress progress = leader == null ? null : leader.getFollowers().findProgress(peer);
    return progress != null && progress.isReceivingLargeEntry();
  }

  public RequestResult transferLeadership(@Nullable MemberName target) {
    if (leader == null) {
      return rejectAsFollower();
    }
    return state.getName().equals(target)
        ? RequestResult.accept(target + " leads already")
        : leader.getHandover().start(target, "it was requested");
  }

  public RequestResult replaceMember(MemberName oldName, MemberName newName) {
    return leader == null
        ? rejectAsFollower()
        : leader.getPlanner().replaceMember(oldName, newName);
  }

  private RequestResult rejectAsFollower() {
    return RequestResult.reject(state.getName() + " is not the leader");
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

  public void tick() {
    // A session starts only when the whole log is committed. Starting it first keeps the membership
    // changes that remove the former leader from delaying it by one commit each.
    updateSession();
    if (leader != null && !leader.tick()) {
      state.becomeFollower("no quorum answers");
    }
  }

  /**
   * Steps down if voters that store nothing keep this leader from admitting their replacements.
   *
   * @param canRecover whether the current reports suffice for a recovery
   */
  public void abandonStalledQuorum(BooleanSupplier canRecover) {
    List<MemberName> blockingVoters =
        leader == null ? List.of() : leader.listBlockingVoters(canRecover);
    if (!blockingVoters.isEmpty()) {
      state.becomeFollower(
          "no member can be admitted while " + blockingVoters + " acknowledge no entries");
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
      state.becomeFollower(
          "the recovery has not committed, and is repeated to include " + unpreparedVoters);
    }
  }

  /** Sends what the pass has caused, and returns up to where no follower needs cached entries. */
  public LogIndex flush() {
    updateSession();
    return leader == null ? log.getLastIndex() : leader.flush();
  }

  private void updateSession() {
    if (leader == null || leader.getHandover().isServingSuspended() || !leader.hasLiveQuorum()) {
      endSession();
    } else if (session == null
        && leader.hasCommitted()
        && log.getCommitIndex().equals(log.getLastIndex())
        && admissionState.isProven()) {
      session =
          new ServingSession(
              ++sessionCount,
              requireNonNull(state.getHistory()),
              leader.getTerm(),
              log.getLastIndex());
      listener.onServingStarted(session);
      timers.requestTick();
    }
  }

  private void endSession() {
    if (session != null) {
      session = null;
      listener.onServingStopped();
      timers.requestTick();
    }
  }
}
