package io.rejoindb.storage.log;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import java.util.ArrayList;
import java.util.List;

/**
 * An immutable snapshot of a log's positions and of the segments that hold them, oldest first.
 * Every segment starts with the layout at its creation, so opening a log need not read older ones.
 */
record LogLayout(LogRange range, List<Segment> segments) {
  LogLayout append(List<LogEntry> entries) {
    return new LogLayout(range.append(entries), segments);
  }

  /** Returns this layout with {@code segment} last, replacing the entries from its first index. */
  LogLayout startSegment(Segment segment) {
    List<Segment> retained = new ArrayList<>(segments);
    while (!retained.isEmpty() && retained.getLast().firstIndex().isAtLeast(segment.firstIndex())) {
      retained.removeLast();
    }
    retained.add(segment);
    return new LogLayout(range.removeFrom(segment.firstIndex()), retained);
  }

  /** Returns this layout without its oldest {@code segmentCount} segments. */
  LogLayout removeOldest(int segmentCount) {
    List<Segment> retained = List.copyOf(segments.subList(segmentCount, segments.size()));
    return new LogLayout(
        range.removeThrough(retained.getFirst().firstIndex().previous()), retained);
  }

  /**
   * Counts the oldest segments that hold no entry after {@code lastIndex}, and without which the
   * others still have {@code retainedBytes}. The newest segment never counts.
   */
  int countRemovableSegments(LogIndex lastIndex, long retainedBytes) {
    long surplusBytes = sumSegmentBytes(0) - retainedBytes;
    int segmentCount = 0;
    while (segmentCount + 1 < segments.size()
        && lastIndex.isAtLeast(getLastIndex(segmentCount))
        && surplusBytes >= segments.get(segmentCount).sizeBytes()) {
      surplusBytes -= segments.get(segmentCount++).sizeBytes();
    }
    return segmentCount;
  }

  /** Returns the offset in {@link #segments} of the one that holds {@code index}. */
  int findSegment(LogIndex index) {
    int ordinal = segments.size() - 1;
    while (ordinal > 0 && segments.get(ordinal).firstIndex().isAfter(index)) {
      ordinal--;
    }
    return ordinal;
  }

  /** Returns the last index that the segment at {@code ordinal} holds. */
  LogIndex getLastIndex(int ordinal) {
    return ordinal + 1 < segments.size()
        ? segments.get(ordinal + 1).firstIndex().previous()
        : range.lastIndex();
  }

  /** Returns the total size of the segments from {@code ordinal} on. */
  long sumSegmentBytes(int ordinal) {
    return segments.stream().skip(ordinal).mapToLong(Segment::sizeBytes).sum();
  }

  static void write(Encoder out, LogLayout layout) {
    LogRange.write(out, layout.range);
    out.writeList(layout.segments, Segment::write);
  }

  static LogLayout read(Decoder in) {
    return new LogLayout(LogRange.read(in), in.readList(Segment::read));
  }
}
