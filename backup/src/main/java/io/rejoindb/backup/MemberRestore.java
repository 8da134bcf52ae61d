package io.rejoindb.backup;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.PrivateFiles;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores one volume at a time, each from the point that a file beside the new configuration
 * names.
 */
public final class MemberRestore {
  public static final String FILE_NAME = "restore.json";
  private static final int FORMAT = 1;

  /**
   * The point to restore.
   *
   * @param backupStartedAt tells the backup from any other of its name
   * @param ownershipRevisions that of each group at the point, by its id; null in the file of an
   *     earlier release
   * @param highestEpoch as from {@link RestorePoint#findHighestEpoch}; 0 in such a file
   * @param earlyEndIndexes the last index of each group without slots whose archive does not reach
   *     the time, by its id; null in such a file
   */
  private record Plan(
      int format,
      ClusterId clusterId,
      String backupName,
      Instant backupStartedAt,
      @Nullable Instant time,
      @Nullable Map<Integer, Long> ownershipRevisions,
      int highestEpoch,
      @Nullable Map<Integer, LogIndex> earlyEndIndexes) {
    Plan {
      if (format != FORMAT) {
        throw new IllegalArgumentException(
            "format is " + format + ", and this build reads only " + FORMAT);
      }
      requireNonNull(backupName, "backup_name is missing");
    }
  }

  private MemberRestore() {}

  static void writePlan(RestorePoint point, ClusterConfig config) throws IOException {
    Map<Integer, Long> ownershipRevisions = new TreeMap<>();
    Map<Integer, LogIndex> earlyEndIndexes = new TreeMap<>();
    Path workDirectory = requireNonNull(config.getFile().getParent());
    for (GroupId group : config.getLayout().getGroups()) {
      SlotOwnership ownership = point.readOwnership(group);
      ownershipRevisions.put(group.value(), ownership.revision());
      if (point.time() != null && ownership.getOwnedSlots().isEmpty()) {
        try (RestoredStore store = RestoredStore.open(point, group, workDirectory)) {
          store.findEarlyEndIndex().ifPresent(index -> earlyEndIndexes.put(group.value(), index));
        }
      }
    }
    Plan plan =
        new Plan(
            FORMAT,
            config.getClusterId(),
            point.backupName(),
            point.manifest().startedAt(),
            point.time(),
            ownershipRevisions,
            point.findHighestEpoch(),
            earlyEndIndexes);
    TextFiles.createFile(
        config.getFile().resolveSibling(FILE_NAME),
        Json.formatIndented(plan) + "\n",
        TextFiles.WORLD_READABLE);
  }

  /**
   * Creates the volume of {@code name} in {@code volume}, which must be empty, and returns the
   * restored point.
   */
  public static RestorePoint restoreVolume(
      ClusterConfig config, Path backups, MemberName name, Path volume, Path workDirectory)
      throws IOException {
    PrivateFiles.restrictUmask();
    GroupId group =
        config
            .getLayout()
            .findGroup(name)
            .filter(candidate -> config.getLayout().getMembers(candidate).contains(name))
            .orElseThrow(() ->
                new ConfigException(
                    "--name " + name + " is no data member; a witness starts on an empty volume"));
    Plan plan = readPlan(config);
    RestorePoint point = selectPoint(plan, config, backups, group);
    try (Stream<Path> files = Files.list(Files.createDirectories(volume))) {
      if (files.anyMatch(file -> !file.endsWith("lost+found"))) {
        throw new AdminException(volume + " is not empty; restore never overwrites");
      }
    }
    checkGroupIsStopped(config, group);
    VolumeRestore.restoreVolumes(
        point,
        plan.highestEpoch(),
        config,
        group,
        Map.of(name, volume),
        workDirectory,
        store -> checkLastIndex(plan, group, store));
    TextFiles.syncDirectory(volume.toRealPath().resolve(".."));
    return point;
  }

  private static Plan readPlan(ClusterConfig config) {
    Path file = config.getFile().resolveSibling(FILE_NAME);
    Plan plan;
    try {
      plan = Json.parse(TextFiles.readText(file), Plan.class);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigException(file + ": " + invalid.getMessage(), invalid);
    }
    if (!config.getClusterId().equals(plan.clusterId())) {
      throw new ConfigException(file + " belongs to cluster " + plan.clusterId());
    }
    return plan;
  }

  private static RestorePoint selectPoint(
      Plan plan, ClusterConfig config, Path backups, GroupId group) throws IOException {
    boolean isOneBackup = Files.exists(backups.resolve(BackupManifest.FILE_NAME));
    RestorePoint point =
        RestorePoint.select(
            isOneBackup ? backups : backups.resolve(plan.backupName()), plan.time());
    if (!point.manifest().startedAt().equals(plan.backupStartedAt())) {
      throw new ConfigException(
          "%s names the backup of %s, not that of %s"
              .formatted(
                  config.getFile().resolveSibling(FILE_NAME),
                  plan.backupStartedAt(),
                  point.manifest().startedAt()));
    }
    if (plan.time() != null) {
      checkOwnership(plan, point, group);
    }
    return point;
  }

  /**
   * The archive of a group without slots may end early, so a copy that ends before the group
   * acquired slots is detected only by the ownership that the complete archive had.
   */
  private static void checkOwnership(Plan plan, RestorePoint point, GroupId group)
      throws IOException {
    Long expectedRevision =
        plan.ownershipRevisions() == null ? null : plan.ownershipRevisions().get(group.value());
    long revision = point.readOwnership(group).revision();
    if (expectedRevision != null && expectedRevision == revision) {
      return;
    }
    point.checkArchives(List.of(group));
    if (expectedRevision != null) {
      throw new AdminException(
          "%s gives group %s ownership revision %d, but %s expects %d; copy the archive again"
              .formatted(
                  point.getArchive(group).getDirectory(),
                  group,
                  revision,
                  FILE_NAME,
                  expectedRevision));
    }
  }

  /** The volumes of a group share one history, so they must all hold the same entries. */
  private static void checkLastIndex(Plan plan, GroupId group, RestoredStore store) {
    LogIndex expectedIndex =
        plan.earlyEndIndexes() == null ? null : plan.earlyEndIndexes().get(group.value());
    if (expectedIndex == null) {
      store.checkComplete();
    } else if (!expectedIndex.equals(store.getLastIndex())) {
      throw new AdminException(
          "the archive of group %s restores it to index %s, but %s expects %s; copy the archive again, or repeat restore --no-volumes"
              .formatted(group, store.getLastIndex(), FILE_NAME, expectedIndex));
    }
  }

  /** For a group that has served, another copy of its first state is a rolled-back volume. */
  private static void checkGroupIsStopped(ClusterConfig config, GroupId group) {
    Map<MemberName, Address> members = new HashMap<>(AddressBook.open(config, null).getAddresses());
    members.keySet().retainAll(config.getLayout().getMembers(group));
    try (PeerClient peers = new PeerClient(config);
        LogClient log = new LogClient(peers, () -> members)) {
      if (log.fetchReply(ArchiveRequest.PROBE) != null) {
        throw new AdminException(
            "group " + group + " is serving already; start the member on an empty volume instead");
      }
    }
  }
}
