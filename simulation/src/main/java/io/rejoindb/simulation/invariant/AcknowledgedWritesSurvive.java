package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * P1: the index at which a write was acknowledged commits nothing else, and the leader of a later
 * term starts to serve beyond it.
 */
public final class AcknowledgedWritesSurvive implements Observer {
  private final Map<Slot, Long> acknowledgedIds = new HashMap<>();
  private final Map<Slot, Long> committedIds = new HashMap<>();
  private final Map<HistoryId, LogPosition> lastAcknowledged = new HashMap<>();

  @Override
  public void onWriteAcknowledged(CoreHost core, ClientRequest write, LogPosition position) {
    Slot slot = new Slot(write.getHistoryId(), position.index());
    Long committedId = committedIds.putIfAbsent(slot, write.getId());
    if (committedId != null && committedId != write.getId()) {
      throw Violation.createFor(
          this,
          core + " acknowledges " + write + " at " + position + ", which holds another entry");
    }
    acknowledgedIds.put(slot, write.getId());
    lastAcknowledged.merge(
        write.getHistoryId(), position, (first, second) -> first.isAfter(second) ? first : second);
  }

  @Override
  public void onEntriesCommitted(CoreHost core, HistoryId history, List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      Slot slot = new Slot(history, entry.index());
      long writeId = ClientRequest.findWriteId(entry);
      committedIds.putIfAbsent(slot, writeId);
      Long acknowledgedId = acknowledgedIds.get(slot);
      if (acknowledgedId != null && acknowledgedId != writeId) {
        throw Violation.createFor(
            this,
            core + " commits " + entry + " in place of acknowledged request " + acknowledgedId);
      }
    }
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    LogPosition last = lastAcknowledged.get(session.history().id());
    if (last != null
        && session.term().isAfter(last.term())
        && !session.startIndex().isAfter(last.index())) {
      throw Violation.createFor(
          this,
          core + " serves from index " + session.startIndex() + " without the write at " + last);
    }
  }
}
