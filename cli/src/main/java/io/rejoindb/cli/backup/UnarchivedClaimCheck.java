package io.rejoindb.cli.backup;

import io.rejoindb.admin.AdminException;
import io.rejoindb.cli.backup.BackupManifest.GroupBackup;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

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
        long endMillis =
            point
                .getArchive(backup.group())
                .findContinuousEndMillis(backup.position().index(), timeMillis);
        endMillisByGroup.put(backup.group(), Math.max(backup.timeMillis(), endMillis));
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
    // An added group has no archive if the archiver's group-changes lacks it.
    for (GroupId owner : owners) {
      point.getArchive(owner).listClaimants(point.getBackup(owner).position().index()).stream()
          .filter(claimant -> claimant.value() >= stored.layout().getGroupIdLimit())
          .forEach(claimant ->
              endMillisByGroup.putIfAbsent(claimant, stored.startedAt().toEpochMilli()));
    }
    endMillisByGroup.keySet().removeAll(owners);
    return endMillisByGroup;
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
