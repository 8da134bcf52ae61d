package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.Violation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A write that was reported as not applied never commits in its history, before or afterwards. */
public final class NotAppliedWritesNeverCommit implements Observer {
  private record Write(HistoryId history, long id) {}

  private final Set<Write> notApplied = new HashSet<>();
  private final Set<Write> committed = new HashSet<>();

  @Override
  public void onWriteNotApplied(CoreHost core, ClientRequest request) {
    Write write = new Write(request.getHistoryId(), request.getId());
    notApplied.add(write);
    if (committed.contains(write)) {
      throw Violation.createFor(this, core + " reports committed " + request + " as not applied");
    }
  }

  @Override
  public void onEntriesCommitted(CoreHost core, HistoryId history, List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      Write write = new Write(history, ClientRequest.findWriteId(entry));
      if (committed.add(write) && notApplied.contains(write)) {
        throw Violation.createFor(
            this, core + " commits request " + write.id + ", which was reported as not applied");
      }
    }
  }
}
