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
import java.util.List;
import java.util.OptionalLong;

/**
 * Refuses a time at which a group with an incomplete archive may have claimed the selected slots.
 * Unlike a move, a claim is only in the claimant's log. It requires that the owner does not answer.
 */
record UnarchivedClaimCheck(RestorePoint point, long timeMillis) {
  /** Above the archiver's poll interval, and below the time to stop, claim and restart a group. */
  private static final long MIN_OUTAGE_MILLIS = 2000;

  /** Throws {@link AdminException} if one of {@code owners} may have outdated rows of the slots. */
  void checkOwners(List<GroupId> owners, SlotSet slots) throws IOException {
    GroupId incompleteGroup = null;
    long endMillis = timeMillis;
    for (GroupBackup backup : point.manifest().groups()) {
      if (owners.contains(backup.group())) {
        continue;
      }
      GroupArchive archive = point.getArchive(backup.group());
      long groupEndMillis =
          Math.max(
              backup.timeMillis(),
              archive.findContinuousEndMillis(backup.position().index(), timeMillis));
      if (groupEndMillis < endMillis) {
        incompleteGroup = backup.group();
        endMillis = groupEndMillis;
      }
    }
    if (incompleteGroup == null) {
      return;
    }
    BackupManifest later = point.findLaterManifest();
    for (GroupId owner : owners) {
      SlotOwnership ownership = point.readOwnership(owner);
      SlotSet owned = ownership.getOwnedSlots().intersect(slots);
      if (owned.isEmpty() || (later != null && excludesClaim(later, ownership, owned))) {
        continue;
      }
      OptionalLong claimMillis = findEarliestClaimMillis(owner, ownership, owned, endMillis);
      if (claimMillis.isPresent()) {
        throw point
            .getArchive(incompleteGroup)
            .describeGap(
                timeMillis,
                "that group may have claimed slots %s while group %s did not answer; the latest earlier time that excludes this is %s"
                    .formatted(owned, owner, Instant.ofEpochMilli(claimMillis.getAsLong())));
      }
    }
  }

  /**
   * Returns the time from {@code endMillis} on after which {@code slots} may have been claimed, if
   * that precedes {@link #timeMillis}.
   */
  private OptionalLong findEarliestClaimMillis(
      GroupId owner, SlotOwnership ownership, SlotSet slots, long endMillis) throws IOException {
    GroupArchive archive = point.getArchive(owner);
    GroupBackup backup = point.getBackup(owner);
    LogIndex index = backup.position().index();
    // An outage counts even if only its last part follows endMillis.
    long startMillis = endMillis - MIN_OUTAGE_MILLIS;
    if (Math.abs(backup.timeMillis() - endMillis) < MIN_OUTAGE_MILLIS) {
      // The owner answered for its backup, before which the archive need not have frames.
      startMillis = backup.timeMillis();
    }
    OptionalLong outageMillis =
        archive.findOutageMillis(index, startMillis, timeMillis, MIN_OUTAGE_MILLIS);
    if (outageMillis.isPresent()) {
      return OptionalLong.of(Math.max(endMillis, outageMillis.getAsLong()));
    }
    // In a partition, the owner can answer the archiver. It logs the claim at the resolution.
    for (OwnershipEvent event : archive.readOwnershipEvents(index)) {
      if (event.timeMillis() > timeMillis && showsClaim(ownership, event.ownership(), slots)) {
        boolean followsLaterOutage =
            archive
                .findOutageMillis(index, timeMillis, event.timeMillis(), MIN_OUTAGE_MILLIS)
                .isPresent();
        return followsLaterOutage ? OptionalLong.empty() : OptionalLong.of(endMillis);
      }
    }
    return OptionalLong.empty();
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
