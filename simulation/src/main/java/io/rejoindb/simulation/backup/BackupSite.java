package io.rejoindb.simulation.backup;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupChanges;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.simulation.disk.Device;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.ProcessClocks;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.GroupLinks;
import io.rejoindb.store.RowKey;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The machine that holds the backups and the archive, and what outlives its processes. */
final class BackupSite {
  private static final Path DIRECTORY = Path.of("backups");

  /** A checkpoint is in memory, so a backup's directory has only its manifest. */
  private record CheckpointId(GroupId group, HistoryId historyId, LogPosition position) {}

  final Environment environment;
  final SeededRandom random;
  final Device device = new Device();
  final Map<GroupId, Cluster> clusters = new TreeMap<>();
  final Map<GroupId, GroupRecord> records = new TreeMap<>();
  final LeaderLink leaders;
  private final Map<CheckpointId, Map<RowKey, byte[]>> checkpoints = new HashMap<>();
  private final ClusterLayout layout;

  /** Until this time, the site's {@code group-changes} lacks the added groups. */
  private final long fileUpdateTime;

  BackupSite(Environment environment, GroupLinks links) {
    this.environment = environment;
    random = environment.random().fork();
    leaders = new LeaderLink(environment.loop(), random, links, clusters);
    layout = links.getLayout();
    fileUpdateTime = random.drawElement(List.of(0L, random.nextLong(10 * SECOND), Long.MAX_VALUE));
  }

  ClusterLayout readConfiguredLayout() {
    return environment.loop().getTime() < fileUpdateTime
        ? layout.withChanges(GroupChanges.NONE)
        : layout;
  }

  Instant readTime() {
    return Instant.ofEpochMilli(ProcessClocks.getCorrectMillis(environment.loop()));
  }

  SimulatedDisk openDisk() {
    return new SimulatedDisk(device, random, () -> {});
  }

  static BackupRepository openRepository(SimulatedDisk disk) {
    return new BackupRepository(disk, DIRECTORY);
  }

  void saveCheckpoint(GroupBackup copy, Map<RowKey, byte[]> rows) {
    checkpoints.put(new CheckpointId(copy.group(), copy.historyId(), copy.position()), rows);
  }

  /** Returns no rows for a group that was added after the backup. */
  Map<RowKey, byte[]> readCheckpoint(GroupBackup copy) {
    return copy.position().equals(LogPosition.ZERO)
        ? Map.of()
        : requireNonNull(
            checkpoints.get(new CheckpointId(copy.group(), copy.historyId(), copy.position())));
  }
}
