package io.rejoindb.storage.log;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The read side of a log. Reads take no lock, and may race with appends and compaction. */
public sealed class LogReader permits Log {
  static final int SCAN_BYTES = 1 << 20;

  final Disk disk;
  final String directory;
  final LogOptions options;
  final BatchOffsets batchOffsets;

  /** Replaces the last batch of a read-only log, which is damaged in its segment. */
  private @Nullable BatchCopy lastBatchCopy;

  volatile LogLayout layout;
  volatile boolean closed;

  LogReader(Disk disk, String directory, LogOptions options, LogLayout layout) {
    this.disk = disk;
    this.directory = directory;
    this.options = options;
    this.batchOffsets = new BatchOffsets(options);
    this.layout = layout;
  }

  /** Opens the log in {@code directory} without modifying it. A torn tail is ignored. */
  public static LogReader openReadOnly(Disk disk, String directory, LogOptions options)
      throws IOException {
    LogTail tail = LogTail.scan(disk, directory, options);
    LogReader log = new LogReader(disk, directory, options, tail.layout());
    log.lastBatchCopy = tail.usedCopy();
    return log;
  }

  /** Returns whether the last batch is damaged in its segment, and is read from its copy. */
  public boolean hasDamagedLastBatch() {
    return lastBatchCopy != null;
  }

  /** Returns the positions of the durable entries. */
  public LogRange getRange() {
    return layout.range();
  }

  /** Makes this an empty log that starts after {@code base}. A reader modifies no file. */
  public void restartAt(LogPosition base) throws IOException {
    layout = new LogLayout(LogRange.createEmpty(base), List.of());
  }

  /** Returns the size of the segments that hold the entries from {@code firstIndex} on. */
  public long getSizeBytesFrom(LogIndex firstIndex) {
    LogLayout current = layout;
    return current.sumSegmentBytes(current.findSegment(firstIndex));
  }

  /**
   * Reads from {@code firstIndex} to at most {@code lastIndex}, stopping after the entry that
   * reaches {@code maxByteCount}. The result is empty if the first is not in the log.
   *
   * @throws CorruptDataException if a segment lacks an entry that it should hold
   */
  public List<LogEntry> readEntries(LogIndex firstIndex, LogIndex lastIndex, int maxByteCount)
      throws IOException {
    LogLayout snapshot = layout;
    LogIndex endIndex = lastIndex.min(snapshot.range().lastIndex());
    List<LogEntry> entries = new ArrayList<>();
    if (!firstIndex.isAfter(snapshot.range().base().index())) {
      return entries;
    }
    long remainingBytes = Math.max(1, maxByteCount);
    for (LogIndex next = firstIndex; remainingBytes > 0 && endIndex.isAtLeast(next); ) {
      int ordinal = snapshot.findSegment(next);
      Segment segment = snapshot.segments().get(ordinal);
      LogIndex segmentEnd = endIndex.min(snapshot.getLastIndex(ordinal));
      try {
        remainingBytes = readSegment(segment, next, segmentEnd, remainingBytes, entries);
      } catch (CorruptDataException | NoSuchFileException | EOFException unreadable) {
        if (isInLog(segment)) {
          throw new CorruptDataException(
              "cannot read log entry " + next + ": " + unreadable.getMessage(), unreadable);
        }
        break; // The segment left the log, or an image replaced the log, during the read.
      }
      next = segmentEnd.next();
    }
    return entries;
  }

  /** Creates a log with the entries from {@code firstIndex} on. The caller syncs its parent. */
  public void copySuffix(LogIndex firstIndex, String targetDirectory, long saltSeed)
      throws IOException {
    LogRange range = getRange();
    try (Log copy =
        Log.create(
            disk, targetDirectory, options, saltSeed, range.getPosition(firstIndex.previous()))) {
      List<LogEntry> entries;
      do {
        entries = readEntries(copy.getRange().lastIndex().next(), range.lastIndex(), SCAN_BYTES);
        copy.append(entries);
      } while (!entries.isEmpty());
    }
  }

  /** Reads every batch that belongs to the log, until {@code isCancelled}. */
  public void verifySegments(BooleanSupplier isCancelled) throws IOException {
    LogLayout snapshot = layout;
    for (int i = 0; i < snapshot.segments().size() && !isCancelled.getAsBoolean(); i++) {
      Segment segment = snapshot.segments().get(i);
      try {
        verifySegment(segment, snapshot.getLastIndex(i));
      } catch (CorruptDataException | NoSuchFileException | EOFException unreadable) {
        if (isInLog(segment)) {
          throw new CorruptDataException(
              "cannot read a log segment: " + unreadable.getMessage(), unreadable);
        }
      }
    }
  }

  private void verifySegment(Segment segment, LogIndex lastIndex) throws IOException {
    try (SegmentReader reader = openSegment(segment, 0)) {
      reader.checkSize(segment);
      LogIndex verifiedIndex = segment.firstIndex().previous();
      do {
        Batch batch = reader.readBatch();
        if (batch == null) {
          throw reader.describeCorruption("no intact batch follows entry " + verifiedIndex);
        }
        if (!batch.entries().isEmpty()) {
          verifiedIndex = batch.entries().getLast().index();
        }
      } while (lastIndex.isAfter(verifiedIndex));
    }
  }

  private SegmentReader openSegment(Segment segment, long offset) throws IOException {
    SegmentReader reader = new SegmentReader(disk, directory, segment.id(), options, offset);
    reader.setCopy(lastBatchCopy);
    return reader;
  }

  private boolean isInLog(Segment segment) {
    return !closed && layout.segments().contains(segment);
  }

  /** Passes every entry from {@code firstIndex} on to {@code visitor}. Not during compaction. */
  public void scanEntries(LogIndex firstIndex, Consumer<LogEntry> visitor) throws IOException {
    scanEntries(firstIndex, getRange().lastIndex(), visitor);
  }

  private void scanEntries(LogIndex firstIndex, LogIndex lastIndex, Consumer<LogEntry> visitor)
      throws IOException {
    List<LogEntry> entries = readEntries(firstIndex, lastIndex, SCAN_BYTES);
    while (!entries.isEmpty()) {
      entries.forEach(visitor);
      entries = readEntries(entries.getLast().index().next(), lastIndex, SCAN_BYTES);
    }
  }

  /** Reads and verifies a range of entries, and returns its memberships. Not during compaction. */
  public List<MembershipEntry> scanMemberships(LogIndex firstIndex, LogIndex lastIndex)
      throws IOException {
    List<MembershipEntry> memberships = new ArrayList<>();
    scanEntries(
        firstIndex,
        lastIndex,
        entry -> {
          if (entry instanceof MembershipEntry membership) {
            memberships.add(membership);
          }
        });
    return memberships;
  }

  /** Adds a range of one segment to {@code entries}, and returns what is left of the byte limit. */
  private long readSegment(
      Segment segment,
      LogIndex firstIndex,
      LogIndex lastIndex,
      long remainingBytes,
      List<LogEntry> entries)
      throws IOException {
    long startOffset = batchOffsets.findOffset(segment.id(), firstIndex);
    try (SegmentReader reader = openSegment(segment, startOffset)) {
      LogIndex next = firstIndex;
      while (true) {
        long batchOffset = reader.getOffset();
        Batch batch = reader.readBatch();
        if (batch == null) {
          throw reader.describeCorruption("no intact batch holds entry " + next);
        }
        batchOffsets.record(segment.id(), batch.entries(), batchOffset);
        for (LogEntry entry : batch.entries()) {
          if (entry.index().equals(next)) {
            entries.add(entry);
            remainingBytes -= entry.estimateByteCount();
            if (remainingBytes <= 0 || next.equals(lastIndex)) {
              return remainingBytes;
            }
            next = next.next();
          }
        }
      }
    }
  }
}
