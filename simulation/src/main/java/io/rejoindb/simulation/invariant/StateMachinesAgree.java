package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.Violation;
import java.util.HashMap;
import java.util.Map;

/** State machines at one index are equal, whether by applying, reopening or installing an image. */
public final class StateMachinesAgree implements Observer {
  private final Map<Slot, Long> digests = new HashMap<>();

  @Override
  public void onStoreChanged(CoreHost core, HistoryId history, LogIndex index, long digest) {
    Long known = digests.putIfAbsent(new Slot(history, index), digest);
    if (known != null && known != digest) {
      throw Violation.createFor(
          this, core + " has digest " + digest + " at index " + index + ", expected " + known);
    }
  }
}
