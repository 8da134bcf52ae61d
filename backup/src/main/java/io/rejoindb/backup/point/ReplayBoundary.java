package io.rejoindb.backup.point;

import io.rejoindb.consensus.model.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds where a replay ends, in the frames of a group's archive. */
interface ReplayBoundary {
  /** Takes the new entries and the time of a frame, and returns the entries before the boundary. */
  List<LogEntry> selectEntries(List<LogEntry> entries, long coveredMillis);

  boolean isReached();

  /** Takes entries behind the boundary that the archive lacks. */
  default void recordMissingEntries() {}

  /** Returns why the frames so far do not determine the boundary, or null if they do. */
  default @Nullable String findAmbiguity() {
    return null;
  }
}
