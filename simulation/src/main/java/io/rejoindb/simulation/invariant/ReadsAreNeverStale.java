package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * P2: a read's index covers everything that was acknowledged, applied or read anywhere before the
 * read began.
 */
public final class ReadsAreNeverStale implements Observer {
  private final Map<HistoryId, LogIndex> visibleIndexes = new HashMap<>();
  private final Map<ClientRequest, LogIndex> requiredIndexes = new HashMap<>();

  @Override
  public void onWriteAcknowledged(CoreHost core, ClientRequest write, LogPosition position) {
    visibleIndexes.merge(write.getHistoryId(), position.index(), LogIndex::max);
  }

  @Override
  public void onEntriesCommitted(CoreHost core, HistoryId history, List<LogEntry> entries) {
    visibleIndexes.merge(history, entries.getLast().index(), LogIndex::max);
  }

  @Override
  public void onReadStarted(CoreHost core, ClientRequest read) {
    requiredIndexes.put(read, visibleIndexes.getOrDefault(read.getHistoryId(), LogIndex.ZERO));
  }

  @Override
  public void onReadConfirmed(CoreHost core, ClientRequest read, LogIndex readIndex) {
    LogIndex required = requiredIndexes.remove(read);
    if (required != null && required.isAfter(readIndex)) {
      throw Violation.createFor(
          this, core + " answers " + read + " at index " + readIndex + ", expected " + required);
    }
    visibleIndexes.merge(read.getHistoryId(), readIndex, LogIndex::max);
  }
}
