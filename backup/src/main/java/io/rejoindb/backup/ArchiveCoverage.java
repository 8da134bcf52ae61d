package io.rejoindb.backup;

import static java.util.Objects.requireNonNull;

import io.rejoindb.backup.BackupManifest.GroupBackup;
import io.rejoindb.backup.GroupArchive.Dispute;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether the latest backup and the archives of all its groups give each slot exactly one
 * owner that does not dispute it, which a restore requires. Thread-safe.
 */
final class ArchiveCoverage {
  private static final long MAX_HANDOVER_NANOS =
      Duration.ofMillis(RestorePoint.MAX_ADJUSTMENT_MILLIS).toNanos();

  private final Path backups;
  private final LongSupplier nanoClock;
  private final Map<GroupId, GroupArchive> archiveByGroup = new HashMap<>();
  private final Map<GroupId, SlotOwnership> ownershipByGroup = new HashMap<>();
  private final Map<GroupArchive, Dispute> disputeByArchive = new HashMap<>();
  private final Map<GroupId, Long> caughtUpNanosByGroup = new HashMap<>();

  /** The slots that have had no single owner ever since {@link #inexactSinceNanos}. */
  private SlotSet inexactSlots = SlotSet.EMPTY;

  private long inexactSinceNanos;

  ArchiveCoverage(Path backups, LongSupplier nanoClock) {
    this.backups = backups;
    this.nanoClock = nanoClock;
  }

  /** Starts from {@code manifest} and the ownership files that continue it. */
  synchronized void recordBackup(BackupManifest manifest) throws IOException {
    archiveByGroup.clear();
    ownershipByGroup.clear();
    disputeByArchive.clear();
    for (GroupBackup backup : manifest.groups()) {
      GroupArchive archive = backup.getArchive(backups);
      archiveByGroup.put(backup.group(), archive);
      ownershipByGroup.put(backup.group(), manifest.getOwnership(backup));
      var _ = tryReplaceOwnership(archive, archive.findLastOwnership());
      // No backup completes during a dispute.
      disputeByArchive.put(archive, new Dispute(backup.position().index(), SlotSet.EMPTY));
      var _ = tryReplaceDispute(archive, archive.findLastDispute());
    }
    updateInexactSlots();
  }

  /** Records the last ownership in {@code archive}, which is null if it has none. */
  synchronized void recordOwnership(GroupArchive archive, @Nullable SlotOwnership ownership) {
    if (tryReplaceOwnership(archive, ownership)) {
      updateInexactSlots();
    }
  }

  /** Records the last dispute in {@code archive}, which is null if it has none. */
  synchronized void recordDispute(GroupArchive archive, @Nullable Dispute dispute) {
    if (tryReplaceDispute(archive, dispute)) {
      updateInexactSlots();
    }
  }

  /** Records that the archive has every entry that {@code group} committed before the request. */
  synchronized void recordCaughtUp(GroupId group, long requestNanos) {
    caughtUpNanosByGroup.put(group, requestNanos);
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

  private boolean tryReplaceDispute(GroupArchive archive, @Nullable Dispute dispute) {
    Dispute known = disputeByArchive.get(archive);
    if (dispute == null || known == null || !dispute.index().isAfter(known.index())) {
      return false;
    }
    disputeByArchive.put(archive, dispute);
    return true;
  }

  private void updateInexactSlots() {
    SlotSet currentSlots = SlotCoverage.compute(ownershipByGroup).getInexactSlots();
    for (Map.Entry<GroupArchive, Dispute> entry : disputeByArchive.entrySet()) {
      SlotOwnership ownership = requireNonNull(ownershipByGroup.get(entry.getKey().group()));
      currentSlots =
          currentSlots.union(entry.getValue().slots().intersect(ownership.getOwnedSlots()));
    }
    inexactSlots = inexactSlots.intersect(currentSlots);
    if (inexactSlots.isEmpty()) {
      inexactSlots = currentSlots;
      inexactSinceNanos = nanoClock.getAsLong();
    }
  }
}
