package io.rejoindb.backup.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.backup.archive.ArchiveEnd;
import io.rejoindb.backup.live.LogClient;
import io.rejoindb.backup.live.PeerClient;
import io.rejoindb.backup.point.OwnerAlignment;
import io.rejoindb.backup.point.ReplayLimit;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.point.RestorePoints;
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

  /** Format 1 has no {@code ends}, which its readers would ignore. */
  private static final int FORMAT = 2;

  /**
   * The point to restore.
   *
   * @param backupStartedAt tells the backup from any other of its name
   * @param ends where the replay of each group ends, by its id, if there is no {@code time}
   * @param ownershipRevisions that of each group at the point, by its id; null in the file of an
   *     earlier release
   * @param highestEpoch as from {@link BackupEpochs#estimateOriginalEpoch}; 0 in such a file
   * @param earlyEndIndexes the last index of each group without slots whose archive does not reach
   *     the time, by its id; null in such a file
   */
  private record Plan(
      int format,
      ClusterId clusterId,
      String backupName,
      Instant backupStartedAt,
      @Nullable Instant time,
      @Nullable Map<Integer, ArchiveEnd> ends,
      @Nullable Map<Integer, Long> ownershipRevisions,
      int highestEpoch,
      @Nullable Map<Integer, LogIndex> earlyEndIndexes) {
    Plan {
      if (format < 1 || format > FORMAT) {
        throw new IllegalArgumentException(
            "format is " + format + ", and this build reads only 1 to " + FORMAT);
      }
      requireNonNull(backupName, "backup_name is missing");
    }

    ReplayLimit getLimit() {
      if (time != null) {
        return new ReplayLimit.Time(time);
      }
      Map<GroupId, ArchiveEnd> endByGroup = new TreeMap<>();
      if (ends != null) {
        ends.forEach((id, end) -> endByGroup.put(new GroupId(id), end));
      }
      return new ReplayLimit.Ends(endByGroup);
    }
  }

  private MemberRestore() {}

  static void writePlan(RestorePoint point, ClusterConfig config) throws IOException {
    Map<Integer, Long> ownershipRevisions = new TreeMap<>();
    Map<Integer, LogIndex> earlyEndIndexes = new TreeMap<>();
    Instant time = point.limit() instanceof ReplayLimit.Time limit ? limit.time() : null;
    Map<Integer, ArchiveEnd> ends = new TreeMap<>();
    if (point.limit() instanceof ReplayLimit.Ends(var endByGroup)) {
      endByGroup.forEach((group, end) -> ends.put(group.value(), end));
    }
    Path workDirectory = requireNonNull(config.getFile().getParent());
    for (GroupId group : config.getLayout().getGroups()) {
      SlotOwnership ownership = point.readOwnership(group);
      ownershipRevisions.put(group.value(), ownership.revision());
      if (!point.limit().equals(ReplayLimit.NONE) && ownership.getOwnedSlots().isEmpty()) {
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
            time,
            ends,
            ownershipRevisions,
            BackupEpochs.estimateOriginalEpoch(point),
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
      ClusterConfig config, RestorePoints points, MemberName name, Path volume, Path workDirectory)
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
    RestorePoint point = selectPoint(plan, config, points, group);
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
      Plan plan, ClusterConfig config, RestorePoints points, GroupId group) throws IOException {
    String backupName = requireNonNullElse(points.backupName(), plan.backupName());
    RestorePoint point =
        new RestorePoints(points.repository(), backupName).selectLimit(plan.getLimit());
    if (!point.manifest().startedAt().equals(plan.backupStartedAt())) {
      throw new ConfigException(
          "%s names the backup of %s, not that of %s"
              .formatted(
                  config.getFile().resolveSibling(FILE_NAME),
                  plan.backupStartedAt(),
                  point.manifest().startedAt()));
    }
    if (!point.limit().equals(ReplayLimit.NONE)) {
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
    OwnerAlignment.checkArchives(point, List.of(group));
    if (expectedRevision != null) {
      throw new AdminException(
          "%s gives group %s ownership revision %d, but %s expects %d; copy the archive again"
              .formatted(
                  point.getArchive(group).getPath(), group, revision, FILE_NAME, expectedRevision));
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
