package io.rejoindb.storage;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.storage.log.LogReader;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the format of a log's unapplied entries. The identity's format is only an upper bound: it
 * outlives replaced entries and data that was set aside. Thread-safe.
 */
final class LogFormatScanner {
  private static final int READ_BYTES = 1 << 20;
  private static final int MAX_READ_COUNT = 64;

  private LogPosition scannedPosition = LogPosition.ZERO;
  private GroupFormat highestFormat = GroupFormat.INITIAL;

  /**
   * Returns the highest format after {@code appliedPosition}, or the first one with slot moves.
   * Returns null if that takes more than {@link #MAX_READ_COUNT} reads; the next call continues.
   */
  synchronized @Nullable GroupFormat scanFormat(
      LogReader log, LogPosition appliedPosition, StateStore.Factory stores) throws IOException {
    if (appliedPosition.index().isAfter(scannedPosition.index())
        || !log.getRange().contains(scannedPosition)) {
      scannedPosition = appliedPosition;
      highestFormat = GroupFormat.INITIAL;
    }
    LogIndex lastIndex = log.getRange().lastIndex();
    for (int readCount = 0; readCount < MAX_READ_COUNT; readCount++) {
      if (highestFormat.isAtLeast(GroupFormat.SLOT_TAGS)
          || scannedPosition.index().isAtLeast(lastIndex)) {
        return highestFormat;
      }
      List<LogEntry> entries =
          log.readEntries(scannedPosition.index().next(), lastIndex, READ_BYTES);
      if (entries.isEmpty()) {
        break; // The log was compacted or truncated meanwhile.
      }
      highestFormat = highestFormat.max(stores.readFormat(entries));
      scannedPosition = entries.getLast().position();
    }
    return null;
  }
}
