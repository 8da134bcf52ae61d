package io.rejoindb.backup;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.operation.GroupAdder;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.GroupBatch;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.platform.disk.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies every group's committed entries into the directory of its backups, with a thread for each
 * group. It takes a backup whenever a group's archive has none from which it can continue.
 */
public final class ClusterArchiver {

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Bounds the memory for the replies of busy and lagging groups, which have megabytes each. */
  private static final int MAX_BUSY_REQUEST_COUNT = 32;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** How often the latest manifest, which can have megabytes, is checked for damage. */
  private static final Duration MANIFEST_CHECK_INTERVAL = Duration.ofSeconds(5);

  /** A backup that is dated further ahead is replaced, because no time before that selects it. */
  private static final Duration MAX_BACKUP_CLOCK_SKEW = Duration.ofMinutes(1);

  private record Task(GroupArchiver archiver, Future<?> result) {}

  private final Supplier<AdminClient> adminOpener;
  private final Path backups;
  private final ClusterBackup.Options options;
  private final PeerClient peers;
  private final Semaphore busyPermits = new Semaphore(MAX_BUSY_REQUEST_COUNT, true);
  private final Map<GroupId, Task> tasks = new ConcurrentHashMap<>();
  private final ArchiveCoverage coverage;
  private final BackupVerifier verifier;
  private volatile AdminClient admin;
  private volatile @Nullable BackupManifest latestManifest;
  private long manifestReadNanos;

  private ClusterArchiver(
      Supplier<AdminClient> adminOpener, Path backups, ClusterBackup.Options options) {
    this.adminOpener = adminOpener;
    this.backups = backups;
    this.options = options;
    coverage = new ArchiveCoverage(backups, System::nanoTime);
    verifier = new BackupVerifier(backups, options.progress());
    admin = adminOpener.get();
    peers = new PeerClient(admin.getConfig());
  }

  /**
   * Archives until the archive cannot be written.
   *
   * @param adminOpener rereads the configuration
   */
  public static void archiveCluster(
      Supplier<AdminClient> adminOpener, Path backups, ClusterBackup.Options options)
      throws IOException, InterruptedException {
    PrivateFiles.restrictUmask();
    ClusterArchiver archiver = new ClusterArchiver(adminOpener, backups.toAbsolutePath(), options);
    ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("archiver").daemon().factory());
    try (PeerClient _ = archiver.peers;
        LocalDisk lock =
            LocalDisk.lock(Files.createDirectories(backups.resolve(GroupArchive.DIRECTORY_NAME)))) {
      lock.lockForWriting();
      Future<?> _ = threads.submit(archiver::reportLagRepeatedly);
      archiver.superviseGroups(threads);
    } finally {
      threads.shutdownNow();
    }
  }

  private void superviseGroups(ExecutorService threads) throws IOException, InterruptedException {
    String backupName = readLatestBackup("");
    Future<?> verification =
        threads.submit(() -> {
          verifier.verifyRepeatedly();
          return verifier;
        });
    Future<?> backup = CompletableFuture.completedFuture(false);
    while (true) {
      // Read before the latest backup, so that a backup which has just ended is not repeated.
      boolean isBackupRunning = !backup.isDone();
      if (backup.state() == Future.State.FAILED) {
        throw new IllegalStateException("the backup has failed", backup.exceptionNow());
      }
      if (verification.state() == Future.State.FAILED) {
        throw new IllegalStateException("the verification has failed", verification.exceptionNow());
      }
      backupName = readLatestBackup(backupName);
      BackupManifest manifest = findLatestManifest();
      recordAddedGroups();
      boolean needsBackup = false;
      List<GroupId> unstartedGroups = new ArrayList<>();
      for (GroupId group : admin.getConfig().getLayout().getGroups()) {
        Task task = tasks.computeIfAbsent(group, _ -> startTask(group, threads));
        if (task.result.state() == Future.State.FAILED) {
          Throwable cause = task.result.exceptionNow();
          throw new AdminException(
              "cannot archive group %s in %s: %s".formatted(group, backups, cause), cause);
        }
        if (task.archiver.hasStarted()) {
          needsBackup |= !task.archiver.continuesBackup(task.archiver.findBackup(manifest));
        } else {
          unstartedGroups.add(group);
        }
      }
      if (needsBackup && !isBackupRunning && !includesCreatedGroup(unstartedGroups)) {
        backup = threads.submit(this::tryCreateBackup);
      }
      Thread.sleep(POLL_INTERVAL);
      reloadConfig();
    }
  }

  /** Includes removed groups, which may have claimed slots earlier, but no pending addition. */
  private void recordAddedGroups() throws IOException {
    ClusterConfig config = admin.getConfig();
    GroupBatch pendingBatch = tryFindPendingBatch(config);
    new AddedGroupFiles(backups, config.getClusterId())
        .recordGroups(
            config.getLayout().getBatches().stream()
                .skip(1)
                .filter(batch -> !batch.equals(pendingBatch))
                .flatMap(batch -> batch.getGroups().stream())
                .toList());
  }

  /** An unreadable bootstrap file counts as a missing one, and must not stop the archiver. */
  private static @Nullable GroupBatch tryFindPendingBatch(ClusterConfig config) {
    try {
      return GroupAdder.findPendingBatch(config).orElse(null);
    } catch (AdminException | ConfigException _) {
      return null;
    }
  }

  private boolean includesCreatedGroup(List<GroupId> groups) {
    return !groups.isEmpty()
        && groups.stream().anyMatch(CreatedGroups.findLayout(admin, latestManifest)::hasGroup);
  }

  /** Runs until it is interrupted, on a thread that uses no disk, since all others can block. */
  private Void reportLagRepeatedly() throws InterruptedException {
    while (true) {
      Thread.sleep(POLL_INTERVAL);
      tasks.values().forEach(task -> task.archiver.reportLag());
    }
  }

  /** Runs on its own thread, so that the groups stay supervised and the secrets current. */
  private boolean tryCreateBackup() throws InterruptedException {
    try {
      options
          .progress()
          .accept("Wrote " + ClusterBackup.createBackup(admin, backups, options).name());
      return true;
    } catch (AdminException | ConfigException | IOException | UncheckedIOException failure) {
      waitAfterFailure(failure);
      return false;
    }
  }

  private void reloadConfig() throws InterruptedException {
    try {
      AdminClient reopened = adminOpener.get();
      peers.reloadConfig(reopened.getConfig());
      admin = reopened;
    } catch (ConfigException failure) {
      waitAfterFailure(failure);
    }
  }

  private void waitAfterFailure(Exception failure) throws InterruptedException {
    options.progress().accept("Will try again: " + failure.getMessage());
    Thread.sleep(RETRY_DELAY);
  }

  private Task startTask(GroupId group, ExecutorService threads) {
    GroupArchiver archiver =
        new GroupArchiver(
            backups,
            group,
            coverage,
            verifier,
            () -> admin.observeGroup(group),
            options.progress());
    verifier.addArchiver(archiver);
    return new Task(
        archiver,
        threads.submit(() -> {
          archiveGroup(group, archiver);
          return group;
        }));
  }

  /**
   * Returns the name of the latest backup, and reads its manifest unless that is {@code knownName}
   * and was read recently.
   */
  private String readLatestBackup(String knownName) throws IOException {
    try (BackupRepository repository = BackupRepository.openForReading(backups)) {
      String name = repository.findLatestName().orElse("");
      if (name.isEmpty()) {
        latestManifest = null;
      } else if (!name.equals(knownName)
          || System.nanoTime() - manifestReadNanos > MANIFEST_CHECK_INTERVAL.toNanos()) {
        boolean isDamageReported = name.equals(knownName) && latestManifest == null;
        BackupManifest manifest =
            repository.tryReadManifest(
                name,
                damage -> {
                  if (!isDamageReported) {
                    options.progress().accept("Taking a backup, because " + damage);
                  }
                });
        if (manifest != null) {
          verifier.recordBackup(repository, name, manifest);
        }
        manifestReadNanos = System.nanoTime();
        if (manifest == null || !manifest.equals(latestManifest)) {
          repository.checkCluster(admin.getConfig().getClusterId());
          if (manifest != null) {
            coverage.recordBackup(manifest);
          }
          latestManifest = manifest;
        }
      }
      return name;
    }
  }

  /**
   * Returns null if no archive can continue the latest backup. That includes a backup from before
   * the removal of a group, whose release of its slots may never have been archived.
   */
  private @Nullable BackupManifest findLatestManifest() {
    BackupManifest manifest = latestManifest;
    Set<GroupId> removedGroups = admin.getConfig().getLayout().changes().removedGroups();
    if (manifest == null
        || verifier.isDamaged(manifest)
        || manifest.startedAt().isAfter(Instant.now().plus(MAX_BACKUP_CLOCK_SKEW))
        || !removedGroups.stream().allMatch(manifest.layout()::isRemoved)) {
      return null;
    }
    return manifest;
  }

  private void archiveGroup(GroupId group, GroupArchiver archiver)
      throws IOException, InterruptedException {
    try (LogClient log = new LogClient(peers, () -> LogClient.findLeader(admin, group))) {
      boolean isBusy = false;
      while (!admin.getConfig().getLayout().isRemoved(group)) {
        if (isBusy) {
          busyPermits.acquire();
        }
        Duration delay =
            archiver.archiveReply(log, admin.getConfig().getLayout(), findLatestManifest());
        if (isBusy) {
          busyPermits.release();
        }
        isBusy = delay.compareTo(GroupArchiver.MAX_POLL_DELAY) < 0;
        Thread.sleep(delay);
      }
      archiver.reportRemoval();
    }
  }
}
