package io.rejoindb.backup.archive;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.LoggedState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The archived log of one history of a group.
 *
 * <ul>
 *   <li>A segment {@code INDEX-N.log} has the frames that follow that index.
 *   <li>{@code INDEX.ownership} repeats an entry that changes the group's slots, so that a restore
 *       finds each slot's owner without reading every group's segments.
 *   <li>An empty {@code INDEX.start} marks where the archive began without a backup to continue,
 *       where the group's clock was set back, or where the earlier files were found damaged.
 * </ul>
 *
 * @param branch 0, or a higher number after each rollback of the group, which reuses its indexes
 */
public record GroupArchive(
    BackupDirectory backups, GroupId group, HistoryId historyId, long branch) {
  public static final String DIRECTORY_NAME = "archive";
  static final String SEGMENT_SUFFIX = ".log";
  static final String OWNERSHIP_SUFFIX = ".ownership";
  static final String START_SUFFIX = ".start";

  private static final int INDEX_DIGIT_COUNT = 19;
  private static final String GROUP_PREFIX = "group-";
  private static final String UUID_PATTERN = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  public static GroupArchive findLatestBranch(
      BackupDirectory backups, GroupId group, HistoryId historyId) throws IOException {
    String prefix = historyId.value() + ".";
    long branch =
        backups.listNames(getGroupDirectory(group), Pattern.quote(prefix) + "[0-9]{1,18}").stream()
            .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
            .max()
            .orElse(0);
    return new GroupArchive(backups, group, historyId, branch);
  }

  /** Returns the archives that have the log of their group from its first entry, by group id. */
  public static List<GroupArchive> listArchivesFromCreation(
      BackupDirectory backups, int firstGroupId) throws IOException {
    List<GroupId> groups =
        backups.listNames(DIRECTORY_NAME, GROUP_PREFIX + "[0-9]{1,4}").stream()
            .map(name -> new GroupId(Integer.parseInt(name.substring(GROUP_PREFIX.length()))))
            .filter(group -> group.value() >= firstGroupId)
            .sorted()
            .toList();
    List<GroupArchive> archives = new ArrayList<>();
    for (GroupId group : groups) {
      for (String name : backups.listNames(getGroupDirectory(group), UUID_PATTERN)) {
        GroupArchive archive =
            new GroupArchive(backups, group, new HistoryId(UUID.fromString(name)), 0);
        List<String> segments = archive.listFiles(SEGMENT_SUFFIX);
        if (!segments.isEmpty() && parseIndex(segments.getFirst()).equals(LogIndex.ZERO)) {
          archives.add(archive);
        }
      }
    }
    return archives;
  }

  /** Numbers it by the time, so that no backup of a deleted branch names it. */
  public GroupArchive createNextBranch(long nowMillis) {
    return new GroupArchive(backups, group, historyId, Math.max(branch + 1, nowMillis));
  }

  /** Returns the directory as messages name it. */
  public Path getPath() {
    return backups.path().resolve(getDirectory());
  }

  /**
   * Returns the index that a backup must have reached for the archive to continue it up to its end.
   */
  public LogIndex findStartIndex() throws IOException {
    List<String> files = listFiles(START_SUFFIX);
    return files.isEmpty() ? LogIndex.ZERO : parseIndex(files.getLast());
  }

  /** Returns the last data entry, if that follows {@link #findStartIndex}. */
  @Nullable LogEntry findLastDataEntry() throws IOException {
    LogIndex startIndex = findStartIndex();
    for (String name : listSegmentsFrom(startIndex).reversed()) {
      for (ArchiveFrame frame : readSegment(name).frames().reversed()) {
        for (LogEntry entry : frame.entries().reversed()) {
          // The first entry of a term is empty, and has neither a clock nor a mark.
          if (LoggedState.readClockMillis(entry) != 0) {
            return entry.index().isAfter(startIndex) ? entry : null;
          }
        }
      }
    }
    return null;
  }

  /** Returns whether the archive has other entries around {@code position} than a backup has. */
  public boolean contradictsBackup(LogPosition position, EntryMark mark) throws IOException {
    LogIndex index = position.index();
    MarkSequence marks = new MarkSequence(index, mark, OptionalLong.empty());
    for (String name : listSegmentsFrom(index)) {
      boolean hasPassedBackup = false;
      for (ArchiveFrame frame : readSegment(name).frames()) {
        if (frame.after().index().isAfter(index) && !hasPassedBackup) {
          return false;
        }
        boolean hasPosition =
            index.isAtLeast(frame.after().index())
                && frame.getLastPosition().index().isAtLeast(index);
        if (!marks.recordFrame(frame)
            || (hasPosition && !frame.getPosition(index).equals(position))) {
          return true;
        }
        hasPassedBackup |= frame.getLastPosition().index().isAfter(index);
      }
      if (hasPassedBackup) {
        return false;
      }
    }
    return false;
  }

  /**
   * Returns up to where the archive continues a backup at {@code backupIndex}. It reads only the
   * last segment unless the archiver has marked a gap, so it does not notice all damage.
   */
  public ArchiveEnd findEnd(LogIndex backupIndex) throws IOException {
    ArchiveEnd end = new ArchiveEnd(backupIndex, 0);
    List<String> names = listSegmentsFrom(backupIndex);
    if (!findStartIndex().isAfter(backupIndex)) {
      for (Iterator<String> name = names.reversed().iterator();
          end.timeMillis() == 0 && name.hasNext(); ) {
        Segment segment = readSegment(name.next());
        for (ArchiveFrame frame : segment.frames()) {
          end = end.addFrame(frame);
        }
        // A replay to this end is then refused, instead of silently omitting those frames.
        ArchiveFrame unreachable = segment.lastFrameBehindDamage();
        end = unreachable == null ? end : end.addFrame(unreachable);
      }
      return end;
    }
    for (String name : names) {
      for (ArchiveFrame frame : readSegment(name).frames()) {
        if (frame.after().index().isAfter(end.index())) {
          return end;
        }
        end = frame.getLastPosition().index().isAtLeast(backupIndex) ? end.addFrame(frame) : end;
      }
    }
    return end;
  }

  /** Returns the damage of the last segment, which may be only an interrupted append, or null. */
  public @Nullable String findLastDamage() throws IOException {
    List<String> names = listFiles(SEGMENT_SUFFIX);
    return names.isEmpty() ? null : readSegment(names.getLast()).damage();
  }

  /**
   * Throws unless the files continue a backup at {@code backupIndex} without a gap, up to the first
   * {@code frameCount} frames of {@code lastSegment}.
   */
  void verifyFiles(LogIndex backupIndex, String lastSegment, int frameCount) throws IOException {
    var _ = readOwnershipEvents(backupIndex);
    ArchiveEnd end = new ArchiveEnd(backupIndex, 0);
    LogIndex lastStart = parseIndex(lastSegment);
    for (String name : listSegmentsFrom(backupIndex.isAfter(lastStart) ? lastStart : backupIndex)) {
      Segment segment = readSegment(name);
      for (ArchiveFrame frame : segment.frames()) {
        if (frame.after().index().isAfter(end.index())) {
          throw new AdminException(
              "the entries between index %s and %s are missing"
                  .formatted(end.index(), segment.file()));
        }
        end = end.addFrame(frame);
      }
      if (name.equals(lastSegment) && segment.frames().size() >= frameCount) {
        return;
      }
    }
    throw new AdminException(getPath().resolve(lastSegment) + " is damaged or missing");
  }

  /** Returns null if the last ownership file is missing or damaged. */
  public @Nullable SlotOwnership findLastOwnership() throws IOException {
    List<String> names = listFiles(OWNERSHIP_SUFFIX);
    List<ArchiveFrame> frames = names.isEmpty() ? List.of() : readSegment(names.getLast()).frames();
    return frames.isEmpty()
        ? null
        : LoggedState.findOwnership(frames.getFirst().entries().getFirst());
  }

  /** Returns the changes of the ownership after {@code backupIndex}, in order. */
  public List<OwnershipEvent> readOwnershipEvents(LogIndex backupIndex) throws IOException {
    List<OwnershipEvent> events = new ArrayList<>();
    long timeMillis = 0;
    for (String name : listFiles(OWNERSHIP_SUFFIX)) {
      if (parseIndex(name).isAfter(backupIndex)) {
        Segment segment = readSegment(name);
        if (segment.frames().size() != 1) {
          throw new AdminException(segment.file() + " is damaged");
        }
        ArchiveFrame frame = segment.frames().getFirst();
        LogEntry entry = frame.entries().getFirst();
        // The logged clock can be set back, but a replay ends at the first entry beyond its time.
        timeMillis = Math.max(timeMillis, frame.getEndMillis() + 1);
        events.add(
            new OwnershipEvent(
                group,
                entry.index(),
                timeMillis,
                requireNonNull(LoggedState.findOwnership(entry))));
      }
    }
    return events;
  }

  /**
   * Like {@link #readOwnershipEvents}, up to {@code lastIndex}, but reads the intact frames of all
   * segments instead. An event has the time of its frame.
   */
  public List<OwnershipEvent> scanOwnershipEvents(LogIndex backupIndex, LogIndex lastIndex)
      throws IOException {
    List<OwnershipEvent> events = new ArrayList<>();
    LogIndex previousIndex = backupIndex;
    for (String name : listSegmentsFrom(backupIndex)) {
      for (ArchiveFrame frame : readSegment(name).frames()) {
        for (LogEntry entry : frame.entries()) {
          SlotOwnership ownership = LoggedState.findOwnership(entry);
          if (ownership != null
              && entry.index().isAfter(previousIndex)
              && lastIndex.isAtLeast(entry.index())) {
            events.add(
                new OwnershipEvent(group, entry.index(), frame.getEndMillis() + 1, ownership));
            previousIndex = entry.index();
          }
        }
      }
    }
    return events;
  }

  /** Omits the segments that precede one with a valid frame from before {@code index}. */
  public List<String> listSegmentsFrom(LogIndex index) throws IOException {
    List<String> names = listFiles(SEGMENT_SUFFIX);
    for (int first = names.size() - 1; first > 0; first--) {
      String name = names.get(first);
      if (index.isAfter(parseIndex(name)) && !readSegment(name).frames().isEmpty()) {
        return names.subList(first, names.size());
      }
    }
    return names;
  }

  public Segment readSegment(String name) throws IOException {
    Path file = getPath().resolve(name);
    ByteBuffer bytes = ByteBuffer.wrap(backups.disk().readAllBytes(getFile(name)));
    List<ArchiveFrame> frames = new ArrayList<>();
    for (ArchiveFrame frame; (frame = ArchiveFrame.tryDecode(bytes, file)) != null; ) {
      if (!frame.historyId().equals(historyId)) {
        throw new AdminException(file + " belongs to another group or history");
      }
      frames.add(frame);
    }
    return new Segment(
        file,
        frames,
        bytes.hasRemaining()
            ? file + " is damaged or incomplete at byte " + bytes.position()
            : null,
        findLastFrame(bytes, file));
  }

  /** Searches the remaining {@code bytes} backwards for a valid frame of this history. */
  private @Nullable ArchiveFrame findLastFrame(ByteBuffer bytes, Path file) {
    for (int offset = bytes.limit() - 1; offset > bytes.position(); offset--) {
      if (ArchiveFrame.hasHistoryId(bytes, offset, historyId)) {
        ArchiveFrame frame = ArchiveFrame.tryDecode(bytes.duplicate().position(offset), file);
        if (frame != null) {
          return frame;
        }
      }
    }
    return null;
  }

  List<String> listFiles(String suffix) throws IOException {
    return backups.listNames(
        getDirectory(), "[0-9]{" + INDEX_DIGIT_COUNT + "}[-0-9]*" + Pattern.quote(suffix));
  }

  String getDirectory() {
    return Disk.join(
        getGroupDirectory(group), historyId.value() + (branch == 0 ? "" : "." + branch));
  }

  String getFile(String name) {
    return Disk.join(getDirectory(), name);
  }

  static String formatName(LogIndex index, String suffix) {
    return String.format(Locale.ROOT, "%0" + INDEX_DIGIT_COUNT + "d%s", index.value(), suffix);
  }

  private static String getGroupDirectory(GroupId group) {
    return Disk.join(DIRECTORY_NAME, GROUP_PREFIX + group);
  }

  private static LogIndex parseIndex(String name) {
    return new LogIndex(Long.parseLong(name.substring(0, INDEX_DIGIT_COUNT)));
  }
}
