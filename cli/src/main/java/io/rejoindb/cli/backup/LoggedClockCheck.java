package io.rejoindb.cli.backup;

import io.rejoindb.cli.backup.BackupManifest.GroupBackup;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.keyspace.LoggedState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Detects a rollback among entries without marks: the entry that reuses a position has another
 * logged clock. The entry that follows {@code after} must have one from {@code minMillis} to {@code
 * maxMillis}, where 0 means none, and the further ones up to {@code lastIndex} must have none.
 */
record LoggedClockCheck(LogPosition after, long minMillis, long maxMillis, LogIndex lastIndex) {
  /**
   * Checks the last entry of {@code backup}, or returns null if it has a mark or no entry. If that
   * is the first of its term, no log has {@code after}, and the term alone identifies it.
   */
  static @Nullable LoggedClockCheck ofBackup(GroupBackup backup) {
    LogPosition last = backup.position();
    if (backup.getMark().isPresent() || last.equals(LogPosition.ZERO)) {
      return null;
    }
    LogPosition previous = new LogPosition(last.term(), new LogIndex(last.index().value() - 1));
    return new LoggedClockCheck(previous, 0, backup.timeMillis(), last.index());
  }

  LoggedClockCheck extendTo(LogIndex newLastIndex) {
    return new LoggedClockCheck(after, minMillis, maxMillis, newLastIndex);
  }

  /** {@code entries} are those that follow {@code after} in the leader's log. */
  boolean isContradictedBy(List<LogEntry> entries) {
    return entries.stream()
        .filter(entry -> lastIndex.isAtLeast(entry.index()))
        .anyMatch(entry -> {
          long clockMillis = LoggedState.readClockMillis(entry);
          return entry.index().equals(after.index().next())
              ? clockMillis < minMillis || clockMillis > maxMillis
              : clockMillis != 0;
        });
  }
}
