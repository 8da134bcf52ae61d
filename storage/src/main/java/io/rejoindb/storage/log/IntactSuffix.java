package io.rejoindb.storage.log;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.storage.disk.CorruptDataException;
import io.rejoindb.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** All {@code entries} after {@code base} of a log whose newest segment may be damaged before. */
public record IntactSuffix(LogPosition base, List<LogEntry> entries) {
  /**
   * Reads the newest segment in {@code directory} without modifying it, and ignores a torn tail.
   *
   * @throws CorruptDataException unless its intact batches continue from {@code base} without a gap
   */
  public static IntactSuffix readAfter(
      Disk disk, String directory, LogOptions options, LogPosition base) throws IOException {
    List<LogEntry> entries = readNewestEntries(disk, directory, options);
    // Only an entry of the same leader proves that the log contains base.
    boolean containsBase =
        entries.stream()
            .anyMatch(entry ->
                entry.index().isAtLeast(base.index())
                    && entry.position().term().equals(base.term()));
    IntactSuffix suffix =
        new IntactSuffix(
            base, entries.stream().filter(entry -> entry.index().isAfter(base.index())).toList());
    if (!containsBase
        || suffix.getLastPosition().index().value()
            != base.index().value() + suffix.entries.size()) {
      throw new CorruptDataException(directory + " has no intact suffix from " + base);
    }
    return suffix;
  }

  public LogPosition getLastPosition() {
    return entries.isEmpty() ? base : entries.getLast().position();
  }

  private static List<LogEntry> readNewestEntries(Disk disk, String directory, LogOptions options)
      throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    if (!disk.isDirectory(directory)) {
      return entries;
    }
    long newestNumber = new NewestSegmentFile(disk, directory).readNumber();
    for (SegmentId id : LogTail.listSegmentFiles(disk, directory).reversed()) {
      if (id.number() < newestNumber || !entries.isEmpty()) {
        break;
      }
      try (SegmentReader reader = new SegmentReader(disk, directory, id, options, 0)) {
        for (Batch batch = reader.findIntactBatch();
            batch != null;
            batch = reader.findIntactBatch()) {
          if (batch.layout() != null) {
            reader.checkSize(batch.layout().segments().getLast());
          }
          entries.addAll(batch.entries());
        }
      }
    }
    return entries;
  }
}
