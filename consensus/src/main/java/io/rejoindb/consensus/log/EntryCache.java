package io.rejoindb.consensus.log;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The entries at the end of the log that are still being written, sent or applied. */
final class EntryCache {
  private final NavigableMap<LogIndex, LogEntry> entries = new TreeMap<>();
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  boolean contains(LogIndex index) {
    return entries.containsKey(index);
  }

  void add(LogEntry entry) {
    entries.put(entry.index(), entry);
    byteCount += entry.estimateByteCount();
  }

  /** Returns entries from {@code firstIndex} on, or none if that one is not cached. */
  List<LogEntry> getRange(LogIndex firstIndex, LogIndex lastIndex, int maxByteCount) {
    if (!entries.containsKey(firstIndex)) {
      return List.of();
    }
    List<LogEntry> range = new ArrayList<>();
    long rangeByteCount = 0;
    for (LogEntry entry : entries.subMap(firstIndex, true, lastIndex, true).values()) {
      range.add(entry);
      rangeByteCount += entry.estimateByteCount();
      if (rangeByteCount >= maxByteCount) {
        break;
      }
    }
    return range;
  }

  void truncateAfter(LogIndex lastIndex) {
    while (!entries.isEmpty() && entries.lastKey().isAfter(lastIndex)) {
      byteCount -= entries.pollLastEntry().getValue().estimateByteCount();
    }
  }

  /**
   * Drops entries up to {@code lastIndex} while more than {@code maxByteCount} bytes are cached.
   */
  void evict(LogIndex lastIndex, long maxByteCount) {
    while (byteCount > maxByteCount && lastIndex.isAtLeast(entries.firstKey())) {
      byteCount -= entries.pollFirstEntry().getValue().estimateByteCount();
    }
  }
}
