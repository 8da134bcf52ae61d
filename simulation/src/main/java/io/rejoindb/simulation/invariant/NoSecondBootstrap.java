package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.Violation;
import org.jspecify.annotations.Nullable;

/**
 * Rule 6: every history that a volume ever holds is, or descends from, one initial history, unless
 * {@code force-recover} has rebuilt the group.
 */
public final class NoSecondBootstrap implements Observer {
  private @Nullable HistoryId initialId;

  @Override
  public void onStateDurable(CoreHost core, DurableState state) {
    History history = state.history();
    if (history == null || history.isRebuilt()) {
      return;
    }
    HistoryId rootId = history.epoch() == 0 ? history.id() : history.ancestors().getFirst();
    if (initialId != null && !initialId.equals(rootId)) {
      throw Violation.createFor(this, core + " holds history " + rootId + " beside " + initialId);
    }
    initialId = rootId;
  }
}
