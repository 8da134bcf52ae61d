package io.rejoindb.storage.log;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A sparse in-memory index from a batch's first entry to its offset. Writes and reads fill it as
 * they pass, so a segment that is never read costs nothing. Thread-safe.
 */
final class BatchOffsets {
  private final Map<SegmentId, NavigableMap<LogIndex, Long>> offsets = new ConcurrentHashMap<>();
  private final int spacingBytes;

  BatchOffsets(LogOptions options) {
    this.spacingBytes = options.bufferBytes() / 2;
  }

  /** Notes that the batch with {@code entries} starts at {@code offset}. */
  void record(SegmentId segment, List<LogEntry> entries, long offset) {
    if (!entries.isEmpty()) {
      LogIndex firstIndex = entries.getFirst().index();
      if (offset - findOffset(segment, firstIndex) >= spacingBytes) {
        offsets
            .computeIfAbsent(segment, _ -> new ConcurrentSkipListMap<>())
            .put(firstIndex, offset);
      }
    }
  }

  /** Returns the offset of a batch at or before the one that holds {@code index}. */
  long findOffset(SegmentId segment, LogIndex index) {
    NavigableMap<LogIndex, Long> known = offsets.get(segment);
    Map.Entry<LogIndex, Long> floor = known == null ? null : known.floorEntry(index);
    return floor == null ? 0 : floor.getValue();
  }

  void remove(SegmentId segment) {
    offsets.remove(segment);
  }
}
