package io.rejoindb.simulation.history;

import io.rejoindb.config.ClusterLayout;
import java.time.Duration;

/** What the {@link HistoryChecker}s of all groups share, because it moves with a slot. */
public final class ClusterHistory {
  final ClusterLayout layout;
  final SlotsHaveOneOwner owners = new SlotsHaveOneOwner();
  final VersionsNeverRepeat versions = new VersionsNeverRepeat();
  final StepEvaluator evaluator;

  public ClusterHistory(ClusterLayout layout, Duration tokenWindow) {
    this.layout = layout;
    evaluator = new StepEvaluator(tokenWindow, owners);
  }

  /** Returns whether any group has had a second history. */
  public boolean hasForcedHistory() {
    return owners.hasForcedHistory();
  }
}
