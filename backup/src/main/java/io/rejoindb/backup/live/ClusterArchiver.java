package io.rejoindb.backup.live;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.archiver.ArchiveState;
import io.rejoindb.backup.archiver.ArchiveSupervisor;
import io.rejoindb.backup.archiver.ArchiverContext;
import io.rejoindb.backup.archiver.GroupArchiver;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.platform.disk.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Hosts an {@link ArchiveSupervisor}, with a thread for each group, for backups and for checks. */
public final class ClusterArchiver {
  private static final int MAX_SEGMENT_BYTES = 8 << 20;

  /** Bounds the memory for the replies of busy and lagging groups, which have megabytes each. */
  private static final int MAX_BUSY_REQUEST_COUNT = 32;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration MIN_VERIFICATION_PAUSE = Duration.ofSeconds(5);

  /** The pause after a pass, as a multiple of its duration, so that it reads 5% of the time. */
  private static final int VERIFICATION_PAUSE_FACTOR = 19;

  private final Supplier<AdminClient> adminOpener;
  private final Path backups;
  private final ClusterBackup.Options options;
  private final Consumer<GroupArchiver> onGroupAdded;
  private final PeerClient peers;
  private final ArchiveSupervisor supervisor;
  private final Semaphore busyPermits = new Semaphore(MAX_BUSY_REQUEST_COUNT, true);
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("archiver").daemon().factory());
  private final Map<GroupId, Future<?>> groupTasks = new TreeMap<>();
  private volatile AdminClient admin;

  private ClusterArchiver(
      Supplier<AdminClient> adminOpener,
      AdminClient admin,
      LocalDisk disk,
      Path backups,
      ClusterBackup.Options options,
      Consumer<GroupArchiver> onGroupAdded) {
    this.onGroupAdded = onGroupAdded;
    this.adminOpener = adminOpener;
    this.admin = admin;
    this.backups = backups;
    this.options = options;
    peers = new PeerClient(admin.getConfig());
    supervisor =
        new ArchiveSupervisor(
            new ArchiverContext(
                new BackupRepository(disk, backups),
                admin.getConfig().getClusterId(),
                System::nanoTime,
                InstantSource.system(),
                MAX_SEGMENT_BYTES,
                options.progress()));
  }

  /**
   * Archives until the archive cannot be written.
   *
   * @param adminOpener rereads the configuration
   * @param onGroupAdded receives each group's archiver before it starts
   */
  public static void archiveCluster(
      Supplier<AdminClient> adminOpener,
      Path directory,
      ClusterBackup.Options options,
      Consumer<GroupArchiver> onGroupAdded)
      throws IOException, InterruptedException {
    PrivateFiles.restrictUmask();
    AdminClient admin = adminOpener.get();
    Path backups = directory.toAbsolutePath();
    Path archive = Files.createDirectories(backups.resolve(GroupArchive.DIRECTORY_NAME));
    // A backup locks the directory of all, so the archiver locks only its own.
    try (LocalDisk lock = LocalDisk.lock(archive);
        LocalDisk disk = LocalDisk.openWithoutLock(backups)) {
      lock.lockForWriting();
      ClusterArchiver archiver =
          new ClusterArchiver(adminOpener, admin, disk, backups, options, onGroupAdded);
      try (PeerClient _ = archiver.peers) {
        archiver.superviseGroups(lock);
      } finally {
        archiver.threads.shutdownNow();
      }
    }
  }

  private void superviseGroups(LocalDisk lock) throws IOException, InterruptedException {
    startNewGroups();
    Future<?> _ = threads.submit(this::reportLagRepeatedly);
    Future<?> verification = threads.submit(this::verifyRepeatedly);
    Future<?> backup = CompletableFuture.completedFuture(false);
    while (true) {
      Thread.sleep(ArchiveSupervisor.POLL_INTERVAL);
      reloadConfig();
      lock.checkAttached();
      // Read before the latest backup, so that a backup which has just ended is not repeated.
      boolean isBackupRunning = !backup.isDone();
      for (Future<?> task : List.of(backup, verification)) {
        if (task.state() == Future.State.FAILED) {
          throw new IllegalStateException("a task of the archiver has failed", task.exceptionNow());
        }
      }
      groupTasks.forEach(this::checkGroupTask);
      startNewGroups();
      if (!isBackupRunning && supervisor.needsBackup()) {
        backup = threads.submit(this::tryCreateBackup);
      }
    }
  }

  private void startNewGroups() throws IOException {
    for (GroupArchiver archiver : supervisor.refreshGroups(admin.getConfig().getLayout())) {
      onGroupAdded.accept(archiver);
      groupTasks.put(archiver.getGroup(), threads.submit(() -> archiveGroup(archiver)));
    }
  }

  private void checkGroupTask(GroupId group, Future<?> task) {
    if (task.state() == Future.State.FAILED) {
      Throwable cause = task.exceptionNow();
      throw new AdminException(
          "cannot archive group %s in %s: %s".formatted(group, backups, cause), cause);
    }
  }

  private GroupId archiveGroup(GroupArchiver archiver) throws IOException, InterruptedException {
    try (LogClient log = new LogClient(peers, () -> findLeader(archiver))) {
      boolean isBusy = false;
      while (archiver.getState() != ArchiveState.Plain.REMOVED) {
        if (isBusy) {
          busyPermits.acquire();
        }
        Duration delay = archiver.handleReply(log.fetchReply(archiver.createRequest()));
        if (isBusy) {
          busyPermits.release();
        }
        isBusy = delay.compareTo(GroupArchiver.MAX_POLL_DELAY) < 0;
        Thread.sleep(delay);
      }
      return archiver.getGroup();
    }
  }

  private Map<MemberName, Address> findLeader(GroupArchiver archiver) {
    ClusterLayout layout = supervisor.getLayout();
    if (!layout.hasGroup(archiver.getGroup())) {
      return Map.of();
    }
    GroupView view = admin.withLayout(layout).observeGroup(archiver.getGroup());
    view.findLeader().map(leader -> leader.report().history()).ifPresent(archiver::recordHistory);
    return LogClient.findLeader(view);
  }

  /** Runs until it is interrupted, on a thread that uses no disk, since all others can block. */
  private Void reportLagRepeatedly() throws InterruptedException {
    while (true) {
      Thread.sleep(ArchiveSupervisor.POLL_INTERVAL);
      supervisor.reportLag();
    }
  }

  private Void verifyRepeatedly() throws InterruptedException {
    while (true) {
      long startNanos = System.nanoTime();
      supervisor.verifyFiles();
      long pauseNanos = (System.nanoTime() - startNanos) * VERIFICATION_PAUSE_FACTOR;
      Thread.sleep(Duration.ofNanos(Math.max(pauseNanos, MIN_VERIFICATION_PAUSE.toNanos())));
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
}
