package io.rejoindb.backup.archive;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.admin.AdminException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Appends durably to a {@link GroupArchive}. It starts a new segment, and never modifies an earlier
 * one.
 */
public final class ArchiveWriter {
  private static final String TEMPORARY_NAME = "ownership.partial";

  /** How many frames of {@code segment} are durable. */
  private record SyncedEnd(String segment, int frameCount) {}

  private final GroupArchive archive;
  private final int maxSegmentBytes;
  private final ArchiveClock clock = new ArchiveClock();
  private volatile LogIndex startIndex;
  private volatile @Nullable SyncedEnd syncedEnd;
  private volatile boolean isDamaged;
  private LogPosition position;
  private EntryMark mark;
  private @Nullable SlotOwnership ownership;
  private @Nullable String segment;
  private long segmentBytes;
  private boolean isClockSetBack;

  private ArchiveWriter(
      GroupArchive archive, LogPosition position, EntryMark mark, int maxSegmentBytes)
      throws IOException {
    this.archive = archive;
    this.position = position;
    this.mark = mark;
    this.maxSegmentBytes = maxSegmentBytes;
    startIndex = archive.findStartIndex();
    ownership = archive.findLastOwnership();
  }

  /**
   * Starts anew after {@code position}.
   *
   * @param mark that of the last data entry up to {@code position}, if it is known
   */
  public static ArchiveWriter startArchive(
      GroupArchive archive, LogPosition position, EntryMark mark, int maxSegmentBytes)
      throws IOException {
    createFile(archive, GroupArchive.formatName(position.index(), GroupArchive.START_SUFFIX));
    return new ArchiveWriter(archive, position, mark, maxSegmentBytes);
  }

  /** Continues after the last valid frame, or returns null if there is none. */
  public static @Nullable ArchiveWriter tryResumeArchive(GroupArchive archive, int maxSegmentBytes)
      throws IOException {
    for (String name : archive.listFiles(GroupArchive.SEGMENT_SUFFIX).reversed()) {
      List<ArchiveFrame> frames = archive.readSegment(name).frames();
      if (!frames.isEmpty()) {
        // An archiver that was killed may not have synced them.
        try (DiskFile file = openFile(archive, name)) {
          file.sync();
        }
        LogEntry lastDataEntry = archive.findLastDataEntry();
        EntryMark mark =
            lastDataEntry == null ? EntryMark.NONE : LoggedState.readMark(lastDataEntry);
        ArchiveWriter writer =
            new ArchiveWriter(archive, frames.getLast().getLastPosition(), mark, maxSegmentBytes);
        frames.forEach(writer.clock::recordFrame);
        return writer;
      }
    }
    return null;
  }

  /** Returns whether the last data entry of {@code archive} is from before group format 5. */
  public static boolean endsWithoutMark(GroupArchive archive) throws IOException {
    LogEntry entry = archive.findLastDataEntry();
    return entry != null && !LoggedState.readMark(entry).isPresent();
  }

  /** Returns a writer that starts anew at the same position if this one's files are damaged. */
  public ArchiveWriter restartIfDamaged() throws IOException {
    return isDamaged ? startArchive(archive, position, mark, maxSegmentBytes) : this;
  }

  /** Reads the files after {@code backupIndex}, and throws if they are damaged. Thread-safe. */
  public void verifyFiles(LogIndex backupIndex) throws IOException {
    SyncedEnd end = syncedEnd;
    try {
      if (end != null) {
        archive.verifyFiles(backupIndex, end.segment(), end.frameCount());
      }
    } catch (AdminException | IOException damage) {
      isDamaged = true;
      throw damage;
    }
  }

  public GroupArchive getArchive() {
    return archive;
  }

  /** Returns whether the entries that are appended now follow {@code index}. Thread-safe. */
  public boolean continuesIndex(LogIndex index) {
    return !isDamaged && index.isAtLeast(startIndex);
  }

  /** Takes the mark of a backup that it has reached, if it has had no data entry since. */
  public void inheritMark(EntryMark backupMark) {
    mark = mark.isPresent() ? mark : backupMark;
  }

  /** Returns the last archived ownership, or null if there is none. */
  public @Nullable SlotOwnership findOwnership() {
    return ownership;
  }

  /** Returns whether the last frame has shown that the group's clock was set back. */
  public boolean isClockSetBack() {
    return isClockSetBack;
  }

  public ArchiveRequest createNextRequest() {
    return new ArchiveRequest(archive.historyId(), position, mark);
  }

  /**
   * Appends the reply to {@link #createNextRequest}, and syncs it. Returns its size in bytes.
   *
   * @param coveredMillis as in {@link ArchiveReply}
   */
  public int appendFrame(List<LogEntry> entries, long coveredMillis) throws IOException {
    checkInvariant(
        entries.isEmpty() || entries.getFirst().index().equals(position.index().next()),
        "the entries follow the archive",
        position);
    String name = segment != null ? segment : createSegment();
    for (LogEntry entry : entries) {
      EntryMark entryMark = LoggedState.readMark(entry);
      mark = entryMark.isPresent() ? entryMark : mark;
      SlotOwnership changed = LoggedState.findOwnership(entry);
      if (changed != null) {
        writeOwnershipFile(entry);
        ownership = changed;
      }
    }
    ArchiveFrame frame = new ArchiveFrame(archive.historyId(), position, entries, coveredMillis);
    isClockSetBack = clock.recordFrame(frame);
    if (isClockSetBack) {
      // Later times may be ambiguous in a replay that starts before this frame.
      LogIndex lastIndex = frame.getLastPosition().index();
      createFile(archive, GroupArchive.formatName(lastIndex, GroupArchive.START_SUFFIX));
      startIndex = lastIndex;
      name = segmentBytes > 0 ? createSegment() : name;
    }
    byte[] bytes = frame.encode();
    try (DiskFile file = openFile(archive, name)) {
      file.write(ByteBuffer.wrap(bytes), segmentBytes);
      file.sync();
    }
    segmentBytes += bytes.length;
    segment = segmentBytes < maxSegmentBytes ? name : null;
    SyncedEnd end = syncedEnd;
    syncedEnd =
        new SyncedEnd(name, end != null && end.segment().equals(name) ? end.frameCount() + 1 : 1);
    position = frame.getLastPosition();
    return bytes.length;
  }

  private String createSegment() throws IOException {
    String prefix = GroupArchive.formatName(position.index(), "-");
    int number =
        archive.listFiles(GroupArchive.SEGMENT_SUFFIX).stream()
            .filter(name -> name.startsWith(prefix))
            .mapToInt(name -> Integer.parseInt(name, prefix.length(), name.indexOf('.'), 10) + 1)
            .max()
            .orElse(0);
    String name =
        String.format(Locale.ROOT, "%s%06d%s", prefix, number, GroupArchive.SEGMENT_SUFFIX);
    createFile(archive, name);
    segmentBytes = 0;
    return name;
  }

  private void writeOwnershipFile(LogEntry entry) throws IOException {
    Disk disk = archive.backups().disk();
    ArchiveFrame frame =
        new ArchiveFrame(archive.historyId(), position, List.of(entry), clock.getMillis());
    archive.backups().writeFile(archive.getFile(TEMPORARY_NAME), frame.encode());
    disk.rename(
        archive.getFile(TEMPORARY_NAME),
        archive.getFile(GroupArchive.formatName(entry.index(), GroupArchive.OWNERSHIP_SUFFIX)));
    disk.syncDirectory(archive.getDirectory());
  }

  private static void createFile(GroupArchive archive, String name) throws IOException {
    archive.backups().createDirectories(archive.getDirectory());
    openFile(archive, name).close();
    archive.backups().disk().syncDirectory(archive.getDirectory());
  }

  private static DiskFile openFile(GroupArchive archive, String name) throws IOException {
    return archive.backups().disk().open(archive.getFile(name), Disk.OpenMode.WRITE);
  }
}
