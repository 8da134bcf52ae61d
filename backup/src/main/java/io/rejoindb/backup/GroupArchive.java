package io.rejoindb.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.records.keyspace.ReportedDisputeRow;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The archived log of one history of a group. A segment {@code INDEX-N.log} has the frames that
 * follow that index. {@code INDEX.ownership} repeats an entry that changes the group's slots, so
 * that a restore finds each slot's owner without reading every group's segments. {@code
 * INDEX.dispute} repeats one that stores or ends a dispute, and {@code INDEX.claimants} one that
 * names other owners of the group's slots. An empty {@code INDEX.start} marks where it began
 * without a backup to continue, or where the group's clock was set back, or where the earlier files
 * were found damaged.
 *
 * @param branch 0, or a higher number after each rollback of the group, which reuses its indexes
 */
record GroupArchive(Path backups, GroupId group, HistoryId historyId, long branch) {
  static final String DIRECTORY_NAME = "archive";
  static final String SEGMENT_SUFFIX = ".log";
  static final String OWNERSHIP_SUFFIX = ".ownership";
  static final String DISPUTE_SUFFIX = ".dispute";
  static final String CLAIMANTS_SUFFIX = ".claimants";
  static final String START_SUFFIX = ".start";
  private static final int INDEX_DIGIT_COUNT = 19;
  private static final String GROUP_PREFIX = "group-";
  private static final String UUID_PATTERN = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  /** The frames of a segment up to the first invalid one, which {@code damage} describes. */
  record Segment(List<ArchiveFrame> frames, @Nullable String damage) {}

  /** The group disputes {@code slots} from the entry at {@code index} on. */
  record Dispute(LogIndex index, SlotSet slots) {
    static @Nullable Dispute findDispute(LogEntry entry) {
      SlotSet slots = LoggedState.findDisputedSlots(entry);
      return slots == null ? null : new Dispute(entry.index(), slots);
    }
  }

  static GroupArchive findLatestBranch(Path backups, GroupId group, HistoryId historyId)
      throws IOException {
    String prefix = historyId.value() + ".";
    long branch =
        listChildren(getGroupDirectory(backups, group), Pattern.quote(prefix) + "[0-9]{1,18}")
            .stream()
            .mapToLong(
                child -> Long.parseLong(child.getFileName().toString().substring(prefix.length())))
            .max()
            .orElse(0);
    return new GroupArchive(backups, group, historyId, branch);
  }

  /** Returns the archives that have the log of their group from its first entry, by group id. */
  static List<GroupArchive> listArchivesFromCreation(Path backups, int firstGroupId)
      throws IOException {
    List<GroupArchive> archives = new ArrayList<>();
    for (Path directory :
        listChildren(backups.resolve(DIRECTORY_NAME), GROUP_PREFIX + "[0-9]{1,4}")) {
      int id =
          Integer.parseInt(directory.getFileName().toString().substring(GROUP_PREFIX.length()));
      for (Path child :
          id < firstGroupId ? List.<Path>of() : listChildren(directory, UUID_PATTERN)) {
        HistoryId historyId = new HistoryId(UUID.fromString(child.getFileName().toString()));
        GroupArchive archive = new GroupArchive(backups, new GroupId(id), historyId, 0);
        List<Path> segments = archive.listFiles(SEGMENT_SUFFIX);
        if (!segments.isEmpty() && parseIndex(segments.getFirst()).equals(LogIndex.ZERO)) {
          archives.add(archive);
        }
      }
    }
    archives.sort(Comparator.comparing(GroupArchive::group));
    return archives;
  }

  /** Numbers it by the time, so that no backup of a deleted branch names it. */
  GroupArchive createNextBranch() {
    return new GroupArchive(
        backups, group, historyId, Math.max(branch + 1, System.currentTimeMillis()));
  }

  private static Path getGroupDirectory(Path backups, GroupId group) {
    return backups.resolve(DIRECTORY_NAME, GROUP_PREFIX + group);
  }

  Path getDirectory() {
    return getGroupDirectory(backups, group)
        .resolve(historyId.value() + (branch == 0 ? "" : "." + branch));
  }

  Path getFile(LogIndex index, String suffix) {
    return getDirectory()
        .resolve(
            String.format(Locale.ROOT, "%0" + INDEX_DIGIT_COUNT + "d%s", index.value(), suffix));
  }

  /**
   * Returns the valid frames of the last segment that has any, once they are durable. An archiver
   * that was killed may not have synced them.
   */
  List<ArchiveFrame> syncLastFrames() throws IOException {
    for (Path file : listFiles(SEGMENT_SUFFIX).reversed()) {
      List<ArchiveFrame> frames = readSegment(file).frames();
      if (!frames.isEmpty()) {
        try (FileChannel channel = FileChannel.open(file)) {
          channel.force(false);
        }
        return frames;
      }
    }
    return List.of();
  }

  /**
   * Returns the index that a backup must have reached for the archive to continue it up to its end.
   */
  LogIndex findStartIndex() throws IOException {
    List<Path> files = listFiles(START_SUFFIX);
    return files.isEmpty() ? LogIndex.ZERO : parseIndex(files.getLast());
  }

  /** Returns a frame of only the last data entry, if that follows {@link #findStartIndex}. */
  @Nullable ArchiveFrame findLastDataEntry() throws IOException {
    LogIndex startIndex = findStartIndex();
    for (Path file : listSegmentsFrom(startIndex).reversed()) {
      for (ArchiveFrame frame : readSegment(file).frames().reversed()) {
        for (LogEntry entry : frame.entries().reversed()) {
          // The first entry of a term is empty, and has neither a clock nor a mark.
          if (LoggedState.readClockMillis(entry) != 0) {
            return entry.index().isAfter(startIndex) ? frame.selectEntry(entry) : null;
          }
        }
      }
    }
    return null;
  }

  /**
   * Throws unless the files continue a backup at {@code backupIndex} without a gap, up to the first
   * {@code frameCount} frames of {@code lastSegment}.
   */
  void verifyFiles(LogIndex backupIndex, Path lastSegment, int frameCount) throws IOException {
    var _ = readOwnershipEvents(backupIndex);
    LogIndex index = backupIndex;
    for (Path file :
        listSegmentsFrom(
            backupIndex.isAfter(parseIndex(lastSegment)) ? parseIndex(lastSegment) : backupIndex)) {
      List<ArchiveFrame> frames = readSegment(file).frames();
      for (ArchiveFrame frame : frames) {
        if (frame.after().index().isAfter(index)) {
          throw new AdminException(
              "the entries between index %s and %s are missing".formatted(index, file));
        }
        LogIndex lastIndex = frame.getLastPosition().index();
        index = lastIndex.isAfter(index) ? lastIndex : index;
      }
      if (file.equals(lastSegment) && frames.size() >= frameCount) {
        return;
      }
    }
    throw new AdminException(lastSegment + " is damaged or missing");
  }

  /** Returns null if the last ownership file is missing or damaged. */
  @Nullable SlotOwnership findLastOwnership() throws IOException {
    return findLastEntry(OWNERSHIP_SUFFIX).map(LoggedState::findOwnership).orElse(null);
  }

  /** Returns null if the last dispute file is missing or damaged. */
  @Nullable Dispute findLastDispute() throws IOException {
    return findLastEntry(DISPUTE_SUFFIX).map(Dispute::findDispute).orElse(null);
  }

  private Optional<LogEntry> findLastEntry(String suffix) throws IOException {
    List<Path> files = listFiles(suffix);
    List<ArchiveFrame> frames = files.isEmpty() ? List.of() : readSegment(files.getLast()).frames();
    return frames.stream().findFirst().map(frame -> frame.entries().getFirst());
  }

  /**
   * Throws unless the archive extends from a backup at {@code backupIndex} to {@code timeMillis}.
   * It may still have gaps.
   */
  void checkReaches(LogIndex backupIndex, long timeMillis) throws IOException {
    long endMillis = findEndMillis(backupIndex, timeMillis);
    if (endMillis < timeMillis) {
      List<Path> files = listFiles(SEGMENT_SUFFIX);
      String damage = files.isEmpty() ? null : readSegment(files.getLast()).damage();
      throw describeGap(
          timeMillis,
          (endMillis == 0
                  ? getDirectory() + " has no valid frame"
                  : "it ends at " + Instant.ofEpochMilli(endMillis))
              + (damage == null ? "" : "; " + damage));
    }
  }

  /** Returns the last archived time, or any from {@code timeMillis} on, or 0 without a frame. */
  long findEndMillis(LogIndex backupIndex, long timeMillis) throws IOException {
    // After the clock was set back, the last segment need not have the latest time.
    boolean mayBeSetBack = findStartIndex().isAfter(backupIndex);
    long endMillis = 0;
    for (Iterator<Path> files = listSegmentsFrom(backupIndex).reversed().iterator();
        (endMillis == 0 || (mayBeSetBack && endMillis < timeMillis)) && files.hasNext(); ) {
      for (ArchiveFrame frame : readSegment(files.next()).frames()) {
        endMillis = Math.max(endMillis, getEndMillis(frame));
      }
    }
    return endMillis;
  }

  /** As {@link #findEndMillis}, but stops where the archiver has skipped entries. */
  long findContinuousEndMillis(LogIndex backupIndex, long timeMillis) throws IOException {
    if (!findStartIndex().isAfter(backupIndex)) {
      return findEndMillis(backupIndex, timeMillis);
    }
    LogIndex index = backupIndex;
    long endMillis = 0;
    for (Path file : listSegmentsFrom(backupIndex)) {
      for (ArchiveFrame frame : readSegment(file).frames()) {
        if (endMillis >= timeMillis || frame.after().index().isAfter(index)) {
          return endMillis;
        }
        endMillis = Math.max(endMillis, getEndMillis(frame));
        index = new LogIndex(Math.max(index.value(), frame.getLastPosition().index().value()));
      }
    }
    return endMillis;
  }

  private static long getEndMillis(ArchiveFrame frame) {
    return listTimes(frame).max().orElseThrow() - 1;
  }

  private static LongStream listTimes(ArchiveFrame frame) {
    return LongStream.concat(
        frame.entries().stream().mapToLong(LoggedState::readClockMillis),
        LongStream.of(frame.coveredMillis()));
  }

  /**
   * Returns the groups that an entry beyond {@code after} names as owners of this group's slots.
   * Earlier builds wrote no claimants files, so it also reads the segments that a replay reads.
   *
   * @param laterIndex as in {@link #replayEntries}
   */
  List<GroupId> listClaimants(LogIndex after, @Nullable LogIndex laterIndex) throws IOException {
    List<GroupId> claimants = new ArrayList<>();
    for (Path file : listFiles(CLAIMANTS_SUFFIX)) {
      if (parseIndex(file).isAfter(after)) {
        claimants.addAll(findClaimants(List.of(readEntryFile(file)), after));
      }
    }
    for (Path file : listSegmentsFrom(after)) {
      if (laterIndex == null || !parseIndex(file).isAfter(laterIndex)) {
        claimants.addAll(findClaimants(readSegment(file).frames(), after));
      }
    }
    return claimants;
  }

  private static List<GroupId> findClaimants(List<ArchiveFrame> frames, LogIndex after) {
    return frames.stream()
        .flatMap(frame -> frame.entries().stream())
        .filter(entry -> entry.index().isAfter(after))
        .flatMap(entry -> ReportedDisputeRow.findDisputes(entry).keySet().stream())
        .toList();
  }

  private ArchiveFrame readEntryFile(Path file) throws IOException {
    List<ArchiveFrame> frames = readSegment(file).frames();
    if (frames.size() != 1) {
      throw new AdminException(file + " is damaged");
    }
    return frames.getFirst();
  }

  List<OwnershipEvent> readOwnershipEvents(LogIndex after) throws IOException {
    List<OwnershipEvent> events = new ArrayList<>();
    long timeMillis = 0;
    for (Path file : listFiles(OWNERSHIP_SUFFIX)) {
      if (parseIndex(file).isAfter(after)) {
        ArchiveFrame frame = readEntryFile(file);
        LogEntry entry = frame.entries().getFirst();
        // The logged clock can be set back, but a replay ends at the first entry beyond its time.
        timeMillis =
            Math.max(
                timeMillis, Math.max(frame.coveredMillis(), LoggedState.readClockMillis(entry)));
        events.add(
            new OwnershipEvent(
                group, timeMillis, requireNonNull(LoggedState.findOwnership(entry))));
      }
    }
    return events;
  }

  /**
   * Applies the entries that follow the state of {@code store}, up to the first one after {@code
   * timeMillis}. It reads on, to detect a correction of the clock that has passed that time.
   *
   * @param marks starts at the last entry of {@code store}
   * @param laterIndex an index that is known to be from after {@code timeMillis}, or null to read
   *     to the end
   * @return null, or the reason why the archive does not determine the state at that time
   */
  @Nullable AdminException replayEntries(
      StateStore store, MarkSequence marks, long timeMillis, @Nullable LogIndex laterIndex)
      throws IOException {
    LogIndex index = store.getAppliedState().position().index();
    ReplayBoundary boundary = new ReplayBoundary(timeMillis);
    String damage = null;
    for (Path file : listSegmentsFrom(index)) {
      Segment segment = readSegment(file);
      for (ArchiveFrame frame : segment.frames()) {
        if (!marks.recordFrame(frame) && !boundary.isReached()) {
          return describeGap(
              timeMillis,
              "the group was rolled back, so " + file + " does not continue the backup");
        }
        if (index.isAfter(frame.getLastPosition().index())) {
          continue;
        }
        if (boundary.isReached() && laterIndex != null && index.isAfter(laterIndex)) {
          return null;
        }
        if (frame.after().index().isAfter(index)) {
          if (!boundary.isReached()) {
            return describeGap(
                timeMillis,
                requireNonNullElse(
                    damage,
                    "the entries between index %s and %s are missing".formatted(index, file)));
          }
          boundary.recordMissingEntries();
          index = frame.after().index();
        }
        List<LogEntry> entries =
            boundary.selectEntries(
                frame.entries().stream()
                    .skip(index.value() - frame.after().index().value())
                    .toList(),
                frame.coveredMillis());
        String ambiguity = boundary.findAmbiguity();
        if (ambiguity != null) {
          return describeGap(timeMillis, ambiguity + " (" + file + ")");
        }
        if (!entries.isEmpty()) {
          if (!frame.getPosition(index).equals(store.getAppliedState().position())) {
            return describeGap(timeMillis, file + " continues another entry at index " + index);
          }
          store.apply(entries);
        }
        index = frame.getLastPosition().index();
      }
      damage = segment.damage();
    }
    return boundary.isReached()
        ? null
        : describeGap(
            timeMillis, requireNonNullElse(damage, getDirectory() + " ends at index " + index));
  }

  /** Omits the segments that precede one with a valid frame from before {@code index}. */
  private List<Path> listSegmentsFrom(LogIndex index) throws IOException {
    List<Path> files = listFiles(SEGMENT_SUFFIX);
    for (int first = files.size() - 1; first > 0; first--) {
      Path file = files.get(first);
      if (index.isAfter(parseIndex(file)) && !readSegment(file).frames().isEmpty()) {
        return files.subList(first, files.size());
      }
    }
    return files;
  }

  AdminException describeGap(long timeMillis, String cause) {
    return new AdminException(
        "the archive of group %s does not cover %s: %s"
            .formatted(group, Instant.ofEpochMilli(timeMillis), cause));
  }

  private Segment readSegment(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    List<ArchiveFrame> frames = new ArrayList<>();
    for (ArchiveFrame frame; (frame = ArchiveFrame.tryDecode(bytes, file)) != null; ) {
      if (!frame.historyId().equals(historyId)) {
        throw new AdminException(file + " belongs to another group or history");
      }
      frames.add(frame);
    }
    return new Segment(
        frames,
        bytes.hasRemaining()
            ? file + " is damaged or incomplete at byte " + bytes.position()
            : null);
  }

  private List<Path> listFiles(String suffix) throws IOException {
    return listChildren(
        getDirectory(), "[0-9]{" + INDEX_DIGIT_COUNT + "}[-0-9]*" + Pattern.quote(suffix));
  }

  static List<Path> listChildren(Path directory, String namePattern) throws IOException {
    Pattern name = Pattern.compile(namePattern);
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> name.matcher(file.getFileName().toString()).matches())
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private static LogIndex parseIndex(Path file) {
    return new LogIndex(
        Long.parseLong(file.getFileName().toString().substring(0, INDEX_DIGIT_COUNT)));
  }
}
