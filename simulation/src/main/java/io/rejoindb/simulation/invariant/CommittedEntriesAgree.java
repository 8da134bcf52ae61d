package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** No two replicas commit different entries at one index of a history. */
public final class CommittedEntriesAgree implements Observer {
  private final Map<Slot, LogEntry> committedEntries = new HashMap<>();

  @Override
  public void onEntriesCommitted(CoreHost core, HistoryId history, List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      LogEntry known = committedEntries.putIfAbsent(new Slot(history, entry.index()), entry);
      if (known != null && !known.equals(entry)) {
        throw Violation.createFor(this, core + " commits " + entry + " in place of " + known);
      }
    }
  }
}
