package io.rejoindb.backup.point;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.archive.ArchiveEnd;
import io.rejoindb.backup.archive.ArchiveFrame;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.archive.OwnershipEvent;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Finds the latest entry of each group's archive at which each slot has exactly one owner.
 *
 * <p>It starts at the ends of the archives. While a slot has no owner or two, it undoes the latest
 * change of that slot: a release whose acquisition is not archived, or an acquisition whose release
 * is not. That ends at the backup at the latest. Clocks decide nothing, and a group whose archive
 * ends early holds back only the groups with which it has exchanged slots since.
 */
final class LatestCut {
  /** A change of the owner of a slot, at {@code eventIndex} in the events of {@code group}. */
  private record OwnerChange(GroupId group, int eventIndex, SlotEpoch epoch) {}

  private final RestorePoint backup;
  private final Map<GroupId, ArchiveEnd> endByGroup = new TreeMap<>();
  private final Map<GroupId, List<OwnershipEvent>> eventsByGroup = new TreeMap<>();
  private final Map<GroupId, SlotOwnership> ownershipByGroup = new TreeMap<>();

  private LatestCut(RestorePoint backup) {
    this.backup = backup;
  }

  /** Returns {@link ReplayLimit#NONE} if no archive adds anything to {@code backup}. */
  static ReplayLimit findCut(RestorePoint backup) throws IOException {
    return new LatestCut(backup).findCut();
  }

  /** Returns the last entry that can be replayed onto the backup of {@code group}. */
  static ArchiveEnd findEnd(RestorePoint point, GroupId group) throws IOException {
    GroupBackup copy = point.getBackup(group);
    GroupArchive archive = point.getArchive(group);
    ArchiveEnd backupEnd = getBackupEnd(point, group);
    if (copy.ownership() == null || archive.contradictsBackup(copy.position(), copy.getMark())) {
      return backupEnd;
    }
    ArchiveEnd end = archive.findEnd(copy.position().index());
    return new ArchiveEnd(end.index(), Math.max(end.timeMillis(), backupEnd.timeMillis()));
  }

  /** Like {@link #findEnd}, but reads every segment, and stops at damaged or missing entries. */
  static ArchiveEnd findIntactEnd(RestorePoint point, GroupId group) throws IOException {
    ArchiveEnd lastEnd = findEnd(point, group);
    ArchiveEnd end = getBackupEnd(point, group);
    GroupArchive archive = point.getArchive(group);
    for (String name : archive.listSegmentsFrom(end.index())) {
      for (ArchiveFrame frame : archive.readSegment(name).frames()) {
        if (end.index().isAtLeast(lastEnd.index()) || frame.after().index().isAfter(end.index())) {
          return end;
        }
        end = end.addFrame(frame);
      }
    }
    return end;
  }

  private static ArchiveEnd getBackupEnd(RestorePoint point, GroupId group) {
    return new ArchiveEnd(
        point.getBackup(group).position().index(), point.manifest().startedAt().toEpochMilli());
  }

  private ReplayLimit findCut() throws IOException {
    List<GroupId> groups = backup.manifest().layout().getGroups();
    for (GroupId group : groups) {
      endByGroup.put(group, findEnd(backup, group));
    }
    if (groups.stream()
        .allMatch(group -> getBackupEnd(backup, group).equals(endByGroup.get(group)))) {
      return ReplayLimit.NONE;
    }
    RestorePoint ends = backup.withLimit(new ReplayLimit.Ends(endByGroup));
    for (GroupId group : groups) {
      setEvents(group, ends.readOwnershipEvents(group));
    }
    for (SlotSet slots = findUnclearSlots(); !slots.isEmpty(); slots = findUnclearSlots()) {
      undoChange(findLatestChange(slots.ranges().getFirst().first()));
    }
    return new ReplayLimit.Ends(withoutLagOfEmptyGroups());
  }

  private SlotSet findUnclearSlots() {
    return SlotCoverage.compute(ownershipByGroup).getInexactSlots();
  }

  /** A group that has released all its slots has no later writes, and may have been removed. */
  private Map<GroupId, ArchiveEnd> withoutLagOfEmptyGroups() {
    long lastMillis =
        endByGroup.values().stream().mapToLong(ArchiveEnd::timeMillis).max().orElse(0);
    Map<GroupId, ArchiveEnd> ends = new TreeMap<>(endByGroup);
    ends.replaceAll((group, end) ->
        requireNonNull(ownershipByGroup.get(group)).getOwnedSlots().isEmpty()
            ? new ArchiveEnd(end.index(), lastMillis)
            : end);
    return ends;
  }

  /**
   * A slot whose owners are those of the backup can still be in transit: the backup has a release
   * by a later owner, and the archive the start of the matching import.
   */
  private OwnerChange findLatestChange(int slot) {
    return findLatestChange(slot, ownership -> ownership.ownsSlot(slot))
        .or(() -> findLatestChange(slot, ownership -> ownership.findImport(slot) != null))
        .orElseThrow(() ->
            new AdminException(
                "slot %d has no single owner in %s or its archive"
                    .formatted(slot, backup.backupName())));
  }

  private Optional<OwnerChange> findLatestChange(int slot, Predicate<SlotOwnership> property) {
    List<OwnerChange> changes = new ArrayList<>();
    eventsByGroup.forEach((group, events) -> {
      for (int index = events.size() - 1; index >= 0; index--) {
        SlotOwnership changed = getOwnership(group, index + 1);
        SlotOwnership earlier = getOwnership(group, index);
        if (property.test(changed) != property.test(earlier)) {
          changes.add(new OwnerChange(group, index, changed.getEpoch(slot)));
          break;
        }
      }
    });
    return changes.stream().max(Comparator.comparing(OwnerChange::epoch));
  }

  private void undoChange(OwnerChange change) {
    List<OwnershipEvent> events = requireNonNull(eventsByGroup.get(change.group));
    OwnershipEvent event = events.get(change.eventIndex);
    endByGroup.put(
        change.group,
        new ArchiveEnd(
            new LogIndex(event.index().value() - 1),
            Math.max(event.timeMillis() - 1, getBackupEnd(backup, change.group).timeMillis())));
    setEvents(change.group, events.subList(0, change.eventIndex));
  }

  private void setEvents(GroupId group, List<OwnershipEvent> events) {
    eventsByGroup.put(group, events);
    ownershipByGroup.put(group, getOwnership(group, events.size()));
  }

  /** Returns the ownership of {@code group} after its first {@code eventCount} events. */
  private SlotOwnership getOwnership(GroupId group, int eventCount) {
    return eventCount == 0
        ? backup.manifest().getOwnership(backup.getBackup(group))
        : requireNonNull(eventsByGroup.get(group)).get(eventCount - 1).ownership();
  }
}
