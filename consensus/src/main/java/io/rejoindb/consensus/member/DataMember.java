package io.rejoindb.consensus.member;

import io.rejoindb.consensus.bootstrap.PlanActivation;
import io.rejoindb.consensus.clock.LocalClock;
import io.rejoindb.consensus.election.Campaign;
import io.rejoindb.consensus.election.CandidateOrder;
import io.rejoindb.consensus.health.HealthMonitor;
import io.rejoindb.consensus.health.LeaderHealth;
import io.rejoindb.consensus.health.PeerProber;
import io.rejoindb.consensus.health.ProbeSchedule;
import io.rejoindb.consensus.leader.ClockQuorum;
import io.rejoindb.consensus.leader.Handover;
import io.rejoindb.consensus.leader.Leader;
import io.rejoindb.consensus.leader.Leadership;
import io.rejoindb.consensus.leader.ObserverSync;
import io.rejoindb.consensus.leader.QuorumMonitor;
import io.rejoindb.consensus.leader.StandbySelector;
import io.rejoindb.consensus.log.LogApplier;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.membership.MembershipPlanner;
import io.rejoindb.consensus.membership.ReplacedVolumes;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.recovery.Assessor;
import io.rejoindb.consensus.recovery.Coordinator;
import io.rejoindb.consensus.recovery.DivergenceMonitor;
import io.rejoindb.consensus.recovery.ForcedRecovery;
import io.rejoindb.consensus.recovery.ObserverReports;
import io.rejoindb.consensus.recovery.RebuildBase;
import io.rejoindb.consensus.recovery.SourceVerification;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.rejoin.Announcer;
import io.rejoindb.consensus.replication.Follower;
import io.rejoindb.consensus.replication.FollowerRetention;
import io.rejoindb.consensus.replication.ImageFetcher;
import io.rejoindb.consensus.replication.LeaderLink;
import io.rejoindb.consensus.replication.LogCopier;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.replication.Replicator;
import io.rejoindb.consensus.replication.SpareVoter;
import io.rejoindb.consensus.replication.TailFetcher;
import io.rejoindb.consensus.replication.WitnessReplicator;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.stream.EntryStream;
import io.rejoindb.consensus.stream.PeerLogReader;
import java.util.Set;

/** A member that stores the log, and so can lead and coordinate. */
public final class DataMember implements MemberBehavior {
  /** The state machine gets this many storage timeouts, since it also waits for its compactions. */
  private static final int APPLY_TIMEOUT_FACTOR = 5;

  /** One read of a row may need several blocks. */
  private static final int READ_TIMEOUT_FACTOR = 2;

  public final ReplicatedLog log;
  public final LocalClock clock;
  public final LogApplier applier;
  public final Leadership leadership;
  public final Coordinator coordinator;
  public final RebuildBase rebuildBase;
  public final PlanActivation activation;
  public final HealthMonitor health;
  public final EntryStream entryStream;
  public final ObserverSync observerSync;

  private final SharedComponents shared;
  private final ReplicaState state;
  private final Timers timers;
  private final AdmissionState admissionState;
  private final Follower follower;
  private final LogCopier logCopier;
  private final TailFetcher tailFetcher;
  private final ImageFetcher imageFetcher;
  private final FollowerRetention retention;
  private final Campaign campaign;
  private final PeerProber prober;
  private final PeerLogReader peerLogs;
  private final LeaderHealth leaderHealth;
  private final DivergenceMonitor divergenceMonitor;
  private final ObserverReports observerReports;

  DataMember(
      SharedComponents shared,
      ReplicatedLog log,
      AdmissionState admissionState,
      Announcer announcer) {
    this.shared = shared;
    this.state = shared.state();
    this.timers = shared.timers();
    this.log = log;
    this.admissionState = admissionState;
    applier = new LogApplier(state, timers, shared.ports().storage(), log, log.getCommitIndex());
    clock = new LocalClock(state, timers, shared.ports().listener(), shared.ports().wallClock());
    ProbeSchedule probeSchedule = new ProbeSchedule(timers);
    prober =
        new PeerProber(
            timers, shared.peers(), shared.messenger(), shared.ports().network(), probeSchedule);
    health =
        new HealthMonitor(
            state.getSelf(),
            timers,
            shared.leaderContact(),
            state.getWrites(),
            prober,
            probeSchedule);
    leaderHealth = new LeaderHealth(timers, shared.leaderContact(), shared.writeLoad(), health);
    leadership =
        new Leadership(
            state,
            timers,
            shared.events(),
            shared.ports().listener(),
            log,
            admissionState,
            this::createLeader);
    follower =
        new Follower(
            state,
            shared.events(),
            log,
            clock,
            new LeaderLink(state, timers, shared.messenger(), log, clock::createSample));
    logCopier = new LogCopier(state, timers, shared.messenger(), log, follower);
    tailFetcher =
        new TailFetcher(
            state, timers, shared.leaderContact(), shared.messenger(), shared.events(), log);
    imageFetcher =
        new ImageFetcher(
            state,
            timers,
            shared.leaderContact(),
            shared.events(),
            shared.ports().storage(),
            log,
            applier,
            tailFetcher);
    retention = new FollowerRetention(state, shared.peers(), shared.ports().storage(), log);
    campaign =
        new Campaign(
            state,
            timers,
            shared.peers(),
            shared.leaderContact(),
            shared.messenger(),
            shared.events(),
            log,
            admissionState,
            new CandidateOrder(
                state,
                timers.getTiming(),
                shared.peers(),
                shared.leaderContact(),
                shared.ports().leaderCounter(),
                log,
                health::isDegraded),
            () -> leaderHealth.isHandoverOverdue() && !health.isDegraded(state.getSelf()),
            leadership::startAfterElection);
    observerReports = new ObserverReports(timers, shared.ports().watermarks());
    coordinator =
        new Coordinator(
            state,
            timers,
            shared.peers(),
            shared.leaderContact(),
            shared.messenger(),
            shared.events(),
            log,
            announcer,
            new Assessor(
                state,
                timers,
                shared.peers(),
                shared.messenger(),
                observerReports,
                log,
                admissionState,
                imageFetcher),
            observerReports,
            new ForcedRecovery(
                state,
                timers,
                shared.events(),
                shared.ports().random(),
                log,
                imageFetcher,
                new SourceVerification(shared.ports().storage(), timers)),
            leadership::startAfterRecovery);
    rebuildBase =
        new RebuildBase(
            state,
            shared.peers(),
            shared.events(),
            shared.ports().random(),
            log,
            imageFetcher,
            observerReports);
    peerLogs = new PeerLogReader(state, timers, shared.peers(), shared.messenger(), log);
    entryStream = new EntryStream(timers, log, leadership, peerLogs);
    observerSync = new ObserverSync(timers, shared.ports().watermarks(), log, leadership);
    divergenceMonitor =
        new DivergenceMonitor(
            state,
            shared.peers(),
            shared.leaderContact(),
            shared.events(),
            shared.ports().watermarks(),
            log,
            timers.getTiming().trustsWitness());
    activation = new PlanActivation(state, shared.events(), log);
  }

  @Override
  public void onMessage(Peer sender, Envelope envelope) {
    switch (envelope.message()) {
      case Message.Append append -> follower.onAppend(sender, envelope.term(), append);
      case Message.AppendResponse response -> {
        if (leadership.isSendingLargeEntry(sender)) {
          prober.discardPendingPing(sender);
        }
        leadership.onAppendResponse(sender, envelope, response);
      }
      case Message.VoteResponse response -> campaign.onVoteResponse(sender, envelope, response);
      case Message.TimeoutNow _ -> campaign.onTimeoutNow(envelope.term());
      case Message.SnapshotOffer offer -> imageFetcher.onSnapshotOffer(sender, offer);
      case Message.Promise promise -> coordinator.onPromise(sender, envelope.term(), promise);
      case Message.Ping ping -> prober.onPing(sender, ping);
      case Message.Pong pong -> prober.onPong(sender, pong);
      case Message.LogRequest request -> peerLogs.onRequest(sender, request);
      case Message.TailResponse response -> tailFetcher.onResponse(sender, response);
      case Message.LogOffer offer -> logCopier.onOffer(sender, envelope.term(), offer);
      case Message.LogResponse response -> {
        peerLogs.onResponse(sender, response);
        logCopier.onResponse(sender, envelope.term(), response);
      }
      default -> {}
    }
  }

  @Override
  public void onPartialMessage(Peer sender) {
    follower.onPartialMessage(sender);
    prober.discardPendingPing(sender);
  }

  @Override
  public void onReport(Peer sender, Report report) {
    divergenceMonitor.checkReport(sender, report);
    observerReports.onReport(report);
    campaign.onReport(sender, report);
    activation.onReport(report);
    retention.onReport(sender, report);
  }

  @Override
  public void onVoteGranted(Peer candidate, Message.VoteRequest request) {
    campaign.onVoteGranted(candidate, request);
    if (leadership.isLeading()) {
      leaderHealth.recordHandoverRequest();
    }
  }

  @Override
  public boolean isCopyingImage() {
    return imageFetcher.isBusy();
  }

  @Override
  public boolean isLeaderDegraded() {
    return leaderHealth.isLeaderDegraded();
  }

  @Override
  public void advanceCommitIndex() {
    leadership.advanceCommitIndex();
  }

  @Override
  public void tick() {
    activation.completeActivation();
    log.pruneMemberships();
    measureWriteLoad();

    imageFetcher.tick();
    peerLogs.tick();
    health.tick(applier.measureBacklogAge());
    leaderHealth.tick();
    if (leaderHealth.findHandoverReason() != null) {
      campaign.requestHandover();
    }
    campaign.tick();
    divergenceMonitor.tick();
    rebuildBase.tick();
    coordinator.tick();
    leadership.tick();
    leadership.abandonStalledQuorum(coordinator::canRecover);
    leadership.abandonStalledRecovery(coordinator::canRecover);
    observerSync.tick();
    retention.tick(imageFetcher.isBusy());
    applier.flush();
  }

  /** The entries with which a restarted member catches up are not the group's current load. */
  private void measureWriteLoad() {
    long byteCount = log.takeAppendedByteCount();
    if (admissionState.isProven()) {
      shared.writeLoad().recordAppendedBytes(byteCount);
    }
  }

  @Override
  public void flush() {
    follower.flush();
    logCopier.flush();
    LogIndex sentIndex = leadership.flush();
    // No request waits for a follower's state machine, and each tick submits the remainder.
    if (leadership.isLeading()) {
      applier.flush();
    } else {
      applier.flushFullBatch();
    }
    entryStream.flush();
    log.evictEntries(sentIndex.min(applier.getSubmittedIndex()), entryStream.getCachedByteCount());
  }

  @Override
  public void addFlags(Set<Report.Flag> flags) {
    if (leadership.isLeading()) {
      flags.add(Report.Flag.LEADING);
    }
    if (coordinator.isPreparing()) {
      flags.add(Report.Flag.PREPARING);
    }
    if (admissionState.isMatching()
        && !state.isLeaving()
        && !state.isStorageStalled()
        && !observerReports.needsOtherCoordinator()) {
      flags.add(Report.Flag.CAN_COORDINATE);
    }
    if (!applier.isLagging()) {
      flags.add(Report.Flag.WARM);
    }
    if (clock.hasStepped()) {
      flags.add(Report.Flag.CLOCK_STEPPED);
    }
  }

  private Leader createLeader() {
    ProgressTable followers = new ProgressTable(state, timers, shared.peers(), log);
    StandbySelector selector =
        new StandbySelector(
            state,
            timers,
            shared.peers(),
            shared.events(),
            shared.ports().leaderCounter(),
            leaderHealth,
            followers);
    return new Leader(
        state,
        timers,
        log,
        followers,
        new QuorumMonitor(timers, shared.silenceTimeout(), followers),
        new Replicator(
            state,
            timers,
            shared.messenger(),
            shared.ports().storage(),
            shared.ports().random(),
            log,
            followers,
            clock,
            leaderHealth::isDegraded),
        new WitnessReplicator(state, timers, shared.messenger(), log, followers),
        // A hot group's batches are large already.
        new SpareVoter(
            timers,
            log,
            followers,
            () -> health.areDisksCongested() && !shared.writeLoad().isHot()),
        new MembershipPlanner(
            state,
            timers,
            shared.peers(),
            shared.events(),
            shared.declarations(),
            log,
            followers,
            new ReplacedVolumes(
                state,
                timers,
                shared.peers(),
                shared.messenger(),
                shared.events(),
                followers,
                shared.ports().network()),
            observerSync::ensureSynced),
        new Handover(timers, shared.messenger(), shared.events(), log, selector),
        new ClockQuorum(
            timers, shared.events(), shared.ports().listener(), clock, followers, shared.peers()));
  }

  boolean isReadStalled() {
    return shared.ports().storage().measureBlockedReadNanos()
        > READ_TIMEOUT_FACTOR * timers.getTiming().storageTimeout();
  }

  boolean isApplyStalled() {
    int factor = shared.ports().storage().isApplyWaitingForSpace() ? 1 : APPLY_TIMEOUT_FACTOR;
    return timers.isDue(applier.getBusySinceTime() + factor * timers.getTiming().storageTimeout());
  }
}
