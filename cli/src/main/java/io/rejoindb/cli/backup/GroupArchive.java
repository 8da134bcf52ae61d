package io.rejoindb.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.storage.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The archived log of one history of a group. A segment {@code INDEX-N.log} has the frames that
 * follow that index. {@code INDEX.ownership} repeats an entry that changes the group's slots, so
 * that a restore finds each slot's owner without reading every group's segments. An empty {@code
 * INDEX.start} marks where it began without a backup to continue.
 */
record GroupArchive(Path backups, GroupId group, HistoryId historyId) {
  static final String DIRECTORY_NAME = "archive";
  static final String SEGMENT_SUFFIX = ".log";
  static final String OWNERSHIP_SUFFIX = ".ownership";
  static final String START_SUFFIX = ".start";
  private static final int INDEX_DIGIT_COUNT = 19;

  /** The frames of a segment up to the first invalid one, which {@code damage} describes. */
  record Segment(List<ArchiveFrame> frames, @Nullable String damage) {}

  Path getDirectory() {
    return backups.resolve(DIRECTORY_NAME, "group-" + group, historyId.value().toString());
  }

  Path getFile(LogIndex index, String suffix) {
    return getDirectory()
        .resolve(
            String.format(Locale.ROOT, "%0" + INDEX_DIGIT_COUNT + "d%s", index.value(), suffix));
  }

  /** Returns the end of the last valid frame. */
  Optional<LogPosition> findLastPosition() throws IOException {
    for (Path file : listFiles(SEGMENT_SUFFIX).reversed()) {
      List<ArchiveFrame> frames = readSegment(file).frames();
      if (!frames.isEmpty()) {
        return Optional.of(frames.getLast().getLastPosition());
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the index that a backup must have reached for the archive to continue it up to its end.
   */
  LogIndex findStartIndex() throws IOException {
    List<Path> files = listFiles(START_SUFFIX);
    return files.isEmpty() ? LogIndex.ZERO : parseIndex(files.getLast());
  }

  /** Returns null if the last ownership file is missing or damaged. */
  @Nullable SlotOwnership findLastOwnership() throws IOException {
    List<Path> files = listFiles(OWNERSHIP_SUFFIX);
    List<ArchiveFrame> frames = files.isEmpty() ? List.of() : readSegment(files.getLast()).frames();
    return frames.isEmpty()
        ? null
        : LoggedState.findOwnership(frames.getFirst().entries().getFirst());
  }

  /** Throws unless the archive extends to {@code timeMillis}. It may still have gaps. */
  void checkReaches(long timeMillis) throws IOException {
    long endMillis = 0;
    for (Iterator<Path> files = listFiles(SEGMENT_SUFFIX).reversed().iterator();
        endMillis == 0 && files.hasNext(); ) {
      for (ArchiveFrame frame : readSegment(files.next()).frames()) {
        endMillis = Math.max(endMillis, frame.coveredMillis() - 1);
        for (LogEntry entry : frame.entries()) {
          endMillis = Math.max(endMillis, LoggedState.readClockMillis(entry) - 1);
        }
      }
    }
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

  List<OwnershipEvent> readOwnershipEvents(LogIndex after) throws IOException {
    List<OwnershipEvent> events = new ArrayList<>();
    long timeMillis = 0;
    for (Path file : listFiles(OWNERSHIP_SUFFIX)) {
      if (parseIndex(file).isAfter(after)) {
        List<ArchiveFrame> frames = readSegment(file).frames();
        if (frames.size() != 1) {
          throw new AdminException(file + " is damaged");
        }
        LogEntry entry = frames.getFirst().entries().getFirst();
        // The logged clock can be set back, but a replay ends at the first entry beyond its time.
        timeMillis =
            Math.max(
                timeMillis,
                Math.max(frames.getFirst().coveredMillis(), LoggedState.readClockMillis(entry)));
        events.add(
            new OwnershipEvent(
                group, timeMillis, requireNonNull(LoggedState.findOwnership(entry))));
      }
    }
    return events;
  }

  /**
   * Applies the entries that follow the state of {@code store}, up to the first one after {@code
   * timeMillis}.
   *
   * @return null, or the reason why the archive ends earlier
   */
  @Nullable AdminException replayEntries(StateStore store, long timeMillis) throws IOException {
    LogIndex index = store.getAppliedState().position().index();
    List<Path> files = listFiles(SEGMENT_SUFFIX);
    String damage = null;
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      if (fileIndex + 1 < files.size() && index.isAfter(parseIndex(files.get(fileIndex + 1)))) {
        continue;
      }
      Segment segment = readSegment(files.get(fileIndex));
      for (ArchiveFrame frame : segment.frames()) {
        if (frame.after().index().isAfter(index)) {
          return describeGap(
              timeMillis,
              requireNonNullElse(
                  damage,
                  "the entries between index %s and %s are missing"
                      .formatted(index, files.get(fileIndex))));
        }
        List<LogEntry> newEntries =
            frame.entries().stream().skip(index.value() - frame.after().index().value()).toList();
        if (!newEntries.isEmpty()
            && !frame.getPosition(index).equals(store.getAppliedState().position())) {
          return describeGap(
              timeMillis, files.get(fileIndex) + " continues another entry at index " + index);
        }
        List<LogEntry> entries =
            newEntries.stream()
                .takeWhile(entry -> LoggedState.readClockMillis(entry) <= timeMillis)
                .toList();
        if (!entries.isEmpty()) {
          store.apply(entries);
          index = entries.getLast().index();
        }
        if (entries.size() < newEntries.size() || frame.coveredMillis() > timeMillis) {
          return null;
        }
      }
      damage = segment.damage();
    }
    return describeGap(
        timeMillis, requireNonNullElse(damage, getDirectory() + " ends at index " + index));
  }

  private AdminException describeGap(long timeMillis, String cause) {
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
    Pattern name =
        Pattern.compile("[0-9]{" + INDEX_DIGIT_COUNT + "}[-0-9]*" + Pattern.quote(suffix));
    try (Stream<Path> files = Files.list(getDirectory())) {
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
