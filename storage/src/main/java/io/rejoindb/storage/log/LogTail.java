package io.rejoindb.storage.log;

import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.log.NewestSegmentFile.EndMark;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a scan of a log's directory finds. It reads only the newest segment that holds a batch, and
 * any spares after it.
 *
 * @param endOffset the end of the last intact batch in the layout's last segment
 * @param files every segment file in the directory, in ascending order
 * @param memberships those of the layout's last segment
 * @param usedCopy replaces the last batch, which is damaged in its segment
 * @param nextMarkSlot see {@link NewestSegmentFile.Contents}
 */
record LogTail(
    LogLayout layout,
    long endOffset,
    List<SegmentId> files,
    MembershipIndex memberships,
    @Nullable BatchCopy usedCopy,
    int nextMarkSlot) {

  /** On a busy disk, each read waits behind other writes for about as long, whatever its size. */
  private static final int BUFFERS_PER_READ = 16;

  /** Scans and syncs the log in {@code directory}, without modifying it. */
  static LogTail scan(Disk disk, String directory, LogOptions options) throws IOException {
    if (!disk.isDirectory(directory)) {
      throw new CorruptDataException(directory + " is missing");
    }
    disk.syncDirectory(directory);
    // This precedes the listing, because another process may be appending to the log.
    NewestSegmentFile.Contents recorded = NewestSegmentFile.readContents(disk, directory, options);
    EndMark mark = recorded.mark();
    List<SegmentId> files = listSegmentFiles(disk, directory);
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer =
          arena
              .allocate(
                  Math.min(
                      (long) BUFFERS_PER_READ * options.bufferBytes(), options.maxSegmentBytes()),
                  LocalDisk.BLOCK_SIZE)
              .asByteBuffer();
      for (SegmentId id : files.reversed()) {
        if (id.number() < mark.segmentNumber()) {
          throw new CorruptDataException(
              directory + " has lost its segment " + mark.segmentNumber() + ", or its first batch");
        }
        try (SegmentReader reader = new SegmentReader(disk, directory, id, options, 0, buffer)) {
          BatchCopy copy = recorded.findLastCopy(id);
          EndMark copyStart = new EndMark(id.number(), copy == null ? 0 : copy.offset());
          // A batch before the mark was not torn, so its damage is reported.
          reader.setCopy(mark.isAfter(copyStart) ? null : copy);
          LogTail tail = readTail(reader, id, files, recorded.nextMarkSlot());
          if (tail != null) {
            EndMark end = new EndMark(id.number(), tail.endOffset());
            EndMark syncedEnd = mark.isAfter(copyStart) ? mark : copyStart;
            if (syncedEnd.isAfter(end)) {
              throw reader.describeCorruption(
                  "batches were synced up to offset " + syncedEnd.endOffset());
            }
            if (end.isAfter(mark)) {
              reader.sync();
            }
            if (tail.usedCopy() != null) {
              NewestSegmentFile.syncContents(disk, directory);
            }
            return tail;
          }
        }
      }
    }
    throw new CorruptDataException(directory + " has no readable segment");
  }

  static List<SegmentId> listSegmentFiles(Disk disk, String directory) throws IOException {
    return disk.list(directory).stream()
        .map(SegmentId::parseFileName)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(SegmentId::number))
        .toList();
  }

  /** Returns the tail after the segment's last intact batch, or null if it has none. */
  private static @Nullable LogTail readTail(
      SegmentReader reader, SegmentId id, List<SegmentId> files, int nextMarkSlot)
      throws IOException {
    Batch batch = reader.readBatch();
    if (batch == null) {
      reader.checkNoLaterBatch();
      return null;
    }
    LogLayout layout = batch.layout();
    if (layout == null
        || layout.segments().isEmpty()
        || !layout.segments().getLast().id().equals(id)) {
      throw reader.describeCorruption("the first batch does not describe this segment");
    }
    reader.checkSize(layout.segments().getLast());
    MembershipIndex memberships =
        new MembershipIndex(layout.segments().getLast().firstIndex(), List.of());
    try {
      for (; batch != null; batch = reader.readBatch()) {
        layout = layout.append(batch.entries());
        memberships = memberships.append(batch.entries());
      }
    } catch (IllegalArgumentException broken) {
      throw reader.describeCorruption(broken.toString());
    }
    reader.checkNoLaterBatch();
    return new LogTail(
        removeCompacted(layout, files),
        reader.getOffset(),
        files,
        memberships,
        reader.findUsedCopy(),
        nextMarkSlot);
  }

  /**
   * Compaction removes files in no durable order, so the log is the unbroken suffix that exists.
   */
  private static LogLayout removeCompacted(LogLayout layout, List<SegmentId> files) {
    Set<SegmentId> existing = Set.copyOf(files);
    int firstRetained = layout.segments().size() - 1;
    while (firstRetained > 0 && existing.contains(layout.segments().get(firstRetained - 1).id())) {
      firstRetained--;
    }
    return layout.removeOldest(firstRetained);
  }
}
