package io.rejoindb.backup.restore;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.keyspace.VersionEpochs;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Finds the epoch above which a restored group issues its versions. */
public final class BackupEpochs {
  /** One rebuild, or two other forced recoveries. */
  private static final int UNSEEN_EPOCH_COUNT = 2;

  private BackupEpochs() {}

  /**
   * Returns the highest epoch that the original of a restored cluster is assumed to have reached.
   * Unlike a rebuild, a restore has no observers that know of later forced recoveries.
   */
  static int estimateOriginalEpoch(RestorePoint point) throws IOException {
    return findHighestEpoch(point) + UNSEEN_EPOCH_COUNT;
  }

  /**
   * Returns the highest epoch of versions in the backup of {@code point} and the later ones. A move
   * carries the versions of one group into another, so the lost writes of any group can have it.
   */
  public static int findHighestEpoch(RestorePoint point) throws IOException {
    BackupRepository repository = point.repository();
    List<String> names =
        Stream.concat(
                Stream.of(point.backupName()),
                repository.listNames().stream()
                    .filter(name -> name.compareTo(point.backupName()) > 0))
            .toList();
    int epoch = 0;
    for (String name : names) {
      BackupManifest manifest = repository.tryReadManifest(name, _ -> {});
      if (manifest != null && manifest.clusterId().equals(point.manifest().clusterId())) {
        for (GroupBackup backup : manifest.groups()) {
          epoch = Math.max(epoch, readEpoch(repository, name, backup));
        }
      }
    }
    return epoch;
  }

  /** Returns 0 if neither the manifest nor an intact checkpoint has it. */
  private static int readEpoch(BackupRepository repository, String name, GroupBackup backup) {
    if (backup.versionEpoch() != null) {
      return backup.versionEpoch();
    }
    try (LocalDisk disk = LocalDisk.openWithoutLock(repository.getDirectory().path())) {
      repository.verifyFileSizes(name, backup);
      return VersionEpochs.readEpoch(
          disk, BackupRepository.getGroupDirectory(name, backup.group()));
    } catch (AdminException | IOException _) {
      return 0;
    }
  }
}
