package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.LogApplier;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.log.TermIndex;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.StagedImage;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Fetches a peer's image and installs it, if it is still an improvement once it has arrived. */
public final class ImageFetcher {
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final LogApplier applier;
  private @Nullable Peer source;
  private @Nullable Peer failedSource;
  private long retryTime = Timers.LONG_AGO;

  public ImageFetcher(ReplicaContext context, ReplicatedLog log, LogApplier applier) {
    this.context = context;
    this.log = log;
    this.applier = applier;
  }

  public boolean isBusy() {
    return source != null || log.isInstalling();
  }

  public void onSnapshotOffer(Peer sender, Message.SnapshotOffer offer) {
    boolean needed =
        offer.base().index().isAfter(log.getCommitIndex()) && !log.contains(offer.base());
    if (needed && sender.equals(context.leaderContact.findLeader())) {
      // The leader is known to be reachable; the follower that it names is not.
      fetchImage(
          failedSource == null || failedSource.equals(sender) ? offer.source() : sender, false);
    }
  }

  /** Copies the whole log of a process that cannot coordinate a recovery itself. */
  public void copyLog(Peer peer) {
    fetchImage(peer, true);
  }

  private void fetchImage(Peer peer, boolean includeLog) {
    if (isBusy() || !context.timers.isDue(retryTime)) {
      return;
    }
    source = peer;
    context.emitEvent(
        includeLog ? ReplicaEvent.Kind.LOG_COPY_STARTED : ReplicaEvent.Kind.SNAPSHOT_FETCH_STARTED,
        "from " + peer + "; the log ends at " + log.getLastPosition());
    context
        .ports
        .storage()
        .fetchImage(
            peer,
            includeLog,
            image -> {
              if (!context.isStopped()) {
                onFetched(peer, image, includeLog);
              }
            });
  }

  private void onFetched(Peer peer, Optional<StagedImage> image, boolean includeLog) {
    source = null;
    context.timers.requestReview();
    if (image.isEmpty() || !isInstallable(image.get(), includeLog)) {
      failedSource = peer;
      retryTime = context.timers.now() + context.drawBackoff(context.timing.heartbeatInterval());
      context.ports.storage().discardImage();
      return;
    }
    failedSource = null;
    LogSummary summary = image.get().log();
    context.observeTerm(summary.lastPosition().term());
    context.resetRoles();
    applier.restartAfter(summary.appliedIndex());
    log.install(
        summary,
        () ->
            context.emitEvent(
                includeLog
                    ? ReplicaEvent.Kind.LOG_COPY_INSTALLED
                    : ReplicaEvent.Kind.SNAPSHOT_INSTALLED,
                "from " + peer + "; the log ends at " + summary.lastPosition()));
  }

  private boolean isInstallable(StagedImage image, boolean includeLog) {
    History history = context.getHistory();
    if (history == null
        || !history.id().equals(image.historyId())
        || context.leaderContact.isSelfLeading()) {
      return false;
    }
    LogPosition last = image.log().lastPosition();
    if (includeLog) {
      return !context.leaderContact.hasLeader()
          && last.isAfter(log.getLastPosition())
          && containsCommittedPrefix(image.log());
    }
    // A log that contains the snapshot may hold acknowledged entries after it, and must stay.
    return last.index().equals(image.log().appliedIndex())
        && last.index().isAfter(log.getCommitIndex())
        && !log.contains(last);
  }

  private boolean containsCommittedPrefix(LogSummary summary) {
    LogPosition committed = log.getCommitPosition();
    return summary.base().index().isAfter(committed.index())
        || committed.equals(new TermIndex(summary).findPosition(committed.index()));
  }
}
