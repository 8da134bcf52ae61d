package io.rejoindb.backup;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.BackupManifest.GroupBackup;
import io.rejoindb.backup.GroupArchive.Dispute;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.records.keyspace.ReportedDisputeRow;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends durably to a {@link GroupArchive}. It starts a new segment, and never modifies an earlier
 * one.
 */
final class ArchiveWriter {
  private static final int SEGMENT_BYTES = 8 << 20;

  /** How many frames of {@code segment} are durable. */
  private record SyncedEnd(Path segment, int frameCount) {}

  private final GroupArchive archive;
  private final ArchiveClock clock = new ArchiveClock();
  private volatile LogIndex startIndex;
  private volatile @Nullable SyncedEnd syncedEnd;
  private volatile boolean isDamaged;
  private LogPosition position;
  private EntryMark mark;
  private long lastClockMillis;
  private @Nullable SlotOwnership ownership;
  private @Nullable Dispute dispute;
  private @Nullable Path segment;
  private long segmentBytes;
  private boolean isClockSetBack;

  private ArchiveWriter(GroupArchive archive, LogPosition position, EntryMark mark)
      throws IOException {
    this.mark = mark;
    this.archive = archive;
    this.position = position;
    startIndex = archive.findStartIndex();
    ownership = archive.findLastOwnership();
    dispute = archive.findLastDispute();
  }

  /**
   * Continues the archive, or else {@code backup}, or else starts at {@code logEnd}. It reads a
   * whole segment, and so runs for one group at a time.
   */
  static synchronized ArchiveWriter resumeArchive(
      GroupArchive archive, @Nullable GroupBackup backup, LogPosition logEnd) throws IOException {
    List<ArchiveFrame> frames = archive.syncLastFrames();
    if (frames.isEmpty()) {
      return startArchive(archive, LogIndex.ZERO, backup, logEnd);
    }
    ArchiveWriter writer =
        new ArchiveWriter(archive, frames.getLast().getLastPosition(), EntryMark.NONE);
    ArchiveFrame lastDataEntry = archive.findLastDataEntry();
    if (lastDataEntry != null) {
      writer.recordEntries(lastDataEntry);
    }
    frames.forEach(writer.clock::recordFrame);
    return writer;
  }

  /**
   * Starts anew, at {@code backup} if that is beyond {@code gapIndex}, and otherwise at {@code
   * logEnd}.
   */
  static ArchiveWriter startArchive(
      GroupArchive archive, LogIndex gapIndex, @Nullable GroupBackup backup, LogPosition logEnd)
      throws IOException {
    return backup != null && backup.includesEntry(archive, gapIndex.next())
        ? startAfter(archive, backup.position(), backup.getMark())
        : startAfter(archive, logEnd, EntryMark.NONE);
  }

  private static ArchiveWriter startAfter(
      GroupArchive archive, LogPosition position, EntryMark mark) throws IOException {
    createFile(archive, archive.getFile(position.index(), GroupArchive.START_SUFFIX));
    return new ArchiveWriter(archive, position, mark);
  }

  /** Returns a writer that starts anew at the same position if this one's files are damaged. */
  ArchiveWriter restartIfDamaged() throws IOException {
    return isDamaged ? startAfter(archive, position, mark) : this;
  }

  /** Reads the files that continue {@code backup}, and throws if they are damaged. Thread-safe. */
  void verifyFiles(GroupBackup backup) throws IOException {
    SyncedEnd end = syncedEnd;
    if (end == null || !continuesBackup(backup)) {
      return;
    }
    try {
      archive.verifyFiles(backup.position().index(), end.segment(), end.frameCount());
    } catch (AdminException | IOException damage) {
      isDamaged = true;
      throw damage;
    }
  }

  /**
   * Returns whether the archive has reached {@code backup}, which it continues. If it has had no
   * data entry since its start, it takes the mark of {@code backup} as its own.
   */
  boolean tryJoinBackup(GroupBackup backup) {
    if (backup.position().index().isAfter(position.index())) {
      return false;
    }
    mark = mark.isPresent() ? mark : backup.getMark();
    return true;
  }

  /**
   * Returns whether the entries that are appended now can be replayed on {@code backup}.
   * Thread-safe.
   */
  boolean continuesBackup(@Nullable GroupBackup backup) {
    return backup != null && !isDamaged && backup.includesEntry(archive, startIndex);
  }

  /** Returns the groups to which the archived entries have released slots. */
  Stream<GroupId> listRecipients() {
    return ownership == null
        ? Stream.empty()
        : ownership.assignments().stream().map(SlotAssignment::recipient).filter(Objects::nonNull);
  }

  void reportOwnership(ArchiveCoverage coverage) {
    coverage.recordDispute(archive, dispute);
    coverage.recordOwnership(archive, ownership);
  }

  /** Returns whether the last reply has shown that the group's clock was set back. */
  boolean isClockSetBack() {
    return isClockSetBack;
  }

  ArchiveRequest createNextRequest() {
    return new ArchiveRequest(archive.historyId(), position, mark);
  }

  /** Returns the logged clock of the last data entry, or 0 if it has had none since its start. */
  long getLastClockMillis() {
    return lastClockMillis;
  }

  /** Appends the reply to {@link #createNextRequest}, and syncs it. Returns its size in bytes. */
  int appendReply(ArchiveReply reply) throws IOException {
    Path file = segment != null ? segment : createSegment();
    for (LogEntry entry : reply.entries()) {
      SlotOwnership changed = LoggedState.findOwnership(entry);
      if (changed != null) {
        writeEntryFile(entry, GroupArchive.OWNERSHIP_SUFFIX);
        ownership = changed;
      }
      Dispute changedDispute = Dispute.findDispute(entry);
      if (changedDispute != null) {
        writeEntryFile(entry, GroupArchive.DISPUTE_SUFFIX);
        dispute = changedDispute;
      }
      if (!ReportedDisputeRow.findDisputes(entry).isEmpty()) {
        writeEntryFile(entry, GroupArchive.CLAIMANTS_SUFFIX);
      }
    }
    ArchiveFrame frame =
        new ArchiveFrame(archive.historyId(), position, reply.entries(), reply.coveredMillis());
    recordEntries(frame);
    isClockSetBack = clock.recordFrame(frame);
    if (isClockSetBack) {
      // Later times may be ambiguous in a replay that starts before this frame.
      LogIndex lastIndex = frame.getLastPosition().index();
      createFile(archive, archive.getFile(lastIndex, GroupArchive.START_SUFFIX));
      startIndex = lastIndex;
      file = segmentBytes > 0 ? createSegment() : file;
    }
    byte[] bytes = frame.encode();
    segmentBytes += bytes.length;
    segment = segmentBytes < SEGMENT_BYTES ? file : null;
    try (FileOutputStream output = new FileOutputStream(file.toFile(), true)) {
      output.write(bytes);
      output.getChannel().force(false);
    }
    SyncedEnd end = syncedEnd;
    syncedEnd =
        new SyncedEnd(file, end != null && end.segment().equals(file) ? end.frameCount() + 1 : 1);
    position = frame.getLastPosition();
    return bytes.length;
  }

  private void recordEntries(ArchiveFrame frame) {
    for (LogEntry entry : frame.entries()) {
      EntryMark entryMark = LoggedState.readMark(entry);
      mark = entryMark.isPresent() ? entryMark : mark;
      long clockMillis = LoggedState.readClockMillis(entry);
      lastClockMillis = clockMillis == 0 ? lastClockMillis : clockMillis;
    }
  }

  private Path createSegment() throws IOException {
    Path file =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number ->
                archive.getFile(
                    position.index(),
                    String.format(Locale.ROOT, "-%06d%s", number, GroupArchive.SEGMENT_SUFFIX)))
            .filter(Files::notExists)
            .findFirst()
            .orElseThrow();
    createFile(archive, file);
    segmentBytes = 0;
    return file;
  }

  private static void createFile(GroupArchive archive, Path file) throws IOException {
    Files.createDirectories(archive.getDirectory());
    Files.write(file, new byte[0]);
    for (Path child = file; !child.equals(archive.backups()); ) {
      child = requireNonNull(child.getParent());
      TextFiles.syncDirectory(child);
    }
  }

  private void writeEntryFile(LogEntry entry, String suffix) throws IOException {
    Path temporaryFile = archive.getDirectory().resolve("ownership.partial");
    Files.write(
        temporaryFile,
        new ArchiveFrame(archive.historyId(), position, List.of(entry), clock.getMillis()).encode(),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(
        temporaryFile, archive.getFile(entry.index(), suffix), StandardCopyOption.ATOMIC_MOVE);
    TextFiles.syncDirectory(archive.getDirectory());
  }
}
