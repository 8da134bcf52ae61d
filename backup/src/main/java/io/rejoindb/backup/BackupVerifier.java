package io.rejoindb.backup;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.BackupManifest.GroupBackup;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.keyspace.LoggedState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeatedly reads the files that a restore of the present time needs: those of the latest backup,
 * and the archive from there on. Thread-safe.
 */
final class BackupVerifier {
  private static final Duration MIN_PAUSE = Duration.ofSeconds(5);

  /** The pause after a pass, as a multiple of its duration, so that it reads 5% of the time. */
  private static final int PAUSE_FACTOR = 19;

  private record NamedBackup(String name, BackupManifest manifest) {}

  private final Path backups;
  private final Consumer<String> progress;
  private final List<GroupArchiver> archivers = new CopyOnWriteArrayList<>();
  private final Map<Instant, String> namesByStartTime = new ConcurrentHashMap<>();
  private volatile @Nullable NamedBackup latestBackup;
  private volatile @Nullable BackupManifest damagedManifest;
  private volatile boolean isFirstPassPending = true;

  BackupVerifier(Path backups, Consumer<String> progress) {
    this.backups = backups;
    this.progress = progress;
  }

  void addArchiver(GroupArchiver archiver) {
    archivers.add(archiver);
  }

  /** Takes the latest backup, and checks the names and sizes of its files at once. */
  void recordBackup(BackupRepository repository, String name, BackupManifest manifest) {
    namesByStartTime.put(manifest.startedAt(), name);
    latestBackup = new NamedBackup(name, manifest);
    try {
      for (GroupBackup group : manifest.groups()) {
        repository.verifyFileSizes(name, group);
      }
    } catch (AdminException | IOException damage) {
      reportDamage(manifest, damage);
    }
  }

  /** Reads the logged clock of {@code group} in a recorded backup, unless that is damaged. */
  OptionalLong readClockMillis(BackupManifest manifest, GroupId group) {
    String name = requireNonNull(namesByStartTime.get(manifest.startedAt()));
    try (BackupRepository repository = BackupRepository.openForReading(backups)) {
      repository.verifyFileSizes(name, manifest.findGroup(group).orElseThrow());
      return OptionalLong.of(
          LoggedState.readClockMillis(
              repository.getDisk(), BackupRepository.getGroupDirectory(name, group)));
    } catch (AdminException | IOException damage) {
      reportDamage(manifest, damage);
      return OptionalLong.empty();
    }
  }

  boolean isDamaged(BackupManifest manifest) {
    return manifest.equals(damagedManifest);
  }

  /** Returns whether the backup that existed at the start has not been hashed yet. */
  boolean isFirstPassPending() {
    return isFirstPassPending;
  }

  /** Runs until the thread is interrupted. */
  void verifyRepeatedly() throws InterruptedException {
    while (true) {
      long startNanos = System.nanoTime();
      NamedBackup backup = latestBackup;
      if (backup != null && !isDamaged(backup.manifest())) {
        verifyBackup(backup);
        isFirstPassPending = false;
        archivers.forEach(archiver -> verifyArchive(archiver, backup.manifest()));
      }
      isFirstPassPending = false;
      Duration pause = Duration.ofNanos(System.nanoTime() - startNanos).multipliedBy(PAUSE_FACTOR);
      Thread.sleep(pause.compareTo(MIN_PAUSE) > 0 ? pause : MIN_PAUSE);
    }
  }

  private void verifyBackup(NamedBackup backup) {
    try (BackupRepository repository = BackupRepository.openForReading(backups)) {
      for (GroupBackup group : backup.manifest().groups()) {
        repository.verifyGroup(backup.name(), group);
      }
    } catch (AdminException | IOException damage) {
      reportDamage(backup.manifest(), damage);
    }
  }

  private void verifyArchive(GroupArchiver archiver, BackupManifest manifest) {
    try {
      // The files before a later backup may have been deleted.
      if (isLatest(manifest)) {
        archiver.verifyFiles(manifest);
      }
    } catch (AdminException | IOException damage) {
      progress.accept("Starting a new segment, because " + damage.getMessage());
    }
  }

  private synchronized void reportDamage(BackupManifest manifest, Exception damage) {
    if (isLatest(manifest) && !isDamaged(manifest)) {
      damagedManifest = manifest;
      progress.accept("Taking a backup, because " + damage.getMessage());
    }
  }

  private boolean isLatest(BackupManifest manifest) {
    NamedBackup backup = latestBackup;
    return backup != null && backup.manifest().equals(manifest);
  }
}
