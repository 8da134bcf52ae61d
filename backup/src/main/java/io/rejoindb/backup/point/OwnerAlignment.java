package io.rejoindb.backup.point;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.archive.ArchiveEnd;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.archive.OwnershipEvent;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks that the archives reach a time, and gives each selected slot exactly one owner then. */
public final class OwnerAlignment {
  /** How far a time is moved back to avoid an instant at which a slot changes its owner. */
  public static final long MAX_ADJUSTMENT_MILLIS = 1000;

  private OwnerAlignment() {}

  /**
   * Returns {@code point}, or one up to a second earlier, at which each of {@code slots} has
   * exactly one owner. Groups' clocks differ slightly, and a moving slot has no owner for a few
   * milliseconds.
   *
   * @param groups those whose records are restored, or none for all. The slots of other groups move
   *     the time too, so that separate restores of all groups add up, but do not cause a refusal.
   */
  public static RestorePoint alignPoint(RestorePoint point, SlotSet slots, List<GroupId> groups)
      throws IOException {
    if (!(point.limit() instanceof ReplayLimit.Time(Instant time))) {
      return point;
    }
    Map<Long, List<OwnershipEvent>> eventsByTime =
        point.readOwnershipEvents().stream()
            .collect(
                Collectors.groupingBy(
                    OwnershipEvent::timeMillis, TreeMap::new, Collectors.toList()));
    Map<GroupId, SlotOwnership> ownership = point.manifest().getOwnershipByGroup();
    long alignedMillis = 0;
    SlotSet unclearSlots = SlotSet.EMPTY;
    for (Map.Entry<Long, List<OwnershipEvent>> instant : eventsByTime.entrySet()) {
      if (unclearSlots.isEmpty()) {
        alignedMillis = instant.getKey() - 1;
      }
      instant.getValue().forEach(event -> ownership.put(event.group(), event.ownership()));
      unclearSlots = SlotCoverage.compute(ownership).getInexactSlots().intersect(slots);
    }
    checkArchives(point, groups.isEmpty() ? point.findOwners(slots) : groups);
    if (unclearSlots.isEmpty()) {
      return point;
    }
    Instant alignedTime = Instant.ofEpochMilli(alignedMillis);
    if (time.toEpochMilli() - alignedMillis > MAX_ADJUSTMENT_MILLIS) {
      SlotSet involvedSlots = groups.isEmpty() ? slots : findInvolvedSlots(ownership, groups);
      if (!involvedSlots.containsAll(slots)) {
        return alignPoint(point, slots.intersect(involvedSlots), groups);
      }
      throw new AdminException(
          "at %s, slots %s have no single owner: they were moving, or %s lacks an ownership file or a group; the latest earlier time at which they have one is %s"
              .formatted(
                  time,
                  unclearSlots,
                  point.repository().getDirectory().path().resolve(GroupArchive.DIRECTORY_NAME),
                  alignedTime));
    }
    String backupName = point.manifest().isUsableAt(alignedTime) ? point.backupName() : null;
    return alignPoint(
        new RestorePoints(point.repository(), backupName).selectTime(alignedTime), slots, groups);
  }

  /**
   * Throws unless the archives of {@code groups} reach the point, and names the times that all do.
   */
  public static void checkArchives(RestorePoint point, List<GroupId> groups) throws IOException {
    Map<GroupId, ArchiveEnd> endByGroup = new TreeMap<>();
    for (GroupId group : groups) {
      LogIndex backupIndex = point.getBackup(group).position().index();
      endByGroup.put(group, point.getArchive(group).findEnd(backupIndex));
    }
    Optional<Map.Entry<GroupId, ArchiveEnd>> first =
        endByGroup.entrySet().stream()
            .min(Comparator.comparingLong(entry -> entry.getValue().timeMillis()))
            .filter(
                entry -> entry.getValue().timeMillis() < point.getCompleteTime().toEpochMilli());
    if (first.isPresent()) {
      GroupId group = first.get().getKey();
      ArchiveEnd end = first.get().getValue();
      throw point.describeGap(
          group,
          describeEnd(point.getArchive(group), end)
              + describeUsableTimes(point, Instant.ofEpochMilli(end.timeMillis())));
    }
  }

  private static String describeEnd(GroupArchive archive, ArchiveEnd end) throws IOException {
    if (archive.findStartIndex().isAfter(end.index())) {
      return "the entries after index " + end.index() + " are missing";
    }
    String damage = archive.findLastDamage();
    return (end.timeMillis() == 0
            ? archive.getPath() + " has no valid frame"
            : "it ends at " + Instant.ofEpochMilli(end.timeMillis()))
        + (damage == null ? "" : "; " + damage);
  }

  private static String describeUsableTimes(RestorePoint point, Instant endTime)
      throws IOException {
    String range =
        point
            .manifest()
            .findUsableTime()
            .filter(startTime -> !startTime.isAfter(endTime))
            .map(startTime -> "; all selected groups cover " + startTime + " to " + endTime)
            .orElse("");
    return range
        + point
            .repository()
            .streamLaterManifests(point.backupName())
            .findFirst()
            .flatMap(BackupManifest::findUsableTime)
            .map(time -> "; the next backup covers the times from " + time)
            .orElse("; --time latest takes all that is archived");
  }

  /** Returns the slots that {@code groups} own or are moving, and those released to them. */
  private static SlotSet findInvolvedSlots(
      Map<GroupId, SlotOwnership> ownershipByGroup, List<GroupId> groups) {
    SlotSet slots = SlotSet.EMPTY;
    for (Map.Entry<GroupId, SlotOwnership> entry : ownershipByGroup.entrySet()) {
      SlotOwnership ownership = entry.getValue();
      slots =
          slots.union(
              ownership.selectSlots(assignment ->
                  groups.contains(requireNonNullElse(assignment.recipient(), entry.getKey()))));
      if (groups.contains(entry.getKey())) {
        slots = ownership.moves().stream().map(SlotMove::slots).reduce(slots, SlotSet::union);
      }
    }
    return slots;
  }
}
