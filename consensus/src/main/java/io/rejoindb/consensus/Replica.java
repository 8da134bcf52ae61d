package io.rejoindb.consensus;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.member.DataMember;
import io.rejoindb.consensus.member.Member;
import io.rejoindb.consensus.member.MessageRouter;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.consensus.model.RebuildRequest;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.RequiredLog;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.consensus.status.RequestResult;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The consensus core of one member of one group, data replica or witness.
 *
 * <p>One thread drives it in passes: {@link #setTime}, then any number of events (the other methods
 * of this class, and port callbacks), then {@link #flush}. Everything that the events of one pass
 * cause is batched. A pass is also due at the deadline that the last {@code flush} returned.
 */
public final class Replica {
  private final ReplicaState state;
  private final Member member;
  private final MessageRouter router;

  /**
   * Creates a core.
   *
   * @param state with {@link VolumeUse#OWN}, the durable state, whose last generation this process
   *     has just opened and synced. With {@link VolumeUse#DONOR}, the volume's state as found. With
   *     {@link VolumeUse#REFUSED}, {@link DurableState#EMPTY}.
   * @param log the synced log; {@link LogSummary#EMPTY} for a witness or a refused volume
   * @param nowNanos a monotonic clock, with any origin
   */
  public Replica(
      ReplicaIdentity identity,
      DurableState state,
      LogSummary log,
      Timing timing,
      Ports ports,
      long nowNanos) {
    member = new Member(identity, state, log, timing, ports, nowNanos);
    router = member.createRouter();
    this.state = member.getState();
  }

  /** Starts a pass. It may be repeated within the pass, so that a stall is noticed sooner. */
  public void setTime(long nowNanos) {
    member.beginPass(nowNanos);
  }

  /** Ends a pass, and returns the time at which the next one is due at the latest. */
  public long flush() {
    return member.finishPass();
  }

  /** Messages to {@code peer} can now be sent. May be repeated after a reconnection. */
  public void onPeerConnected(Peer peer) {
    router.onPeerConnected(peer);
  }

  /** The last connection to {@code peer} has closed. */
  public void onPeerDisconnected(Peer peer) {
    router.onPeerDisconnected(peer);
  }

  /** Nothing listens at {@code address}, or a process of another member or cluster does. */
  public void onConnectionRefused(Address address) {
    router.onConnectionRefused(address);
  }

  public void onMessage(Peer sender, Envelope envelope) {
    router.onMessage(sender, envelope);
  }

  /** Bytes of an incomplete message have arrived from the process of {@code sender}. */
  public void onPartialMessage(Peer sender) {
    router.onPartialMessage(sender);
  }

  /** The foreign volume has been verified, or with null, its offer is withdrawn. */
  public void setVolumeOffer(@Nullable VolumeOffer offer) {
    member.announcer.setOffer(offer);
  }

  /** Gives a donor the summary of its verified volume, after which it serves the log's entries. */
  public void setOfferedLog(LogSummary verified) {
    requireNonNull(member.tailServer).setOfferedLog(verified);
  }

  /** The storage has dropped the entries up to {@code base}. */
  public void onLogCompacted(LogPosition base) {
    if (!state.isStopped()) {
      getDataMember().log.onCompacted(base);
    }
  }

  /**
   * Appends a non-empty {@code payload}. If {@code session} has ended, the callback runs at once.
   */
  public void propose(ServingSession session, byte[] payload, ProposalCallback callback) {
    getDataMember().leadership.propose(session, payload, callback);
  }

  /**
   * Confirms leadership for a batch of reads. If {@code session} has ended, the callback runs at
   * once.
   */
  public void confirmRead(ServingSession session, ReadCallback callback) {
    getDataMember().leadership.confirmRead(session, callback);
  }

  /**
   * Syncs the history and the commit position at a quorum of the group's observers, so that no
   * later recovery lacks them. The callback gets that commit index. It is rejected only if {@code
   * session} ends first.
   */
  public void syncCommitPosition(ServingSession session, ReadCallback callback) {
    getDataMember().observerSync.addRequest(session, callback);
  }

  /**
   * Records that {@code history} may serve clients. Until then, the members that a forced recovery
   * went without keep their logs of the replaced history.
   */
  public void confirmHistory(History history) {
    state.setConfirmedHistory(history);
  }

  /** Reads committed entries. The callback runs once, also if {@code session} has ended. */
  public void queryEntries(
      ServingSession session, EntryQuery query, Consumer<EntryQueryResult> callback) {
    getDataMember().entryStream.addQuery(session, query, callback);
  }

  /**
   * Runs {@code onReady} once a shutdown would not leave the group waiting for silent members. That
   * takes a round trip, or the witness delay after a zone's loss. The host must bound the wait.
   */
  public void prepareShutdown(Runnable onReady) {
    member.shutdownBarrier.begin(onReady);
  }

  /**
   * Announces the shutdown and hands over leadership. The core keeps voting until it is dropped.
   */
  public void beginShutdown() {
    state.markLeaving();
  }

  /** Hands leadership to {@code target}, or to the standby if it is null. */
  public RequestResult transferLeadership(@Nullable MemberName target) {
    return runRequest(data -> data.leadership.transferLeadership(target));
  }

  /**
   * Asks the leader to give the seat of {@code oldName} to {@code newName}. Repeat until it shows:
   * a request expires after 5 s.
   */
  public RequestResult replaceMember(MemberName oldName, MemberName newName) {
    return runRequest(data -> data.leadership.replaceMember(oldName, newName));
  }

  /** Stores the plan of {@code init}. The report shows its id once it is durable. */
  public RequestResult installPlan(BootstrapPlan plan) {
    return runRequest(data -> data.activation.installPlan(plan));
  }

  /** Creates the group from the stored plan. */
  public RequestResult activatePlan(HistoryId historyId) {
    return runRequest(data -> data.activation.activatePlan(historyId));
  }

  /**
   * Records that a member will not come back. Send it to every reachable member, with the
   * generation from the membership of the most up-to-date log: it counts once all that report hold
   * it. It lasts as long as the process.
   */
  public RequestResult declareLost(LossDeclaration declaration) {
    return member.lossDeclarations.declareLost(declaration);
  }

  /**
   * Starts a new history from this replica's log. It is accepted only by a data member with the
   * most up-to-date log among a connected majority that has no leader.
   */
  public RequestResult forceRecover() {
    return forceRecover(List.of());
  }

  /** As {@link #forceRecover()}, but rejected while one of {@code requiredLogs} may be later. */
  public RequestResult forceRecover(List<RequiredLog> requiredLogs) {
    return runRequest(data -> data.coordinator.forceRecover(requiredLogs));
  }

  /**
   * Takes a step towards a log from which {@link #forceRecover} can rebuild a group that has lost
   * all its logs. Repeat it until this replica reports a membership.
   */
  public RequestResult createBaseLog(RebuildRequest request) {
    return runRequest(data -> data.rebuildBase.createBaseLog(request));
  }

  /** Returns the watermark of {@link #getStatus}, without building the rest of that status. */
  public @Nullable Watermark findWatermark() {
    return Watermark.createInHistory(
        state.isForcing() ? state.getHistory() : state.getDurable().history(),
        member.data == null ? LogPrefix.EMPTY : member.data.log.getCommittedPrefix(),
        member.isProven() && !state.isForcing());
  }

  /** Returns how many other data members report that they are proven, and hear a leader. */
  public long countHealthyPeers() {
    return member.countHealthyPeers();
  }

  public ReplicaStatus getStatus() {
    Report report = member.announcer.createStatusReport();
    MembershipEntry membership = member.log.findLatestMembership();
    DataMember data = member.data;
    if (data == null) {
      return new ReplicaStatus(
          report,
          membership,
          LogPosition.ZERO,
          LogIndex.ZERO,
          false,
          member.getLeaderHint(),
          List.of(),
          null,
          null,
          List.of());
    }
    return new ReplicaStatus(
        report,
        membership,
        data.log.getCommitPosition(),
        data.applier.getAppliedIndex(),
        member.isServing(),
        member.getLeaderHint(),
        data.leadership.describeFollowers(),
        data.coordinator.getObstacle(),
        data.clock.getSkewMicros(),
        data.health.describeMembers());
  }

  /** Sets whether clients that are redirected to this process would reach it. */
  public void setReachability(Reachability reachability) {
    state.setReachability(reachability);
  }

  /** Sets the core thread's recent time in a run queue, divided by its time on a CPU. */
  public void setCpuWaitRatio(double ratio) {
    member.setCpuWaitRatio(ratio);
  }

  /** Has a leader name {@code name} as its standby if it can; null leaves the choice to it. */
  public void setPreferredStandby(@Nullable MemberName name) {
    if (member.data != null) {
      member.data.leadership.setPreferredStandby(name);
    }
  }

  /** Returns the voters that a leader may move to for balance: none during a rolling restart. */
  public List<MemberName> listBalancingTargets() {
    return member.data == null ? List.of() : member.data.leadership.listBalancingTargets();
  }

  private DataMember getDataMember() {
    return requireNonNull(member.data, "the replica is a witness, or may not use its volume");
  }

  private RequestResult runRequest(Function<DataMember, RequestResult> request) {
    if (member.data == null || state.isStopped()) {
      return RequestResult.reject(
          state.getName() + " is a witness, is on a refused volume or has stopped");
    }
    return request.apply(member.data);
  }
}
