package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.LogApplier;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.log.TermIndex;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.consensus.port.StagedImage;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fetches a peer's image and installs it, if it is still an improvement once it has arrived. */
public final class ImageFetcher {
  private static final int MAX_SHORTAGE_BACKOFF_EXPONENT = 5;

  private final ReplicaState state;
  private final Timers timers;
  private final LeaderContact leaderContact;
  private final EventEmitter events;
  private final ReplicaStorage storage;
  private final Timing timing;
  private final ReplicatedLog log;
  private final LogApplier applier;
  private final TailFetcher tailFetcher;
  private @Nullable Peer source;
  private @Nullable Peer failedSource;
  private final Timer retryTimer;
  private final Timer volumeProbeTimer;
  private @Nullable Timer offerTimer;
  private int shortageCount;
  private boolean discardingStore;

  /**
   * Set when a member without a store has received a snapshot that is older than its log. A restart
   * takes a source back to its last flush, and it applies no more while commits need this member.
   */
  private boolean snapshotNeedsLog;

  public ImageFetcher(
      ReplicaState state,
      Timers timers,
      LeaderContact leaderContact,
      EventEmitter events,
      ReplicaStorage storage,
      ReplicatedLog log,
      LogApplier applier,
      TailFetcher tailFetcher) {
    this.tailFetcher = tailFetcher;
    this.state = state;
    this.timers = timers;
    this.retryTimer = timers.createTimer();
    this.volumeProbeTimer = timers.createTimer();
    this.leaderContact = leaderContact;
    this.events = events;
    this.storage = storage;
    this.timing = timers.getTiming();
    this.log = log;
    this.applier = applier;
  }

  public boolean isBusy() {
    return source != null || discardingStore || log.isInstalling() || tailFetcher.isBusy();
  }

  public void onSnapshotOffer(Peer sender, Message.SnapshotOffer offer) {
    boolean needed = !log.hasStore() || isMissingFromLog(offer.base());
    if (needed && sender.equals(leaderContact.findLeader())) {
      // The leader is known to be reachable; the follower that it names is not.
      fetchImage(
          failedSource == null || failedSource.equals(sender) ? offer.source() : sender,
          snapshotNeedsLog);
    }
  }

  /** Replaces a discarded store without an offer, which a leader with its whole log never sends. */
  public void tick() {
    tailFetcher.tick();
    probeVolume();
    Peer leader = leaderContact.findLeader();
    if (log.hasStore() || leader == null || isBusy()) {
      offerTimer = null;
    } else if (offerTimer == null) {
      offerTimer =
          timers.startTimer(
              Math.max(0, retryTimer.getDeadline() - timers.now()) + timing.electionTimeout());
    } else if (!offerTimer.isRunning()) {
      fetchImage(leader, snapshotNeedsLog);
    }
  }

  /** The storage timeout does not cover the writes of a copy, so a timed write accompanies them. */
  private void probeVolume() {
    if (source != null && !volumeProbeTimer.isRunning()) {
      volumeProbeTimer.start(timing.storageTimeout());
      state.rewriteStateIfIdle();
    }
  }

  /**
   * Copies the log of a process that cannot coordinate a recovery itself: only the entries that
   * this log lacks if possible, and otherwise an image.
   */
  public void copyLog(Peer peer) {
    if (!log.hasStore() || log.getLastPosition().equals(LogPosition.ZERO)) {
      fetchImage(peer, true);
    } else if (!isBusy() && !retryTimer.isRunning()) {
      tailFetcher.copyTail(
          peer,
          () -> {
            if (!leaderContact.hasLeader()) {
              fetchImage(peer, true);
            }
          });
    }
  }

  private void fetchImage(Peer peer, boolean includeLog) {
    if (isBusy() || retryTimer.isRunning()) {
      return;
    }
    source = peer;
    offerTimer = null;
    volumeProbeTimer.start(timing.storageTimeout());
    events.emitEvent(
        includeLog ? ReplicaEvent.Kind.LOG_COPY_STARTED : ReplicaEvent.Kind.SNAPSHOT_FETCH_STARTED,
        "from " + peer + "; the log ends at " + log.getLastPosition());
    storage.markCommitted(log.getCommitIndex().min(log.getDurableIndex()));
    storage.fetchImage(
        peer,
        includeLog,
        result -> {
          if (!state.isStopped()) {
            onFetched(peer, result, includeLog);
          }
        });
  }

  private void onFetched(Peer peer, FetchResult result, boolean includeLog) {
    source = null;
    timers.requestTick();
    switch (result) {
      case StagedImage image when acceptsImageOf(image.historyId()) && divergesFromLog(image) ->
          stopGroup(peer, image);
      case StagedImage image when isInstallable(image, includeLog) ->
          installImage(peer, image, includeLog);
      case FetchResult.NoSpace shortage -> onNoSpace(shortage);
      default -> {
        snapshotNeedsLog |= result instanceof StagedImage && !log.hasStore();
        failedSource = peer;
        retryTimer.start(timers.drawBackoff(timing.heartbeatInterval()));
        storage.discardImage();
      }
    }
  }

  /**
   * A log that lacks a committed entry can neither win an election nor be the best in a recovery,
   * and a majority of the data members holds all that it has committed. So its store may go. The
   * log stays, because its position and memberships can still keep an older log from recovering. No
   * image can be compared with this log yet, so it takes a leader, which has compared this
   * process's report with its own log.
   */
  private void onNoSpace(FetchResult.NoSpace shortage) {
    if (shortage.fitsOnlyWithoutStore()
        && leaderContact.hasLeader()
        && acceptsImageOf(shortage.historyId())
        && isMissingFromLog(shortage.appliedPosition())) {
      events.emitEvent(ReplicaEvent.Kind.STORE_DISCARDED, shortage.describeShortage());
      state.becomeFollower("the store is discarded");
      discardingStore = true;
      log.discardStore(() -> discardingStore = false);
    } else {
      // Each attempt makes the source flush its store for a checkpoint.
      int exponent = Math.min(shortageCount++, MAX_SHORTAGE_BACKOFF_EXPONENT);
      retryTimer.start(timing.electionTimeout() << exponent);
    }
  }

  /** The fault bound was exceeded, and this volume may be the only copy of acknowledged writes. */
  private void stopGroup(Peer peer, StagedImage image) {
    storage.discardImage();
    events.stopGroup(
        "the volume of %s has the committed position %s, from which the snapshot of %s at %s diverges"
            .formatted(
                state.getName(), log.getCommitPosition(), peer.name(), image.log().lastPosition()));
  }

  private boolean divergesFromLog(StagedImage image) {
    LogSummary summary = image.log();
    LogPosition applied =
        Objects.requireNonNull(new TermIndex(summary).findPosition(summary.appliedIndex()));
    return new LogPrefix(applied, summary.lineage()).divergesFrom(log.getCommittedPrefix());
  }

  private void installImage(Peer peer, StagedImage image, boolean includeLog) {
    LogSummary summary = image.log();
    failedSource = null;
    shortageCount = 0;
    snapshotNeedsLog = false;
    state.observeTerm(summary.lastPosition().term());
    state.becomeFollower("an image replaces the log");
    applier.restartAfter(summary.appliedIndex());
    if (mayHaveLaterRecovery(image) && mayHaveUnseenEntries(summary)) {
      log.setEntriesAside(
          log.getCommitIndex().next(),
          "cannot be compared with the snapshot, and a recovery may have gone without them");
    }
    // The condition is that of onNoSpace: a crash may follow the discard and precede the install.
    if (log.hasStore() && isMissingFromLog(summary.base())) {
      storage.allowStoreDiscard(() ->
          events.emitEvent(
              ReplicaEvent.Kind.STORE_DISCARDED,
              "a write that precedes the staged image waits for free space"));
    }
    log.install(
        summary,
        () ->
            events.emitEvent(
                includeLog
                    ? ReplicaEvent.Kind.LOG_COPY_INSTALLED
                    : ReplicaEvent.Kind.SNAPSHOT_INSTALLED,
                "from " + peer + "; the log ends at " + summary.lastPosition()));
  }

  private boolean mayHaveLaterRecovery(StagedImage image) {
    Term committedTerm = log.getCommitPosition().term();
    return image.log().lineage().getMaxRecoveryTerm().isAfter(committedTerm)
        || image.log().termStarts().stream().anyMatch(start -> start.term().isAfter(committedTerm));
  }

  /**
   * A compacted recovery leaves no entry to conflict with. It gives a majority of the data seats
   * new generations, which is the only evidence if the store's format lacks its term.
   */
  private boolean mayHaveUnseenEntries(LogSummary image) {
    MembershipEntry own = log.findLatestMembership();
    if (own == null
        || image.memberships().isEmpty()
        || !log.getLastIndex().isAfter(log.getCommitIndex())
        || log.getLastPosition().term().equals(image.lastPosition().term())) {
      return false;
    }
    Membership latest = image.memberships().getLast().membership();
    int renewedCount =
        latest.countSeats(seat -> {
          Seat earlier = own.membership().findSeat(seat.name());
          return !seat.isWitness()
              && (earlier == null || !Objects.equals(earlier.generation(), seat.generation()));
        });
    return renewedCount >= Quorum.getDataMajority(latest);
  }

  private boolean acceptsImageOf(HistoryId historyId) {
    History history = state.getHistory();
    return history != null
        && history.id().equals(historyId)
        && !state.isLeader()
        && state.findDivergence() == null;
  }

  private boolean isMissingFromLog(LogPosition committed) {
    return committed.index().isAfter(log.getCommitIndex()) && !log.contains(committed);
  }

  private boolean isInstallable(StagedImage image, boolean includeLog) {
    if (!acceptsImageOf(image.historyId())) {
      return false;
    }
    LogPosition last = image.log().lastPosition();
    if (includeLog) {
      return (!leaderContact.hasLeader() || !log.hasStore())
          && last.isAfter(log.getLastPosition())
          && containsCommittedPrefix(image.log());
    }
    // A log that contains the snapshot may hold acknowledged entries after it, and must stay.
    return last.index().equals(image.log().appliedIndex()) && isMissingFromLog(last);
  }

  private boolean containsCommittedPrefix(LogSummary summary) {
    LogPosition committed = log.getCommitPosition();
    return summary.base().index().isAfter(committed.index())
        || committed.equals(new TermIndex(summary).findPosition(committed.index()));
  }
}
