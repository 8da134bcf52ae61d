package io.rejoindb.storage.log;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries after {@code base} of the log in {@code directory}, which may be damaged before them
 * and may have lost its tail. It does not modify the log, and reads one segment at a time.
 */
public record IntactSuffix(Disk disk, String directory, LogOptions options, LogPosition base) {
  /** The intact batches of a segment. {@code layout} is null if the first one is damaged. */
  private record SegmentContents(@Nullable LogLayout layout, List<LogEntry> entries) {
    /** Returns null if no batch is intact. */
    @Nullable LogPosition findLastPosition() {
      if (!entries.isEmpty()) {
        return entries.getLast().position();
      }
      return layout == null ? null : layout.range().getLastPosition();
    }
  }

  /** Returns the position of the last intact entry, or {@code base} if there is none. */
  public LogPosition findLastPosition() throws IOException {
    SegmentContents newest = readNewestSegment();
    return endsBeforeBase(newest) ? base : requireNonNull(newest.findLastPosition());
  }

  /**
   * Appends the entries before the first gap to {@code target}, which ends at {@code base}, and
   * returns its new end.
   */
  public LogPosition copyEntries(Log target) throws IOException {
    SegmentContents newest = readNewestSegment();
    if (endsBeforeBase(newest) || !containsBase(newest)) {
      return base;
    }
    LogLayout layout = newest.layout();
    for (int i = 0; layout != null && i < layout.segments().size() - 1; i++) {
      LogIndex lastIndex = layout.getLastIndex(i);
      if (lastIndex.isAfter(base.index())) {
        List<LogEntry> entries = readSegment(layout.segments().get(i).id()).entries();
        // The next segment has replaced these.
        entries.removeIf(entry -> entry.index().isAfter(lastIndex));
        appendEntries(entries, target);
      }
    }
    appendEntries(newest.entries(), target);
    return target.getRange().getLastPosition();
  }

  /** A suffix of an earlier term than base was replaced, in a segment that is lost. */
  private boolean endsBeforeBase(SegmentContents newest) {
    LogPosition last = newest.findLastPosition();
    return last == null || base.index().isAfter(last.index()) || base.term().isAfter(last.term());
  }

  /** Besides the layout, only an entry of the same leader proves that the log contains base. */
  private boolean containsBase(SegmentContents newest) {
    LogLayout layout = newest.layout();
    return (layout != null && layout.range().contains(base))
        || newest.entries().stream()
            .anyMatch(entry ->
                entry.index().isAtLeast(base.index())
                    && entry.position().term().equals(base.term()));
  }

  /** Appends those of {@code entries} after base that continue {@code target} without a gap. */
  private void appendEntries(List<LogEntry> entries, Log target) throws IOException {
    entries.removeIf(entry -> base.index().isAtLeast(entry.index()));
    long nextIndex = target.getRange().getLastPosition().index().next().value();
    int count = 0;
    while (count < entries.size() && entries.get(count).index().value() == nextIndex + count) {
      count++;
    }
    target.append(entries.subList(0, count));
  }

  /** Returns the newest segment with an intact batch, which may precede the log's end mark. */
  private SegmentContents readNewestSegment() throws IOException {
    if (!disk.isDirectory(directory)) {
      return new SegmentContents(null, List.of());
    }
    for (SegmentId id : LogTail.listSegmentFiles(disk, directory).reversed()) {
      SegmentContents contents = readSegment(id);
      if (contents.findLastPosition() != null) {
        return contents;
      }
    }
    return new SegmentContents(null, List.of());
  }

  private SegmentContents readSegment(SegmentId id) throws IOException {
    LogLayout layout = null;
    List<LogEntry> entries = new ArrayList<>();
    try (SegmentReader reader = new SegmentReader(disk, directory, id, options, 0)) {
      for (Batch batch = reader.findIntactBatch();
          batch != null;
          batch = reader.findIntactBatch()) {
        if (batch.layout() != null) {
          layout = batch.layout();
        }
        entries.addAll(batch.entries());
      }
    } catch (NoSuchFileException _) {
      // A missing segment is a gap like any other.
    }
    return new SegmentContents(layout, entries);
  }
}
