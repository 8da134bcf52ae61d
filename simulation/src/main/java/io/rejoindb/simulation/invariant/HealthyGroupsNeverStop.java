package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.WatermarkRegistry;
import io.rejoindb.simulation.kernel.Violation;

/**
 * A group stops as diverged only after a recovery beyond the fault bound, or if a forced history of
 * a later epoch has committed.
 */
final class HealthyGroupsNeverStop implements Observer {
  private final FaultBound faultBound;
  private final WatermarkRegistry watermarks;

  HealthyGroupsNeverStop(FaultBound faultBound, WatermarkRegistry watermarks) {
    this.faultBound = faultBound;
    this.watermarks = watermarks;
  }

  @Override
  public void onReplicaEvent(CoreHost core, ReplicaEvent event) {
    if (event.kind() == ReplicaEvent.Kind.DIVERGED
        && !faultBound.isExcessTolerated()
        && !hasLaterEpoch(core)) {
      throw Violation.createFor(this, core + " stops the group: " + event.detail());
    }
  }

  private boolean hasLaterEpoch(CoreHost core) {
    History history = core.getStorage().getHistory();
    int epoch = history == null ? 0 : history.epoch();
    return watermarks.listWatermarks().stream().anyMatch(watermark -> watermark.epoch() > epoch);
  }
}
