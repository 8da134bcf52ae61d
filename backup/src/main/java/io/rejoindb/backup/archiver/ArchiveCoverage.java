package io.rejoindb.backup.archiver;

import io.rejoindb.backup.archive.BackupDirectory;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.point.OwnerAlignment;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether the latest backup and the archives of all its groups give each slot exactly one
 * owner, which a restore requires. Thread-safe.
 */
final class ArchiveCoverage {
  private static final long MAX_HANDOVER_NANOS =
      Duration.ofMillis(OwnerAlignment.MAX_ADJUSTMENT_MILLIS).toNanos();

  private final BackupDirectory backups;
  private final LongSupplier nanoClock;
  private final Map<GroupId, GroupArchive> archiveByGroup = new HashMap<>();
  private final Map<GroupId, SlotOwnership> ownershipByGroup = new TreeMap<>();
  private final Map<GroupId, Long> caughtUpNanosByGroup = new HashMap<>();

  /** The slots that have had no single owner ever since {@link #inexactSinceNanos}. */
  private SlotSet inexactSlots = SlotSet.EMPTY;

  private long inexactSinceNanos;

  ArchiveCoverage(BackupDirectory backups, LongSupplier nanoClock) {
    this.backups = backups;
    this.nanoClock = nanoClock;
  }

  /** Starts from {@code manifest} and the ownership files that continue it. */
  synchronized void recordBackup(BackupManifest manifest) throws IOException {
    archiveByGroup.clear();
    ownershipByGroup.clear();
    for (GroupBackup backup : manifest.groups()) {
      GroupArchive archive = backup.getArchive(backups);
      archiveByGroup.put(backup.group(), archive);
      ownershipByGroup.put(backup.group(), manifest.getOwnership(backup));
      var _ = tryReplaceOwnership(archive, archive.findLastOwnership());
    }
    updateInexactSlots();
  }

  /** Records the last ownership in {@code archive}, which is null if it has none. */
  synchronized void recordOwnership(GroupArchive archive, @Nullable SlotOwnership ownership) {
    if (tryReplaceOwnership(archive, ownership)) {
      updateInexactSlots();
    }
  }

  /** Records that the archive has every entry that {@code group} committed before the request. */
  synchronized void recordCaughtUp(GroupId group, long requestNanos) {
    caughtUpNanosByGroup.put(group, requestNanos);
  }

  synchronized Map<GroupId, SlotOwnership> getOwnershipByGroup() {
    return new TreeMap<>(ownershipByGroup);
  }

  synchronized boolean isExact() {
    return inexactSlots.isEmpty();
  }

  /**
   * Returns the slots that have had no single owner for longer than a restore tolerates. The groups
   * are polled at different times, so it waits until each has confirmed that, or is behind.
   */
  synchronized SlotSet findGapSlots() {
    boolean isConfirmed =
        nanoClock.getAsLong() - inexactSinceNanos > GroupArchiver.MAX_CURRENT_LAG.toNanos()
            || ownershipByGroup.keySet().stream()
                .map(group -> caughtUpNanosByGroup.getOrDefault(group, inexactSinceNanos))
                .allMatch(nanos -> nanos - inexactSinceNanos > MAX_HANDOVER_NANOS);
    return isConfirmed ? inexactSlots : SlotSet.EMPTY;
  }

  private boolean tryReplaceOwnership(GroupArchive archive, @Nullable SlotOwnership ownership) {
    SlotOwnership known = ownershipByGroup.get(archive.group());
    if (ownership == null
        || known == null
        || ownership.revision() <= known.revision()
        || !archive.equals(archiveByGroup.get(archive.group()))) {
      return false;
    }
    ownershipByGroup.put(archive.group(), ownership);
    return true;
  }

  private void updateInexactSlots() {
    SlotSet currentSlots = SlotCoverage.compute(ownershipByGroup).getInexactSlots();
    inexactSlots = inexactSlots.intersect(currentSlots);
    if (inexactSlots.isEmpty()) {
      inexactSlots = currentSlots;
      inexactSinceNanos = nanoClock.getAsLong();
    }
  }
}
