package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the group's observers have told this process. No recovery goes on before a quorum of them
 * has answered. They need no leader to answer, so two groups never wait for each other's recovery.
 */
public final class ObserverReports {
  private final Timers timers;
  private final OutsideWatermarks observers;
  private final Timer refetchTimer;

  /** Runs while the answer of a quorum is recent enough to show that a history is unknown. */
  private final Timer quorumTimer;

  private final Map<HistoryId, Watermark> watermarks = new LinkedHashMap<>();
  private List<MemberName> awaitedObservers = List.of();
  private @Nullable MemberName servingLeader;
  private int pendingRequestCount;
  private int reportedGroupIdLimit;

  public ObserverReports(Timers timers, OutsideWatermarks observers) {
    this.timers = timers;
    this.observers = observers;
    this.refetchTimer = timers.createTimer();
    this.quorumTimer = timers.createTimer();
  }

  /** Takes a peer's report, whose configuration may list observers that this process's lacks. */
  public void onReport(Report report) {
    reportedGroupIdLimit = Math.max(reportedGroupIdLimit, report.groupIdLimit());
    observers.recordGroupIdLimit(report.groupIdLimit());
  }

  /** Returns whether only a peer can ask the observers, and so must coordinate. */
  public boolean needsOtherCoordinator() {
    return reportedGroupIdLimit > observers.getGroupIdLimit() && observers.lacksObservers();
  }

  /** Asks the observers, and runs {@code onQuorum} if a quorum answers this request. */
  void fetchWatermarks(Runnable onQuorum) {
    observers.fetchWatermarks(timers.getTiming().getObserverTimeout(), startRequest(onQuorum));
  }

  /** Like {@link #fetchWatermarks}, but a silent minority of the observers does not delay it. */
  void fetchFromQuorum(Runnable onQuorum) {
    observers.fetchFromQuorum(timers.getTiming().getObserverTimeout(), startRequest(onQuorum));
  }

  /** Returns the callback for the answers. */
  private Consumer<OutsideWatermarks.Answers> startRequest(Runnable onQuorum) {
    long timeout = timers.getTiming().getObserverTimeout().toNanos();
    refetchTimer.start(timeout);
    pendingRequestCount++;
    return answers -> {
      pendingRequestCount--;
      answers.watermarks().forEach(this::addWatermark);
      awaitedObservers = answers.awaitedObservers();
      servingLeader = answers.servingLeader();
      if (answers.hasQuorum()) {
        quorumTimer.start(2 * timeout);
        onQuorum.run();
      }
      timers.requestTick();
    };
  }

  private void addWatermark(Watermark watermark) {
    watermarks.merge(
        watermark.historyId(),
        watermark,
        (known, added) -> added.position().isAfter(known.position()) ? added : known);
  }

  /** Returns the highest epoch of a watermark, or -1. */
  int getHighestEpoch() {
    return watermarks.values().stream().mapToInt(Watermark::epoch).max().orElse(-1);
  }

  /** Returns the highest epoch of a watermark of another history than {@code own}, or -1. */
  int getHighestOtherEpoch(HistoryId own) {
    return watermarks.values().stream()
        .filter(watermark -> !watermark.historyId().equals(own))
        .mapToInt(Watermark::epoch)
        .max()
        .orElse(-1);
  }

  /** Returns why a watermark forbids a recovery from {@code evidence}, or null. */
  @Nullable RecoveryObstacle findWatermarkObstacle(Evidence evidence) {
    return watermarks.values().stream()
        .map(watermark -> RecoveryConditions.findWatermarkObstacle(evidence, watermark))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> findUnknownHistoryObstacle(evidence.getHistory()));
  }

  /**
   * A forced history is synced at the observers before it serves. If they know only others, its
   * command was interrupted, and the group may have gone on without it.
   */
  private @Nullable RecoveryObstacle findUnknownHistoryObstacle(History history) {
    if (history.epoch() == 0
        || history.isRestored()
        || history.isRebuildBase()
        || !quorumTimer.isRunning()
        || watermarks.isEmpty()
        || watermarks.containsKey(history.id())) {
      return null;
    }
    if (!refetchTimer.isRunning()) {
      fetchWatermarks(() -> {});
    }
    return new RecoveryObstacle(
        RecoveryObstacle.Kind.BEHIND_WATERMARK,
        List.of(),
        "these volumes have history %s of an interrupted force-recover, and other groups know only other histories"
            .formatted(history.id()));
  }

  boolean isRequestPending() {
    return pendingRequestCount > 0;
  }

  /** Returns whether the last request has ended without a quorum, and its timeout has passed. */
  boolean isRetryDue() {
    return !awaitedObservers.isEmpty() && !isRequestPending() && !refetchTimer.isRunning();
  }

  /** Returns the wait for the observers if the last request had no quorum, or null. */
  @Nullable RecoveryObstacle findQuorumObstacle() {
    if (awaitedObservers.isEmpty()) {
      return null;
    }
    if (servingLeader != null) {
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.SERVING_ELSEWHERE,
          List.of(servingLeader),
          "the observers %s hear from its serving leader %s"
              .formatted(awaitedObservers, servingLeader));
    }
    return new RecoveryObstacle(
        RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS,
        awaitedObservers,
        "only a majority of the group's observers can show that its volumes are not old copies, and "
            + awaitedObservers
            + " do not answer");
  }
}
