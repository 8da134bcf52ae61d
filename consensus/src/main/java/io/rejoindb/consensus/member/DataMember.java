package io.rejoindb.consensus.member;

import io.rejoindb.consensus.bootstrap.PlanActivation;
import io.rejoindb.consensus.clock.LocalClock;
import io.rejoindb.consensus.election.Campaign;
import io.rejoindb.consensus.leader.Leadership;
import io.rejoindb.consensus.log.LogApplier;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.recovery.Coordinator;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.rejoin.Announcer;
import io.rejoindb.consensus.replication.Follower;
import io.rejoindb.consensus.replication.ImageFetcher;
import io.rejoindb.consensus.state.ReplicaContext;
import java.util.Set;

/** A member that stores the log, and so can lead and coordinate. */
public final class DataMember implements MemberBehavior {
  /** The state machine gets this many storage timeouts, since it also waits for its compactions. */
  private static final int APPLY_TIMEOUT_FACTOR = 5;

  public final ReplicatedLog log;
  public final LocalClock clock;
  public final LogApplier applier;
  public final Leadership leadership;
  public final Coordinator coordinator;
  public final PlanActivation activation;

  private final ReplicaContext context;
  private final AdmissionState admissionState;
  private final Follower follower;
  private final ImageFetcher imageFetcher;
  private final Campaign campaign;

  DataMember(
      ReplicaContext context,
      ReplicatedLog log,
      AdmissionState admissionState,
      Announcer announcer) {
    this.context = context;
    this.log = log;
    this.admissionState = admissionState;
    applier = new LogApplier(context, log, log.getCommitIndex());
    clock = new LocalClock(context);
    leadership = new Leadership(context, log, admissionState, clock);
    follower = new Follower(context, log, clock);
    imageFetcher = new ImageFetcher(context, log, applier);
    campaign =
        new Campaign(context, log, admissionState, this::isWarm, leadership::startAfterElection);
    coordinator =
        new Coordinator(
            context, log, admissionState, announcer, imageFetcher, leadership::startAfterRecovery);
    activation = new PlanActivation(context, log);
  }

  @Override
  public void onMessage(Peer sender, Envelope envelope) {
    switch (envelope.message()) {
      case Message.Append append -> follower.onAppend(sender, envelope.term(), append);
      case Message.AppendResponse response ->
          leadership.onAppendResponse(sender, envelope, response);
      case Message.VoteResponse response -> campaign.onVoteResponse(sender, envelope, response);
      case Message.TimeoutNow _ -> campaign.onTimeoutNow(envelope.term());
      case Message.SnapshotOffer offer -> imageFetcher.onSnapshotOffer(sender, offer);
      case Message.Promise promise -> coordinator.onPromise(sender, envelope.term(), promise);
      default -> {}
    }
  }

  @Override
  public void onReport(Peer sender, Report report) {
    campaign.onReport(sender, report);
    activation.onReport(report);
  }

  @Override
  public void onVoteGranted(Peer candidate, Message.VoteRequest request) {
    campaign.onVoteGranted(candidate, request);
  }

  @Override
  public void advanceCommitIndex() {
    leadership.advanceCommitIndex();
  }

  @Override
  public void review() {
    activation.completeActivation();
    log.pruneMemberships();

    imageFetcher.review();
    campaign.review();
    coordinator.review();
    leadership.review();
    leadership.abandonStalledRecovery(coordinator::canRecover);
    applier.flush();
  }

  @Override
  public void flush() {
    follower.flush();
    LogIndex sentIndex = leadership.flush();
    // No request waits for a follower's state machine, and each review submits the remainder.
    if (leadership.isLeading()) {
      applier.flush();
    } else {
      applier.flushFullBatch();
    }
    log.evictEntries(sentIndex.min(applier.getSubmittedIndex()));
  }

  @Override
  public void addFlags(Set<Report.Flag> flags) {
    if (leadership.isLeading()) {
      flags.add(Report.Flag.LEADING);
    }
    if (coordinator.isPreparing()) {
      flags.add(Report.Flag.PREPARING);
    }
    if (admissionState.isMatching() && !context.isLeaving() && !context.isStorageStalled()) {
      flags.add(Report.Flag.CAN_COORDINATE);
    }
    if (isWarm()) {
      flags.add(Report.Flag.WARM);
    }
  }

  boolean isApplyStalled() {
    return context.timers.isDue(
        applier.getBusySinceTime() + APPLY_TIMEOUT_FACTOR * context.timing.storageTimeout());
  }

  private boolean isWarm() {
    return context.timers.now() >= context.timing.warmUpTime()
        && !applier.isLagging()
        && !context.isMachineContended();
  }
}
