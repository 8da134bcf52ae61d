package io.rejoindb.simulation.backup;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.backup.archiver.ArchiveState;
import io.rejoindb.backup.archiver.ArchiveState.Plain;
import io.rejoindb.backup.archiver.ArchiveSupervisor;
import io.rejoindb.backup.archiver.ArchiverContext;
import io.rejoindb.backup.archiver.GroupArchiver;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.simulation.disk.SimulatedCrash;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.host.DiskAction;
import io.rejoindb.simulation.serving.ServingHost;
import io.rejoindb.transfer.ArchiveReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of {@code rejoindb archive}, which also takes the operator's backups. */
final class ArchiverProcess {
  private static final long VERIFICATION_INTERVAL = 5 * SECOND;

  private final BackupSite site;
  private final SimulatedDisk disk;
  private final BackupRepository repository;
  private final ArchiveSupervisor supervisor;
  private final List<GroupArchiver> archivers = new ArrayList<>();
  private final Runnable onCrash;
  private boolean isRunning = true;
  private boolean isBackupRunning;
  private boolean isBackupRequested;

  ArchiverProcess(BackupSite site, Runnable onCrash) {
    this.site = site;
    this.onCrash = onCrash;
    disk = site.openDisk();
    repository = BackupSite.openRepository(disk);
    supervisor =
        new ArchiveSupervisor(
            new ArchiverContext(
                repository,
                ServingHost.CLUSTER_ID,
                site.environment.loop()::getTime,
                site::readTime,
                (int) site.random.drawLogUniform(100, 1 << 20),
                line -> site.environment.trace().recordDecision("archiver", () -> line)));
  }

  void start() {
    schedule(0, this::superviseGroups);
    schedule(0, this::verifyFiles);
  }

  /** Dies between two of its next disk operations. */
  void crashSoon() {
    disk.crashAfter(site.random.nextInt(12));
  }

  void cancelCrash() {
    disk.cancelFaults();
  }

  void requestBackup() {
    isBackupRequested = true;
  }

  boolean isCurrent() {
    return isRunning
        && !archivers.isEmpty()
        && archivers.stream().allMatch(archiver -> archiver.getState() == Plain.CURRENT);
  }

  /** Runs {@code action} after {@code delay}, unless the process has died. */
  void schedule(long delay, DiskAction action) {
    site.environment
        .loop()
        .schedule(
            delay,
            () -> {
              try {
                if (isRunning) {
                  action.run();
                }
              } catch (SimulatedCrash _) {
                isRunning = false;
                onCrash.run();
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });
  }

  @Override
  public String toString() {
    return archivers.stream().map(GroupArchiver::getState).toList().toString();
  }

  private void superviseGroups() throws IOException {
    for (GroupArchiver archiver : supervisor.refreshGroups(site.readConfiguredLayout())) {
      archivers.add(archiver);
      schedule(0, () -> pollGroup(archiver));
    }
    supervisor.reportLag();
    if (!isBackupRunning && (isBackupRequested || supervisor.needsBackup())) {
      isBackupRunning = true;
      isBackupRequested = false;
      new SimulatedBackup(site, this, repository, () -> isBackupRunning = false).start();
    }
    schedule(ArchiveSupervisor.POLL_INTERVAL.toNanos(), this::superviseGroups);
  }

  private void verifyFiles() {
    supervisor.verifyFiles();
    schedule(VERIFICATION_INTERVAL, this::verifyFiles);
  }

  private void pollGroup(GroupArchiver archiver) throws IOException {
    site.leaders.fetchReply(
        archiver.getGroup(),
        archiver.createRequest(),
        archiver::recordHistory,
        reply -> schedule(0, () -> handleReply(archiver, reply)));
  }

  private void handleReply(GroupArchiver archiver, @Nullable ArchiveReply reply)
      throws IOException {
    long delay = archiver.handleReply(reply).toNanos();
    if (archiver.getState() instanceof ArchiveState.Compacted) {
      site.environment.counters().increment(BackupPath.ARCHIVE_GAP);
    } else if (archiver.getState() == Plain.NEW_HISTORY) {
      site.environment.counters().increment(BackupPath.ARCHIVE_OF_NEW_HISTORY);
    }
    // Simulated logs are short, so some requests come early.
    schedule(
        site.random.nextBoolean() ? delay : delay / site.random.nextInt(1, 20),
        () -> pollGroup(archiver));
  }
}
