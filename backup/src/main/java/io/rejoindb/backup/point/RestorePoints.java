package io.rejoindb.backup.point;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Selects a {@link RestorePoint}.
 *
 * @param backupName the only backup to use, or null for any
 */
public record RestorePoints(BackupRepository repository, @Nullable String backupName) {
  /** Selects a named backup alone, and otherwise {@link #selectLatest}. */
  public RestorePoint selectDefault() throws IOException {
    return backupName == null ? selectLatest() : selectBackup();
  }

  /** Selects the latest backup without its archive. */
  public RestorePoint selectBackup() throws IOException {
    List<String> names = listNames();
    if (names.isEmpty()) {
      throw new AdminException(describeSource() + " holds no complete backup");
    }
    String name = names.getFirst();
    return new RestorePoint(repository, name, repository.readManifest(name), ReplayLimit.NONE);
  }

  /**
   * Selects the latest backup, and as much of each group's archive as leaves each slot one owner.
   */
  public RestorePoint selectLatest() throws IOException {
    RestorePoint backup = selectBackup();
    RestorePoint extended = addGroups(backup, listAddedArchives(backup.manifest()));
    return withAddedOwners(backup.withLimit(LatestCut.findCut(extended)));
  }

  /**
   * Selects all that is archived of {@code group}, whatever slots the other groups have then. A
   * group that was added after the backup, and has no archive, is empty.
   */
  public RestorePoint selectGroupEnd(GroupId group) throws IOException {
    RestorePoint backup = selectBackup();
    RestorePoint point = addGroups(backup, listAddedArchives(backup.manifest()));
    if (group.value() >= point.manifest().layout().getGroupIdLimit()) {
      HistoryId unknownHistory = new HistoryId(new UUID(0, 0));
      point =
          addGroups(
              point,
              List.of(new GroupArchive(repository.getDirectory(), group, unknownHistory, 0)));
    }
    return point.withLimit(new ReplayLimit.Ends(Map.of(group, LatestCut.findEnd(point, group))));
  }

  /**
   * Selects the latest backup from before {@code time}. It skips damaged manifests, because the
   * replay from an earlier backup has the same result. {@link OwnerAlignment} completes the choice.
   */
  public RestorePoint selectTime(Instant time) throws IOException {
    StringBuilder damages = new StringBuilder();
    Instant earliestTime = null;
    for (String name : listNames()) {
      BackupManifest manifest =
          repository.tryReadManifest(name, damage -> damages.append("; ").append(damage));
      if (manifest != null && manifest.isUsableAt(time)) {
        return withAddedOwners(
            new RestorePoint(repository, name, manifest, new ReplayLimit.Time(time)));
      }
      if (manifest != null && manifest.findUsableTime().isPresent()) {
        earliestTime = manifest.findUsableTime().get();
      }
    }
    throw new AdminException(
        "%s holds no complete backup from before %s%s%s"
            .formatted(
                describeSource(),
                time,
                earliestTime == null ? "" : "; the earliest time is " + earliestTime,
                damages));
  }

  /** Selects the point that an earlier selection of the same backup has had. */
  public RestorePoint selectLimit(ReplayLimit limit) throws IOException {
    return withAddedOwners(selectBackup().withLimit(limit));
  }

  /** Includes the groups that were added after the backup, and own slots at the point. */
  private RestorePoint withAddedOwners(RestorePoint point) throws IOException {
    List<GroupArchive> archives = new ArrayList<>();
    for (GroupArchive archive : listAddedArchives(point.manifest())) {
      RestorePoint extended = addGroups(point, List.of(archive));
      if (!extended.readOwnership(archive.group()).getOwnedSlots().isEmpty()) {
        archives.add(archive);
      }
    }
    return addGroups(point, archives);
  }

  private static RestorePoint addGroups(RestorePoint point, List<GroupArchive> archives) {
    BackupManifest manifest = point.manifest();
    for (GroupArchive archive : archives) {
      if (manifest.findGroup(archive.group()).isEmpty()) {
        manifest = manifest.withAddedGroup(archive);
      }
    }
    return point.withManifest(manifest);
  }

  /**
   * Returns the archives of the groups that were added after {@code backup}. An archive that ends
   * before the backup is of an earlier cluster in the same directory.
   */
  private List<GroupArchive> listAddedArchives(BackupManifest backup) throws IOException {
    List<GroupArchive> archives = new ArrayList<>();
    for (GroupArchive archive :
        GroupArchive.listArchivesFromCreation(
            repository.getDirectory(), backup.layout().getGroupIdLimit())) {
      if (archive.findEnd(LogIndex.ZERO).timeMillis() >= backup.startedAt().toEpochMilli()) {
        archives.add(archive);
      }
    }
    return archives;
  }

  /** Returns the candidates, latest first. */
  private List<String> listNames() throws IOException {
    return backupName == null ? repository.listNames().reversed() : List.of(backupName);
  }

  private Path describeSource() {
    return repository.getDirectory().path().resolve(requireNonNullElse(backupName, ""));
  }
}
