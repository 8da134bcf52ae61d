package io.rejoindb.backup.archive;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.LoggedState;
import java.util.OptionalLong;

/**
 * Checks by their marks that archived entries continue a backup. If the group was rolled back after
 * the backup, other entries can have the same terms and indexes. Entries from before group format 5
 * have no marks, and are compared by the logged clock.
 */
public final class MarkSequence {
  private final LogIndex backupIndex;
  private final EntryMark backupMark;
  private final OptionalLong backupClockMillis;
  private LogIndex lastIndex = LogIndex.ZERO;

  /** That of the last data entry up to {@link #lastIndex}, if it is known. */
  private EntryMark lastMark = EntryMark.NONE;

  /** The logged clock of that entry, or 0. */
  private long lastClockMillis;

  /** Starts at a backup, whose logged clock is known only if its store is open. */
  public MarkSequence(LogIndex backupIndex, EntryMark backupMark, OptionalLong backupClockMillis) {
    this.backupIndex = backupIndex;
    this.backupMark = backupMark;
    this.backupClockMillis = backupClockMillis;
  }

  /** Takes the next frame, and returns false if it contradicts the backup or an earlier frame. */
  public boolean recordFrame(ArchiveFrame frame) {
    boolean isConsistent = true;
    if (!frame.after().index().equals(lastIndex)) {
      lastMark = EntryMark.NONE;
      lastClockMillis = 0;
      isConsistent = recordIndex(frame.after().index());
    }
    for (LogEntry entry : frame.entries()) {
      EntryMark mark = LoggedState.readMark(entry);
      if (mark.isPresent()) {
        isConsistent &=
            !entry.index().isAfter(backupIndex)
                || !lastMark.isPresent()
                || mark.number() == lastMark.number() + 1;
        lastMark = mark;
      }
      long clockMillis = LoggedState.readClockMillis(entry);
      lastClockMillis = clockMillis == 0 ? lastClockMillis : clockMillis;
      isConsistent &= recordIndex(entry.index());
    }
    return isConsistent;
  }

  private boolean recordIndex(LogIndex index) {
    lastIndex = index;
    if (!index.equals(backupIndex)) {
      return true;
    }
    lastMark = lastMark.isPresent() ? lastMark : backupMark;
    return lastMark.equals(backupMark)
        && (lastClockMillis == 0 || lastClockMillis == backupClockMillis.orElse(lastClockMillis));
  }
}
