package io.rejoindb.backup.point;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.archive.ArchiveEnd;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.archive.OwnershipEvent;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A state that can be restored: a backup, and some of the archive that continues it.
 *
 * @param manifest that of the backup, with an empty copy of each later group that owns slots
 */
public record RestorePoint(
    BackupRepository repository, String backupName, BackupManifest manifest, ReplayLimit limit) {
  /** The operator is told about a group whose archive ends this much before another's. */
  private static final Duration MAX_SILENT_LAG = Duration.ofSeconds(10);

  public GroupBackup getBackup(GroupId group) {
    return manifest
        .findGroup(group)
        .orElseThrow(() -> new ConfigException(backupName + " has no group " + group));
  }

  public GroupArchive getArchive(GroupId group) {
    return getBackup(group).getArchive(repository.getDirectory());
  }

  /** Returns the ownership of {@code group} at this point, according to its ownership files. */
  public SlotOwnership readOwnership(GroupId group) throws IOException {
    return getLastOwnership(group, readOwnershipEvents(group));
  }

  /** Returns the ownership of {@code group} after {@code events}, which follow its backup. */
  SlotOwnership getLastOwnership(GroupId group, List<OwnershipEvent> events) {
    return events.isEmpty()
        ? manifest.getOwnership(getBackup(group))
        : events.getLast().ownership();
  }

  /** Returns the groups that own any of {@code slots} at this point. */
  public List<GroupId> findOwners(SlotSet slots) throws IOException {
    List<GroupId> owners = new ArrayList<>();
    for (GroupId group : manifest.layout().getGroups()) {
      if (readOwnership(group).getOwnedSlots().intersects(slots)) {
        owners.add(group);
      }
    }
    return owners;
  }

  /** Returns the slots that {@code groups} own at this point. */
  public SlotSet findSlots(List<GroupId> groups) throws IOException {
    SlotSet slots = SlotSet.EMPTY;
    for (GroupId group : groups) {
      slots = slots.union(readOwnership(group).getOwnedSlots());
    }
    return slots;
  }

  /** Returns the changes of all groups' ownership between the backup and this point. */
  public List<OwnershipEvent> readOwnershipEvents() throws IOException {
    List<OwnershipEvent> events = new ArrayList<>();
    for (GroupId group : manifest.layout().getGroups()) {
      events.addAll(readOwnershipEvents(group));
    }
    return events;
  }

  /** Returns a time up to which this point has every acknowledged write. */
  public Instant getCompleteTime() {
    return switch (limit) {
      case ReplayLimit.Time(Instant time) -> time;
      case ReplayLimit.Ends(var endByGroup) ->
          endByGroup.values().stream()
              .map(end -> Instant.ofEpochMilli(end.timeMillis()))
              .min(Comparator.naturalOrder())
              .orElse(manifest.startedAt());
    };
  }

  /** Returns the same time from the preceding backup, if {@code group} has one archive in both. */
  public Optional<RestorePoint> findEarlierEquivalent(GroupId group) throws IOException {
    if (!(limit instanceof ReplayLimit.Time(Instant time))) {
      return Optional.empty();
    }
    for (String name : repository.listNames().reversed()) {
      BackupManifest earlier =
          name.compareTo(backupName) < 0 ? repository.tryReadManifest(name, _ -> {}) : null;
      if (earlier != null && earlier.isUsableAt(time) && earlier.findGroup(group).isPresent()) {
        return Optional.of(new RestorePoint(repository, name, earlier, limit))
            .filter(point -> point.getArchive(group).equals(getArchive(group)));
      }
    }
    return Optional.empty();
  }

  /** Reads the whole archive of {@code group} after the backup. */
  public boolean hasDamagedArchive(GroupId group) throws IOException {
    return LatestCut.findEnd(this, group)
        .index()
        .isAfter(LatestCut.findIntactEnd(this, group).index());
  }

  /** Returns the last entry of {@code group} before the first damaged or missing one. */
  public RestorePoint selectIntactEnd(GroupId group) throws IOException {
    return withLimit(new ReplayLimit.Ends(Map.of(group, LatestCut.findIntactEnd(this, group))));
  }

  /** Names the backup and the time, and the groups whose archives end early. */
  public String describeState() {
    if (limit.equals(ReplayLimit.NONE)) {
      return backupName;
    }
    String text = backupName + " and the archive up to " + getCompleteTime();
    if (!(limit instanceof ReplayLimit.Ends(var endByGroup))) {
      return text;
    }
    long lastMillis =
        endByGroup.values().stream().mapToLong(ArchiveEnd::timeMillis).max().orElse(0);
    List<GroupId> earlyGroups =
        endByGroup.entrySet().stream()
            .filter(end -> lastMillis - end.getValue().timeMillis() > MAX_SILENT_LAG.toMillis())
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    return earlyGroups.isEmpty()
        ? text
        : "%s (groups %s end early; the others reach %s)"
            .formatted(text, earlyGroups, Instant.ofEpochMilli(lastMillis));
  }

  RestorePoint withManifest(BackupManifest newManifest) {
    return new RestorePoint(repository, backupName, newManifest, limit);
  }

  RestorePoint withLimit(ReplayLimit newLimit) {
    return new RestorePoint(repository, backupName, manifest, newLimit);
  }

  /** Returns the changes of one group's ownership between the backup and this point, in order. */
  List<OwnershipEvent> readOwnershipEvents(GroupId group) throws IOException {
    LogIndex backupIndex = getBackup(group).position().index();
    Predicate<OwnershipEvent> isIncluded;
    switch (limit) {
      case ReplayLimit.Time(Instant time) ->
          isIncluded = event -> event.timeMillis() <= time.toEpochMilli();
      case ReplayLimit.Ends(var endByGroup) -> {
        ArchiveEnd end = endByGroup.get(group);
        if (end == null) {
          return List.of();
        }
        isIncluded = event -> end.index().isAtLeast(event.index());
      }
    }
    return getArchive(group).readOwnershipEvents(backupIndex).stream().filter(isIncluded).toList();
  }

  /**
   * Like {@link #readOwnershipEvents}, but the segments replace a damaged ownership file, which
   * only repeats an entry. Their times are inexact, so that needs a limit by index.
   */
  List<OwnershipEvent> recoverOwnershipEvents(GroupId group) throws IOException {
    try {
      return readOwnershipEvents(group);
    } catch (AdminException | IOException damage) {
      ArchiveEnd end =
          limit instanceof ReplayLimit.Ends(var endByGroup) ? endByGroup.get(group) : null;
      if (end == null) {
        throw damage;
      }
      return getArchive(group)
          .scanOwnershipEvents(getBackup(group).position().index(), end.index());
    }
  }

  AdminException describeGap(GroupId group, String cause) {
    return new AdminException(
        "the archive of group %s does not cover %s: %s".formatted(group, getCompleteTime(), cause));
  }
}
