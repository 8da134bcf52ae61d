package io.rejoindb.consensus.leader;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.membership.MembershipPlanner;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.reads.ReadRounds;
import io.rejoindb.consensus.replication.CommitThrottle;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.replication.Replicator;
import io.rejoindb.consensus.replication.SpareVoter;
import io.rejoindb.consensus.replication.WitnessReplicator;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One term of leadership, won by an election or by a recovery. */
public final class Leader {
  private final ReplicaState state;
  private final Timers timers;
  private final ReplicatedLog log;
  private final Term term;
  private final LogIndex firstIndex;
  private final Timer witnessDelayTimer;
  private final ProgressTable followers;
  private final QuorumMonitor quorumMonitor;
  private final Replicator replicator;
  private final WitnessReplicator witnessReplicator;
  private final SpareVoter spareVoter;
  private final CommitThrottle throttle;
  private final MembershipPlanner planner;
  private final ReadRounds reads;
  private final Handover handover;
  private final ClockQuorum clockQuorum;
  private final StalledQuorum stalledQuorum;
  private QuorumMonitor.State quorumState = QuorumMonitor.State.LIVE;

  /** Starts the term, whose first entry is the last one in {@code log}. */
  public Leader(
      ReplicaState state,
      Timers timers,
      ReplicatedLog log,
      ProgressTable followers,
      QuorumMonitor quorumMonitor,
      Replicator replicator,
      WitnessReplicator witnessReplicator,
      SpareVoter spareVoter,
      MembershipPlanner planner,
      Handover handover,
      ClockQuorum clockQuorum) {
    this.state = state;
    this.timers = timers;
    this.log = log;
    this.term = state.getTerm();
    this.firstIndex = log.getLastIndex();
    this.witnessDelayTimer = timers.startTimer(timers.getTiming().witnessDelay());
    this.followers = followers;
    this.quorumMonitor = quorumMonitor;
    this.replicator = replicator;
    this.witnessReplicator = witnessReplicator;
    this.spareVoter = spareVoter;
    this.throttle = new CommitThrottle(timers, followers);
    this.planner = planner;
    this.reads = new ReadRounds(timers, log, followers);
    this.handover = handover;
    this.clockQuorum = clockQuorum;
    this.stalledQuorum = new StalledQuorum(state, timers, log, followers);
    followers.startTerm();
  }

  Term getTerm() {
    return term;
  }

  ProgressTable getFollowers() {
    return followers;
  }

  MembershipPlanner getPlanner() {
    return planner;
  }

  ReadRounds getReads() {
    return reads;
  }

  Handover getHandover() {
    return handover;
  }

  /** Returns whether an entry of this term has committed, and with it all earlier ones. */
  boolean hasCommitted() {
    return log.getCommitIndex().isAtLeast(firstIndex);
  }

  boolean hasLiveQuorum() {
    return quorumState == QuorumMonitor.State.LIVE;
  }

  void appendProposal(DataEntry entry) {
    log.append(List.of(entry));
    throttle.recordProposal(entry);
  }

  void onAppendResponse(Peer peer, GenerationId generation, Message.AppendResponse response) {
    Progress progress = followers.findProgress(peer);
    if (progress != null) {
      boolean settled =
          progress.isResponsive() && followers.getRole(progress) == Role.VOTER && hasCommitted();
      replicator.onResponse(progress, generation, response);
      clockQuorum.recordSample(progress, response.clockSample());
      handover.onAppendResponse(progress);
      if (!settled) {
        timers.requestTick();
      }
    }
  }

  void advanceCommitIndex() {
    LogIndex agreedIndex =
        throttle.releaseEntries(
            new LogIndex(
                Quorum.findAgreedValue(followers.getMembership(), followers::getMatchValue)));
    if (agreedIndex.isAtLeast(firstIndex) && agreedIndex.isAfter(log.getCommitIndex())) {
      if (!hasCommitted()
          || followers.getLatestMembership().index().isAfter(log.getCommitIndex())) {
        // Followers become proven by learning of this commit, so it does not wait for a heartbeat.
        followers.getAll().forEach(Progress::requestMessage);
        timers.requestTick();
      }
      log.commitTo(agreedIndex);
    }
  }

  /** Returns false if the leader has lost its quorum and must step down. */
  boolean tick() {
    followers.tick();
    quorumState = quorumMonitor.checkQuorum(isRecoveryUncommitted());
    if (quorumState == QuorumMonitor.State.LOST) {
      return false;
    }
    if (!hasLiveQuorum()) {
      reads.rejectAll();
    }
    replicator.tick();
    handover.tick();
    spareVoter.tick(handover.getSelector().findStandby());
    String handoverReason = findHandoverReason();
    if (handoverReason != null && handover.isRetryDue()) {
      handover.start(null, handoverReason);
    }
    if (!handover.isActive() && isMembershipSettled()) {
      boolean isChangeDue = planner.proposeChange();
      // Only after the other changes: if every voter's seat is claimed, no leader would make any.
      if (!isChangeDue
          && planner.isOwnSeatClaimed()
          && handover.isRetryDue()
          && Quorum.countSpareVoters(followers.getMembership(), followers::isResponsive) > 0) {
        handover.start(null, "the leader's own seat is due to change hands");
      }
    }
    return true;
  }

  /**
   * Returns the voters whose unprepared processes would complete a quorum for the recovery's
   * membership, once it has been uncommitted for {@code witnessDelay}. They cannot be admitted
   * before it commits, so only another recovery makes them count.
   */
  List<MemberName> listUnpreparedVoters() {
    if (!isRecoveryUncommitted() || witnessDelayTimer.isRunning()) {
      return List.of();
    }
    Membership membership = followers.getMembership();
    // A witness is sent the membership only after a majority of the data seats holds it.
    boolean wouldReachQuorum =
        Quorum.isReached(
            membership,
            seat ->
                seat.isPlaceholder()
                    || hasUnpreparedProcess(seat)
                    || (followers.isResponsive(seat)
                        && (seat.isWitness()
                            || followers.getMatchValue(seat) >= firstIndex.value())));
    return wouldReachQuorum
        ? membership.seats().stream().filter(this::hasUnpreparedProcess).map(Seat::name).toList()
        : List.of();
  }

  /**
   * Returns whether no live process holds the data voter's {@code seat}, while a responsive one on
   * a matching volume has stored the recovery's membership.
   */
  private boolean hasUnpreparedProcess(Seat seat) {
    return seat.isVoter()
        && !seat.isWitness()
        && !seat.isPlaceholder()
        && !followers.isAlive(seat)
        && followers.getAll().stream()
            .anyMatch(progress ->
                progress.getPeer().name().equals(seat.name())
                    && progress.isResponsive()
                    && seat.isMatchedBy(progress.getReport().generations())
                    && progress.getMatchIndex().isAtLeast(firstIndex));
  }

  /** Returns the voters because of which only a recovery can resume the writes. */
  List<MemberName> listBlockingVoters(BooleanSupplier canRecover) {
    return stalledQuorum.listBlockingVoters(isMembershipSettled(), canRecover);
  }

  /** Sends what the pass has caused, and returns up to where the entries have been sent. */
  LogIndex flush() {
    clockQuorum.flush();
    spareVoter.flush(witnessReplicator.getMajorityLatency(), handover.isActive());
    reads.flush();
    witnessReplicator.flush();
    Progress standby = handover.getSelector().findStandby();
    if (standby != null) {
      replicator.requestStandbyHeartbeat(standby);
    }
    LogIndex sentIndex = replicator.flush();
    handover.flush();
    return sentIndex;
  }

  void close() {

    reads.rejectAll();
  }

  private @Nullable String findHandoverReason() {
    if (state.isLeaving()) {
      return "the leader is shutting down";
    }
    return state.isStorageStalled()
        ? "the leader's volume is stalled"
        : handover.getSelector().findHandoverReason();
  }

  /**
   * Returns whether the next membership may be proposed. Placeholders count as having acknowledged
   * a recovery's membership for this purpose alone: they never advance the commit index.
   */
  private boolean isMembershipSettled() {
    LogIndex index = followers.getLatestMembership().index();
    if (isRecoveryUncommitted()) {
      return Quorum.isReached(
          followers.getMembership(),
          seat ->
              seat.isPlaceholder()
                  || followers.getMatchValue(seat) >= index.value()
                  || isWitnessBehindPlaceholder(seat));
    }
    return hasCommitted() && log.getCommitIndex().isAtLeast(index);
  }

  /**
   * A witness is sent only positions that a majority of the data seats holds, so it may never get a
   * membership whose majority includes a placeholder. Its answer in this term stands in for that.
   */
  private boolean isWitnessBehindPlaceholder(Seat seat) {
    return seat.isWitness()
        && followers.isResponsive(seat)
        && followers
                .getMembership()
                .countSeats(other -> other.isPlaceholder() && !other.isWitness())
            > 0;
  }

  private boolean isRecoveryUncommitted() {
    return followers.getLatestMembership().index().equals(firstIndex) && !hasCommitted();
  }
}
