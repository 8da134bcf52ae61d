package io.rejoindb.backup.point;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import java.util.List;

/** Ends a replay after the entry at {@code lastIndex}. */
final class IndexBoundary implements ReplayBoundary {
  private final LogIndex lastIndex;
  private boolean isReached;

  IndexBoundary(LogIndex lastIndex) {
    this.lastIndex = lastIndex;
  }

  @Override
  public List<LogEntry> selectEntries(List<LogEntry> entries, long coveredMillis) {
    isReached |= !entries.isEmpty() && entries.getLast().index().isAtLeast(lastIndex);
    return entries.stream().filter(entry -> lastIndex.isAtLeast(entry.index())).toList();
  }

  @Override
  public boolean isReached() {
    return isReached;
  }
}
