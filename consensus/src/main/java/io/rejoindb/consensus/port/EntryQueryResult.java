package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import java.util.List;

/** The result of an {@link EntryQuery}. */
public sealed interface EntryQueryResult {
  /**
   * The consecutive committed entries that follow {@code after}; none if the wait timed out.
   *
   * @param commitIndex the leader's, which is outdated if it has been deposed
   */
  record Entries(LogPosition after, List<LogEntry> entries, LogIndex commitIndex)
      implements EntryQueryResult {
    /** Returns the position for the next query. */
    public LogPosition getLastPosition() {
      return entries.isEmpty() ? after : entries.getLast().position();
    }
  }

  /** Why a query has no entries. */
  enum Failure implements EntryQueryResult {
    /** The session has ended, or a member did not respond. The query can be repeated. */
    UNAVAILABLE,
    /** No reachable member still has the next entry. */
    COMPACTED,
    /** The position is not in the group's history, as after a forced recovery or a restore. */
    OTHER_HISTORY
  }
}
