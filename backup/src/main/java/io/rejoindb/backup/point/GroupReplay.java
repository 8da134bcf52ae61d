package io.rejoindb.backup.point;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.archive.ArchiveEnd;
import io.rejoindb.backup.archive.ArchiveFrame;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.archive.MarkSequence;
import io.rejoindb.backup.archive.Segment;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.store.state.OwnershipRows;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Brings one group's backup to a {@link RestorePoint}. The result is exact, or it is refused. */
public final class GroupReplay {
  /**
   * A restored group.
   *
   * @param timeMillis the records that expire up to this time have expired
   * @param earlyEnd why the archive of a group without slots does not reach the point, or null
   */
  public record Result(SlotSet ownedSlots, long timeMillis, @Nullable AdminException earlyEnd) {}

  private final RestorePoint point;
  private final GroupId group;
  private final GroupArchive archive;
  private final ReplayStore store;

  private GroupReplay(RestorePoint point, GroupId group, ReplayStore store) {
    this.point = point;
    this.group = group;
    this.store = store;
    archive = point.getArchive(group);
  }

  /**
   * Replays the archive onto {@code store}, which has the backup of {@code group}.
   *
   * @throws AdminException if the files do not determine the group's state
   */
  public static Result replayArchive(RestorePoint point, GroupId group, ReplayStore store)
      throws IOException {
    return new GroupReplay(point, group, store).replayArchive();
  }

  private Result replayArchive() throws IOException {
    AdminException gap =
        switch (point.limit()) {
          case ReplayLimit.Time(Instant time) ->
              replayFrames(new TimeBoundary(time.toEpochMilli()), findLaterIndex(time));
          case ReplayLimit.Ends(var endByGroup) -> replayToEnd(endByGroup.get(group));
        };
    List<SlotRange> initialSlots = point.manifest().layout().getInitialSlots(group);
    SlotSet ownedSlots =
        store.readRows(rows -> OwnershipRows.readOwnership(rows, initialSlots)).getOwnedSlots();
    SlotSet disputedSlots = store.readRows(LoggedState::readDisputedSlots).intersect(ownedSlots);
    if (!disputedSlots.isEmpty()) {
      throw new AdminException(
          "slots %s are disputed in this state of group %s, and another group may have newer rows; choose a backup or a time outside the dispute"
              .formatted(disputedSlots, group));
    }
    SlotSet expectedSlots =
        point.getLastOwnership(group, point.recoverOwnershipEvents(group)).getOwnedSlots();
    if (gap != null && !(ownedSlots.isEmpty() && expectedSlots.isEmpty())) {
      throw gap;
    }
    if (!ownedSlots.equals(expectedSlots)) {
      throw new AdminException(
          archive.getPath() + " lacks an ownership file for a change in its log");
    }
    long timeMillis =
        point.limit() instanceof ReplayLimit.Time(Instant time)
            ? time.toEpochMilli()
            : store.readRows(LoggedState::readClockMillis);
    return new Result(ownedSlots, timeMillis, gap);
  }

  private @Nullable AdminException replayToEnd(@Nullable ArchiveEnd end) throws IOException {
    return end == null || end.index().equals(store.getPosition().index())
        ? null
        : replayFrames(new IndexBoundary(end.index()), LogIndex.ZERO);
  }

  /**
   * Applies the entries before {@code boundary}. It reads on, to detect a correction of a clock
   * that has passed it.
   *
   * @param laterIndex the last index to read, or null to read to the end
   * @return null, or the reason why the archive does not determine the state at the boundary
   */
  private @Nullable AdminException replayFrames(
      ReplayBoundary boundary, @Nullable LogIndex laterIndex) throws IOException {
    LogIndex index = store.getPosition().index();
    MarkSequence marks =
        new MarkSequence(
            index,
            store.readRows(Timeline::readLastMark),
            OptionalLong.of(store.readRows(LoggedState::readClockMillis)));
    String damage = null;
    for (String name : archive.listSegmentsFrom(index)) {
      Segment segment = archive.readSegment(name);
      for (ArchiveFrame frame : segment.frames()) {
        if (!marks.recordFrame(frame) && !boundary.isReached()) {
          return describeGap(
              "the group was rolled back, so " + segment.file() + " does not continue the backup");
        }
        if (index.isAfter(frame.getLastPosition().index())) {
          continue;
        }
        if (boundary.isReached() && laterIndex != null && index.isAfter(laterIndex)) {
          return null;
        }
        if (frame.after().index().isAfter(index)) {
          if (!boundary.isReached()) {
            String missing =
                "the entries between index %s and %s are missing".formatted(index, segment.file());
            return describeEnd(requireNonNullElse(damage, missing));
          }
          boundary.recordMissingEntries();
          index = frame.after().index();
        }
        String problem = applyFrame(frame, index, boundary);
        if (problem != null) {
          return describeGap(problem + " (" + segment.file() + ")");
        }
        index = frame.getLastPosition().index();
      }
      damage = segment.damage();
    }
    return boundary.isReached()
        ? null
        : describeEnd(requireNonNullElse(damage, archive.getPath() + " ends at index " + index));
  }

  /** Applies the selected entries after {@code index}, or returns why it cannot. */
  private @Nullable String applyFrame(ArchiveFrame frame, LogIndex index, ReplayBoundary boundary)
      throws IOException {
    int knownCount = Math.toIntExact(index.value() - frame.after().index().value());
    List<LogEntry> entries =
        boundary.selectEntries(
            frame.entries().subList(knownCount, frame.entries().size()), frame.coveredMillis());
    if (boundary.findAmbiguity() != null || entries.isEmpty()) {
      return boundary.findAmbiguity();
    }
    if (!frame.getPosition(index).equals(store.getPosition())) {
      return "it continues another entry at index " + index;
    }
    store.applyEntries(entries);
    return null;
  }

  /**
   * Returns an index that a later backup proves to be from after {@code time}, by another clock
   * than the group's, or null if there is none.
   */
  private @Nullable LogIndex findLaterIndex(Instant time) throws IOException {
    return point
        .repository()
        .streamLaterManifests(point.backupName())
        .filter(later -> later.startedAt().isAfter(time))
        .findFirst()
        .flatMap(later -> later.findGroup(group))
        .filter(backup -> backup.getArchive(archive.backups()).equals(archive))
        .map(backup -> backup.position().index())
        .orElse(null);
  }

  private AdminException describeEnd(String cause) {
    Instant lastWriteTime = Instant.ofEpochMilli(store.readRows(LoggedState::readClockMillis));
    return describeGap(cause + "; its last write before that is of " + lastWriteTime);
  }

  private AdminException describeGap(String cause) {
    return point.describeGap(group, cause);
  }
}
