package io.rejoindb.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.backup.archive.BackupDirectory;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.PortableSettings;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.storage.image.ImageFile;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Describes a complete backup. It is written last, so a directory without one is not a backup.
 *
 * @param settings those of {@link PortableSettings}, or null in a backup of release 0.1.0
 * @param groups one for each group of {@code layout}, in order
 */
public record BackupManifest(
    int format,
    ClusterId clusterId,
    ClusterLayout layout,
    @Nullable Map<String, String> settings,
    Instant startedAt,
    List<GroupBackup> groups) {
  public static final int FORMAT = 1;
  public static final String FILE_NAME = "manifest.json";

  /** The property with the CRC-32C of all others, as compact JSON. Earlier releases wrote none. */
  private static final String CHECKSUM_PROPERTY = "checksum";

  /**
   * One group's checkpoint.
   *
   * @param position the last entry that it holds, which is committed
   * @param mark that of its last data entry; absent before group format 5
   * @param archiveBranch the latest {@link GroupArchive#branch} when its copy started
   * @param versionEpoch that of its highest version; null from earlier builds
   * @param timeMillis when it was taken, and at least its logged clock unless that is ahead of the
   *     agreed time. That alone may predate writes that a forced recovery has lost.
   * @param ownership null in a backup of release 0.1.0
   * @param transferredBytes what was not already in the previous backup
   */
  public record GroupBackup(
      GroupId group,
      MemberName source,
      HistoryId historyId,
      LogPosition position,
      @Nullable EntryMark mark,
      long archiveBranch,
      @Nullable Integer versionEpoch,
      long timeMillis,
      @Nullable SlotOwnership ownership,
      long transferredBytes,
      List<BackupFile> files) {
    public GroupBackup {
      requireNonNull(historyId, "history_id is missing");
      requireNonNull(position, "position is missing");
      files = List.copyOf(files);
    }

    /** Returns the state before the first entry of {@code archive}, which needs no files. */
    static GroupBackup createEmpty(GroupArchive archive, MemberName source) {
      return new GroupBackup(
          archive.group(),
          source,
          archive.historyId(),
          LogPosition.ZERO,
          null,
          archive.branch(),
          0,
          0,
          SlotOwnership.createInitial(List.of()),
          0,
          List.of());
    }

    public GroupBackup withTime(long newTimeMillis) {
      return new GroupBackup(
          group,
          source,
          historyId,
          position,
          mark,
          archiveBranch,
          versionEpoch,
          newTimeMillis,
          ownership,
          transferredBytes,
          files);
    }

    /** Returns the only archive in {@code backups} that can continue this backup. */
    public GroupArchive getArchive(BackupDirectory backups) {
      return new GroupArchive(backups, group, historyId, archiveBranch);
    }

    public EntryMark getMark() {
      return mark == null ? EntryMark.NONE : mark;
    }

    public Optional<BackupFile> findFile(ImageFile file) {
      return files.stream().filter(saved -> saved.toImageFile().equals(file)).findFirst();
    }
  }

  /** A file of a checkpoint, with its SHA-256 in hexadecimal. */
  public record BackupFile(String name, long sizeBytes, String sha256) {
    public BackupFile {
      var _ = new ImageFile(name, sizeBytes); // Validates the name.
    }

    ImageFile toImageFile() {
      return new ImageFile(name, sizeBytes);
    }
  }

  public BackupManifest {
    if (format != FORMAT) {
      throw new IllegalArgumentException(
          "format is " + format + ", and this build reads only " + FORMAT);
    }
    if (!groups.stream().map(GroupBackup::group).toList().equals(layout.getGroups())) {
      throw new IllegalArgumentException(
          "groups must list each of the " + layout.groupCount() + " groups in order");
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code text} is damaged. */
  static BackupManifest parseText(String text) {
    JsonObject properties = Json.parse(text, JsonObject.class);
    JsonElement checksum = properties.remove(CHECKSUM_PROPERTY);
    BackupManifest manifest = Json.parse(text, BackupManifest.class);
    if (checksum != null && !checksum.equals(computeChecksum(properties))) {
      throw new IllegalArgumentException("its content does not match its checksum");
    }
    return manifest;
  }

  String formatText() {
    JsonObject properties = Json.parse(Json.format(this), JsonObject.class);
    properties.add(CHECKSUM_PROPERTY, computeChecksum(properties));
    return Json.formatIndented(properties) + "\n";
  }

  private static JsonPrimitive computeChecksum(JsonObject properties) {
    CRC32C checksum = new CRC32C();
    checksum.update(Json.format(properties).getBytes(UTF_8));
    return new JsonPrimitive(HexFormat.of().toHexDigits((int) checksum.getValue()));
  }

  /**
   * Adds an empty backup for the group of {@code archive}, which was created after this backup. The
   * ids between the last group and that one count as removed.
   */
  public BackupManifest withAddedGroup(GroupArchive archive) {
    ClusterLayout extended = layout.withAddedGroups(1);
    for (int id = layout.getGroupIdLimit(); id < archive.group().value(); id++) {
      extended = extended.withoutGroup(new GroupId(id)).withAddedGroups(1);
    }
    GroupBackup added =
        GroupBackup.createEmpty(archive, extended.getMemberName(archive.group(), 0));
    return new BackupManifest(
        format,
        clusterId,
        extended,
        settings,
        startedAt,
        Stream.concat(groups.stream(), Stream.of(added)).toList());
  }

  public Optional<GroupBackup> findGroup(GroupId group) {
    return groups.stream().filter(backup -> backup.group().equals(group)).findFirst();
  }

  public SlotOwnership getOwnership(GroupBackup backup) {
    return backup.ownership() != null
        ? backup.ownership()
        : SlotOwnership.createInitial(layout.getInitialSlots(backup.group()));
  }

  /** Returns a new, modifiable map. */
  public Map<GroupId, SlotOwnership> getOwnershipByGroup() {
    Map<GroupId, SlotOwnership> ownership = new TreeMap<>();
    groups.forEach(backup -> ownership.put(backup.group(), getOwnership(backup)));
    return ownership;
  }

  /** Returns the first time that no group's copy is after, or nothing for a backup of 0.1.0. */
  public Optional<Instant> findUsableTime() {
    return groups.stream().anyMatch(backup -> backup.ownership() == null)
        ? Optional.empty()
        : groups.stream()
            .map(backup -> Instant.ofEpochMilli(backup.timeMillis()))
            .max(Comparator.naturalOrder());
  }

  /** Returns whether the backup is known to be from before {@code time}. */
  public boolean isUsableAt(Instant time) {
    return findUsableTime().filter(usableTime -> !usableTime.isAfter(time)).isPresent();
  }

  void checkCluster(String backupName, ClusterId expectedId) {
    if (!expectedId.equals(clusterId)) {
      throw new AdminException(
          "%s is a backup of cluster %s, not of %s; use another directory"
              .formatted(backupName, clusterId, expectedId));
    }
  }

  public long sumFileBytes() {
    return groups.stream()
        .flatMap(group -> group.files().stream())
        .mapToLong(BackupFile::sizeBytes)
        .sum();
  }

  public long sumTransferredBytes() {
    return groups.stream().mapToLong(GroupBackup::transferredBytes).sum();
  }
}
