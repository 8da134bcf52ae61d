package io.rejoindb.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.BackupManifest.GroupBackup;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.keyspace.VersionEpochs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A state that can be restored.
 *
 * @param backups the directory of all backups and their archive
 * @param time up to when the archive is replayed; null for the backup alone
 * @param nonClaimants the groups that, as the operator asserts, have claimed no slots between the
 *     end of their archives and the time
 */
public record RestorePoint(
    Path backups,
    String backupName,
    BackupManifest manifest,
    @Nullable Instant time,
    List<GroupId> nonClaimants) {
  /** How far a time is moved back to avoid an instant at which a slot changes its owner. */
  static final long MAX_ADJUSTMENT_MILLIS = 1000;

  /**
   * Selects the latest backup from before {@code time}. With a time, it skips damaged manifests,
   * because the replay from an earlier backup has the same result.
   *
   * @param backup one backup's directory, or the directory of all
   */
  public static RestorePoint select(Path backup, @Nullable Instant time) throws IOException {
    Path source = backup.toRealPath();
    boolean isOneBackup = Files.exists(source.resolve(BackupManifest.FILE_NAME));
    Path backups = isOneBackup ? requireNonNull(source.getParent()) : source;
    StringBuilder damages = new StringBuilder();
    try (BackupRepository repository = BackupRepository.openForReading(backups)) {
      for (String name :
          isOneBackup
              ? List.of(source.getFileName().toString())
              : repository.listNames().reversed()) {
        BackupManifest manifest =
            time == null
                ? repository.readManifest(name)
                : repository.tryReadManifest(name, damage -> damages.append("; ").append(damage));
        if (manifest != null && (time == null || manifest.isUsableAt(time))) {
          return new RestorePoint(backups, name, manifest, time, List.of()).withAddedGroups();
        }
      }
    }
    throw new AdminException(
        backup
            + " holds no complete backup"
            + (time == null ? "" : " from before " + time)
            + damages);
  }

  public RestorePoint withNonClaimants(List<GroupId> groups) {
    return new RestorePoint(backups, backupName, manifest, time, List.copyOf(groups));
  }

  /**
   * Returns the archives of the groups that were added after {@code backup}. An archive that ends
   * before the backup is of an earlier cluster in the same directory.
   */
  List<GroupArchive> listAddedArchives(BackupManifest backup) throws IOException {
    List<GroupArchive> archives = new ArrayList<>();
    long backupMillis = backup.startedAt().toEpochMilli();
    for (GroupArchive archive :
        GroupArchive.listArchivesFromCreation(backups, backup.layout().getGroupIdLimit())) {
      if (archive.findEndMillis(LogIndex.ZERO, backupMillis) >= backupMillis) {
        archives.add(archive);
      }
    }
    return archives;
  }

  /** Includes the groups that were added after the backup, and own slots at the time. */
  private RestorePoint withAddedGroups() throws IOException {
    if (time == null) {
      return this;
    }
    RestorePoint point = this;
    for (GroupArchive archive : listAddedArchives(manifest)) {
      if (point.manifest.findGroup(archive.group()).isEmpty()) {
        RestorePoint extended =
            new RestorePoint(
                backups, backupName, point.manifest.withAddedGroup(archive), time, nonClaimants);
        point =
            extended.readOwnership(archive.group()).getOwnedSlots().isEmpty() ? point : extended;
      }
    }
    return point;
  }

  /**
   * Returns this point, or one up to a second earlier, at which each of {@code slots} has exactly
   * one owner. Groups' clocks differ slightly, and a moving slot has no owner for a few
   * milliseconds.
   */
  public RestorePoint alignToOwners(SlotSet slots) throws IOException {
    return alignToOwners(slots, List.of());
  }

  /**
   * As {@link #alignToOwners(SlotSet)}, for the records of {@code groups}, or of all if that is
   * empty. The slots of other groups move the time too, so that separate restores of all groups add
   * up, but do not cause a refusal.
   */
  public RestorePoint alignToOwners(SlotSet slots, List<GroupId> groups) throws IOException {
    if (time == null) {
      return this;
    }
    List<OwnershipEvent> events = readOwnershipEvents();
    Map<GroupId, SlotOwnership> ownership = manifest.getOwnershipByGroup();
    long alignedMillis = 0;
    SlotSet unclearSlots = SlotSet.EMPTY;
    for (var instant :
        events.stream()
            .collect(
                Collectors.groupingBy(
                    OwnershipEvent::timeMillis, TreeMap::new, Collectors.toList()))
            .entrySet()) {
      if (unclearSlots.isEmpty()) {
        alignedMillis = instant.getKey() - 1;
      }
      instant.getValue().forEach(event -> ownership.put(event.group(), event.ownership()));
      unclearSlots = SlotCoverage.compute(ownership).getInexactSlots().intersect(slots);
    }
    List<GroupId> owners = groups.isEmpty() ? findOwners(slots) : groups;
    checkArchives(owners);
    if (unclearSlots.isEmpty()) {
      new UnarchivedClaimCheck(this, time.toEpochMilli()).checkOwners(owners, slots);
      return this;
    }
    Instant alignedTime = Instant.ofEpochMilli(alignedMillis);
    if (time.toEpochMilli() - alignedMillis > MAX_ADJUSTMENT_MILLIS) {
      SlotSet involvedSlots = groups.isEmpty() ? slots : findInvolvedSlots(ownership, groups);
      if (!involvedSlots.containsAll(slots)) {
        return alignToOwners(slots.intersect(involvedSlots), groups);
      }
      throw new AdminException(
          "at %s, slots %s have no single owner: they were moving or disputed, or %s lacks an ownership file or a group; the latest earlier time at which they have one is %s"
              .formatted(
                  time, unclearSlots, backups.resolve(GroupArchive.DIRECTORY_NAME), alignedTime));
    }
    Path source = manifest.isUsableAt(alignedTime) ? backups.resolve(backupName) : backups;
    return select(source, alignedTime).withNonClaimants(nonClaimants).alignToOwners(slots, groups);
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

  /** Returns the groups that own any of {@code slots} at this point. */
  public List<GroupId> findOwners(SlotSet slots) throws IOException {
    Map<GroupId, SlotOwnership> ownership = manifest.getOwnershipByGroup();
    readOwnershipEvents().forEach(event -> ownership.put(event.group(), event.ownership()));
    ownership.values().removeIf(candidate -> !candidate.getOwnedSlots().intersects(slots));
    return List.copyOf(ownership.keySet());
  }

  /** Returns the slots that {@code groups} own at this point. */
  public SlotSet findSlots(List<GroupId> groups) throws IOException {
    SlotSet slots = SlotSet.EMPTY;
    for (GroupId group : groups) {
      slots = slots.union(readOwnership(group).getOwnedSlots());
    }
    return slots;
  }

  public String describeState() {
    return time == null ? backupName : backupName + " and the archive up to " + time;
  }

  GroupArchive getArchive(GroupId group) {
    return getBackup(group).getArchive(backups);
  }

  public GroupBackup getBackup(GroupId group) {
    return manifest
        .findGroup(group)
        .orElseThrow(() -> new ConfigException(backupName + " has no group " + group));
  }

  /** Returns the ownership of {@code group} at this point, according to its ownership files. */
  SlotOwnership readOwnership(GroupId group) throws IOException {
    List<OwnershipEvent> events = readOwnershipEvents(group);
    return events.isEmpty()
        ? manifest.getOwnership(getBackup(group))
        : events.getLast().ownership();
  }

  /**
   * Returns an index of {@code group} that a later backup proves to be from after the time, by
   * another clock than the group's, or null if there is none.
   */
  @Nullable LogIndex findLaterIndex(GroupId group) throws IOException {
    GroupArchive archive = getArchive(group);
    return Optional.ofNullable(findLaterManifest())
        .flatMap(later -> later.findGroup(group))
        .filter(backup -> backup.getArchive(backups).equals(archive))
        .map(backup -> backup.position().index())
        .orElse(null);
  }

  /** Returns the first intact manifest of a backup that started after the time. */
  @Nullable BackupManifest findLaterManifest() throws IOException {
    try (BackupRepository repository = BackupRepository.openForReading(backups)) {
      for (String name : repository.listNames()) {
        BackupManifest later =
            name.compareTo(backupName) > 0 ? repository.tryReadManifest(name, _ -> {}) : null;
        if (later != null && later.startedAt().isAfter(requireNonNull(time))) {
          return later;
        }
      }
    }
    return null;
  }

  /**
   * Returns the highest epoch of versions in this backup and the later ones. A move carries the
   * versions of one group into another, so the lost writes of any group can have that epoch.
   */
  int findHighestEpoch() throws IOException {
    int epoch = 0;
    try (BackupRepository repository = BackupRepository.openForReading(backups)) {
      List<String> names =
          Stream.concat(
                  Stream.of(backupName),
                  repository.listNames().stream().filter(name -> name.compareTo(backupName) > 0))
              .toList();
      for (String name : names) {
        BackupManifest candidate = repository.tryReadManifest(name, _ -> {});
        if (candidate != null && candidate.clusterId().equals(manifest.clusterId())) {
          for (GroupBackup backup : candidate.groups()) {
            epoch = Math.max(epoch, readEpoch(repository, name, backup));
          }
        }
      }
    }
    return epoch;
  }

  /** Returns 0 if neither the manifest nor an intact checkpoint has it. */
  private static int readEpoch(BackupRepository repository, String name, GroupBackup backup) {
    try {
      if (backup.versionEpoch() != null) {
        return backup.versionEpoch();
      }
      repository.verifyFileSizes(name, backup);
      return VersionEpochs.readEpoch(
          repository.getDisk(), BackupRepository.getGroupDirectory(name, backup.group()));
    } catch (AdminException | IOException _) {
      return 0;
    }
  }

  /** Returns the changes of one group's ownership between the backup and the time, in order. */
  List<OwnershipEvent> readOwnershipEvents(GroupId group) throws IOException {
    if (time == null) {
      return List.of();
    }
    long timeMillis = time.toEpochMilli();
    return getArchive(group).readOwnershipEvents(getBackup(group).position().index()).stream()
        .filter(event -> event.timeMillis() <= timeMillis)
        .toList();
  }

  public List<OwnershipEvent> readOwnershipEvents() throws IOException {
    List<OwnershipEvent> events = new ArrayList<>();
    for (GroupBackup backup : manifest.groups()) {
      events.addAll(readOwnershipEvents(backup.group()));
    }
    return events;
  }

  void checkArchives(List<GroupId> groups) throws IOException {
    for (GroupId group : groups) {
      getArchive(group)
          .checkReaches(getBackup(group).position().index(), requireNonNull(time).toEpochMilli());
    }
  }
}
