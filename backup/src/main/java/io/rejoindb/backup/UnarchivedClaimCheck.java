package io.rejoindb.backup;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.BackupManifest.GroupBackup;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a time at which a group with an incomplete archive may have claimed the selected slots.
 * Unlike a move, a claim is only in the claimant's log. In a partition, the owner's archive is the
 * same with and without it.
 */
record UnarchivedClaimCheck(RestorePoint point, long timeMillis) {
  /** Throws {@link AdminException} if one of {@code owners} may have outdated rows of the slots. */
  void checkOwners(List<GroupId> owners, SlotSet slots) throws IOException {
    Map<GroupId, Long> endMillisByGroup = findArchiveEnds(owners);
    endMillisByGroup.keySet().removeAll(point.nonClaimants());
    endMillisByGroup.values().removeIf(endMillis -> endMillis >= timeMillis);
    if (!endMillisByGroup.isEmpty()) {
      removeCoveredGroups(endMillisByGroup.keySet(), owners, slots);
    }
    if (endMillisByGroup.isEmpty()) {
      return;
    }
    BackupManifest later = point.findLaterManifest();
    for (GroupId owner : owners) {
      SlotOwnership ownership = point.readOwnership(owner);
      SlotSet owned = ownership.getOwnedSlots().intersect(slots);
      if (!owned.isEmpty() && (later == null || !excludesClaim(later, ownership, owned))) {
        var earliest = Collections.min(endMillisByGroup.entrySet(), Map.Entry.comparingByValue());
        throw new AdminException(
            "the archive of group %s does not cover %s: it ends at %s, and that group may have claimed slots %s of group %s since; if no claim-slots did so before the time, pass --no-claims-by %s"
                .formatted(
                    earliest.getKey(),
                    Instant.ofEpochMilli(timeMillis),
                    Instant.ofEpochMilli(earliest.getValue()),
                    owned,
                    owner,
                    endMillisByGroup.keySet().stream()
                        .map(GroupId::toString)
                        .collect(Collectors.joining(","))));
      }
    }
  }

  /** Returns up to when each group other than {@code owners} is archived without a gap. */
  private Map<GroupId, Long> findArchiveEnds(List<GroupId> owners) throws IOException {
    Map<GroupId, Long> endMillisByGroup = new TreeMap<>();
    for (GroupBackup backup : point.manifest().groups()) {
      if (!owners.contains(backup.group())) {
        endMillisByGroup.put(backup.group(), findArchiveEnd(backup));
      }
    }
    // The manifest of the point lacks the added groups that have no archived slots.
    BackupManifest stored;
    try (BackupRepository repository = BackupRepository.openForReading(point.backups())) {
      stored = repository.readManifest(point.backupName());
    }
    for (GroupArchive archive : point.listAddedArchives(stored)) {
      endMillisByGroup.put(
          archive.group(), archive.findContinuousEndMillis(LogIndex.ZERO, timeMillis));
    }
    for (GroupId group : listRecordedGroups(owners)) {
      if (group.value() >= stored.layout().getGroupIdLimit()) {
        endMillisByGroup.putIfAbsent(group, stored.startedAt().toEpochMilli());
      }
    }
    endMillisByGroup.keySet().removeAll(owners);
    return endMillisByGroup;
  }

  /** Returns the groups that files other than their own archives name. They may have no archive. */
  private List<GroupId> listRecordedGroups(List<GroupId> owners) throws IOException {
    List<GroupId> groups =
        new ArrayList<>(
            new AddedGroupFiles(point.backups(), point.manifest().clusterId()).listGroups());
    for (GroupId owner : owners) {
      groups.addAll(
          point
              .getArchive(owner)
              .listClaimants(
                  point.getBackup(owner).position().index(), point.findLaterIndex(owner)));
    }
    BackupManifest later = point.findLaterManifest();
    if (later != null) {
      groups.addAll(later.layout().getGroups());
    }
    return groups;
  }

  private long findArchiveEnd(GroupBackup backup) throws IOException {
    return Math.max(
        backup.timeMillis(),
        backup
            .getArchive(point.backups())
            .findContinuousEndMillis(backup.position().index(), timeMillis));
  }

  /**
   * Removes those of {@code groups} that a backup between the selected one and the time shows as
   * removed, or whose archives continue it up to the time, unless that backup shows a claim.
   */
  private void removeCoveredGroups(Set<GroupId> groups, List<GroupId> owners, SlotSet slots)
      throws IOException {
    BackupManifest intermediate = findIntermediateManifest();
    if (intermediate == null) {
      return;
    }
    for (GroupId owner : owners) {
      SlotOwnership ownership = point.readOwnership(owner);
      if (!excludesClaim(intermediate, ownership, ownership.getOwnedSlots().intersect(slots))) {
        return;
      }
    }
    groups.removeIf(intermediate.layout()::isRemoved);
    for (GroupBackup backup : intermediate.groups()) {
      if (groups.contains(backup.group()) && findArchiveEnd(backup) >= timeMillis) {
        groups.remove(backup.group());
      }
    }
  }

  /**
   * Returns the last intact manifest of a backup that started after the selected one, by the time.
   */
  private @Nullable BackupManifest findIntermediateManifest() throws IOException {
    try (BackupRepository repository = BackupRepository.openForReading(point.backups())) {
      for (String name : repository.listNames().reversed()) {
        BackupManifest manifest =
            name.compareTo(point.backupName()) > 0
                ? repository.tryReadManifest(name, _ -> {})
                : null;
        if (manifest != null && manifest.startedAt().toEpochMilli() <= timeMillis) {
          return manifest;
        }
      }
    }
    return null;
  }

  private static boolean excludesClaim(BackupManifest later, SlotOwnership earlier, SlotSet slots) {
    return later.getOwnershipByGroup().values().stream()
        .noneMatch(owner -> showsClaim(earlier, owner, slots.intersect(owner.getOwnedSlots())));
  }

  private static boolean showsClaim(SlotOwnership earlier, SlotOwnership later, SlotSet slots) {
    return slots.toBits().stream()
        .anyMatch(
            slot -> SlotAssignment.differsByAdoption(earlier.getEpoch(slot), later.getEpoch(slot)));
  }
}
