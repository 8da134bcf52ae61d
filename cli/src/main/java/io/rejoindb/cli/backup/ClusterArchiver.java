package io.rejoindb.cli.backup;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.status.MemberState;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.cli.backup.BackupManifest.GroupBackup;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.volume.ArchiveReply;
import io.rejoindb.server.volume.ArchiveRequest;
import io.rejoindb.storage.disk.LocalDisk;
import io.rejoindb.storage.disk.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Copies every group's committed entries into the directory of its backups, with a thread for each
 * group. It takes a backup whenever a group's archive has none from which it can continue.
 */
public final class ClusterArchiver {
  /** Below the time for which a leader keeps entries in memory for its readers. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final Duration BACKUP_RETRY_DELAY = Duration.ofSeconds(5);

  private final Supplier<AdminClient> adminOpener;
  private final Path backups;
  private final ClusterBackup.Options options;
  private final PeerClient peers;
  private final Set<GroupId> groupsWithoutBackup = ConcurrentHashMap.newKeySet();
  private volatile AdminClient admin;
  private volatile Map<GroupId, GroupBackup> latestBackups = Map.of();

  private ClusterArchiver(
      Supplier<AdminClient> adminOpener, Path backups, ClusterBackup.Options options) {
    this.adminOpener = adminOpener;
    this.backups = backups;
    this.options = options;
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
      archiver.superviseGroups(threads);
    } finally {
      threads.shutdownNow();
    }
  }

  private void superviseGroups(ExecutorService threads) throws IOException, InterruptedException {
    Map<GroupId, Future<?>> tasks = new HashMap<>();
    String backupName = "";
    while (true) {
      backupName = readLatestBackup(backupName);
      boolean needsBackup = false;
      for (GroupId group : admin.getConfig().getLayout().getGroups()) {
        GroupBackup backup = latestBackups.get(group);
        needsBackup |= backup == null || groupsWithoutBackup.contains(group);
        Future<?> task = tasks.get(group);
        if (task != null && task.state() == Future.State.FAILED) {
          throw new AdminException(
              "cannot archive group " + group + ": " + task.exceptionNow(), task.exceptionNow());
        }
        if (task == null && backup != null) {
          GroupArchive archive = new GroupArchive(backups, group, backup.historyId());
          ArchiveWriter writer =
              new ArchiveWriter(archive, archive.findLastPosition().orElse(backup.position()));
          tasks.put(
              group,
              threads.submit(() -> {
                archiveGroup(group, writer);
                return group;
              }));
        }
      }
      Thread.sleep(POLL_INTERVAL);
      try {
        admin = adminOpener.get();
        if (needsBackup) {
          options
              .progress()
              .accept("Wrote " + ClusterBackup.createBackup(admin, backups, options).name());
        }
      } catch (AdminException | ConfigException | IOException failure) {
        options.progress().accept("Will try again: " + failure.getMessage());
        Thread.sleep(BACKUP_RETRY_DELAY);
      }
    }
  }

  /**
   * Returns the name of the latest backup, and reads its manifest unless that is {@code knownName}.
   */
  private String readLatestBackup(String knownName) throws IOException {
    try (BackupRepository repository = BackupRepository.openForReading(backups)) {
      String name = repository.findLatestName().orElse("");
      if (!name.isEmpty() && !name.equals(knownName)) {
        BackupManifest manifest = repository.readManifest(name);
        manifest.checkCluster(name, admin.getConfig().getClusterId());
        latestBackups =
            manifest.groups().stream()
                .filter(backup -> backup.ownership() != null)
                .collect(Collectors.toMap(GroupBackup::group, backup -> backup));
        groupsWithoutBackup.clear();
      }
      return name;
    }
  }

  private void archiveGroup(GroupId group, ArchiveWriter writer)
      throws IOException, InterruptedException {
    String reportedState = "";
    try (LogClient log = new LogClient(peers, () -> findLeader(group))) {
      while (admin.getConfig().getLayout().hasGroup(group)) {
        ArchiveRequest request = writer.createNextRequest();
        ArchiveReply reply = log.fetchReply(request);
        GroupBackup backup = latestBackups.get(group);
        String state;
        if (reply == null) {
          state = "waiting for a leader";
        } else if (reply.failure() == null) {
          writer.appendReply(reply);
          if (reply.coveredMillis() == 0) {
            continue;
          }
          state = "current";
        } else if (backup != null
            && (!backup.historyId().equals(request.historyId())
                || backup.position().index().isAfter(request.after().index()))) {
          writer =
              new ArchiveWriter(
                  new GroupArchive(backups, group, backup.historyId()), backup.position());
          state =
              "GAP: no time can be restored between index %s and the latest backup"
                  .formatted(request.after().index());
        } else {
          groupsWithoutBackup.add(group);
          state =
              "its log no longer continues index %s (%s); taking a backup"
                  .formatted(request.after().index(), reply.failure());
        }
        if (!state.equals(reportedState)) {
          reportedState = state;
          options.progress().accept("Group " + group + ": " + state);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private Map<MemberName, Address> findLeader(GroupId group) {
    Map<MemberName, Address> leaders = new HashMap<>();
    for (MemberStatus member : admin.getGroupStatus(group).members()) {
      if (member.state() == MemberState.LEADER && member.address() != null) {
        leaders.put(member.name(), member.address());
      }
    }
    return leaders;
  }
}
