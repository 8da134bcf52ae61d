package io.rejoindb.backup.restore;

import static java.util.Objects.requireNonNull;

import io.rejoindb.backup.point.RestorePoints;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The argument of {@code --backup}, opened: one backup's directory, or the directory of all. */
public final class BackupSource implements AutoCloseable {
  private final LocalDisk disk;
  private final RestorePoints points;

  private BackupSource(Path backups, @Nullable String backupName) throws IOException {
    disk = LocalDisk.openWithoutLock(backups);
    points = new RestorePoints(new BackupRepository(disk, backups), backupName);
  }

  public static BackupSource open(Path path) throws IOException {
    Path directory = path.toRealPath();
    return Files.exists(directory.resolve(BackupManifest.FILE_NAME))
        ? new BackupSource(
            requireNonNull(directory.getParent()), directory.getFileName().toString())
        : new BackupSource(directory, null);
  }

  /** Its points can be read until this source is closed. */
  public RestorePoints getPoints() {
    return points;
  }

  @Override
  public void close() {
    disk.close();
  }
}
