package io.rejoindb.backup;

import io.rejoindb.admin.AdminException;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.image.ImageFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A directory of numbered backups. A file that did not change between two of them is one
 * hard-linked file, so each backup is complete by itself and any can be deleted.
 */
final class BackupRepository implements AutoCloseable {
  /** The backup that is being written, or that was interrupted. */
  static final String PARTIAL_NAME = "partial";

  private static final String NAME_PREFIX = "backup-";
  private static final Pattern BACKUP_NAME = Pattern.compile(NAME_PREFIX + "\\d{6}");

  private final Path directory;
  private final LocalDisk disk;

  /** Opens and locks {@code directory}. */
  BackupRepository(Path directory) throws IOException {
    this(directory, LocalDisk.lock(directory));
  }

  private BackupRepository(Path directory, LocalDisk disk) {
    this.directory = directory;
    this.disk = disk;
  }

  /** Takes no lock, because a complete backup never changes. */
  static BackupRepository openForReading(Path directory) throws IOException {
    return new BackupRepository(directory, LocalDisk.openWithoutLock(directory));
  }

  static String getGroupDirectory(String backupName, GroupId group) {
    return Disk.join(backupName, "group-" + group);
  }

  Path getDirectory() {
    return directory;
  }

  LocalDisk getDisk() {
    return disk;
  }

  /** Excludes other hosts, and makes earlier backups private. Other files keep their modes. */
  void prepareForWriting() throws IOException {
    disk.lockForWriting();
    for (String name : disk.list(Disk.ROOT)) {
      if (name.equals(PARTIAL_NAME) || BACKUP_NAME.matcher(name).matches()) {
        disk.restrictAccess(name);
      }
    }
  }

  /** Returns the names of the complete backups, oldest first. */
  List<String> listNames() throws IOException {
    return disk.list(Disk.ROOT).stream().filter(BACKUP_NAME.asMatchPredicate()).toList();
  }

  Optional<String> findLatestName() throws IOException {
    return listNames().reversed().stream().findFirst();
  }

  /** Reads a backup's manifest, or throws {@link AdminException} if it is missing or damaged. */
  BackupManifest readManifest(String backupName) throws IOException {
    String path = Disk.join(backupName, BackupManifest.FILE_NAME);
    try {
      return BackupManifest.parseText(new String(disk.readAllBytes(path), StandardCharsets.UTF_8));
    } catch (NoSuchFileException missing) {
      throw new AdminException(directory.resolve(path) + " does not exist", missing);
    } catch (IllegalArgumentException damaged) {
      throw new AdminException(
          directory.resolve(path) + " is damaged: " + damaged.getMessage(), damaged);
    }
  }

  /**
   * Returns null if the manifest is missing or damaged, and passes the cause to {@code onDamage}.
   */
  @Nullable BackupManifest tryReadManifest(String backupName, Consumer<String> onDamage)
      throws IOException {
    try {
      return readManifest(backupName);
    } catch (AdminException damaged) {
      onDamage.accept(String.valueOf(damaged.getMessage()));
      return null;
    }
  }

  /** Throws {@link AdminException} if the latest intact manifest is that of another cluster. */
  void checkCluster(ClusterId expectedId) throws IOException {
    for (String name : listNames().reversed()) {
      BackupManifest manifest = tryReadManifest(name, _ -> {});
      if (manifest != null) {
        manifest.checkCluster(name, expectedId);
        return;
      }
    }
  }

  /** Makes the partial backup, whose files are synced, the latest one, and returns its name. */
  String commitPartial(BackupManifest manifest) throws IOException {
    int lastNumber =
        findLatestName()
            .map(name -> Integer.parseInt(name.substring(NAME_PREFIX.length())))
            .orElse(0);
    String name = String.format(Locale.ROOT, "%s%06d", NAME_PREFIX, lastNumber + 1);
    Path manifestFile = disk.resolve(Disk.join(PARTIAL_NAME, BackupManifest.FILE_NAME));
    Files.writeString(
        manifestFile,
        manifest.formatText(),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    disk.syncDirectory(PARTIAL_NAME);
    disk.rename(PARTIAL_NAME, name);
    disk.syncDirectory(Disk.ROOT);
    return name;
  }

  /** Checks that a group's directory has exactly the manifest's files, with their sizes. */
  void verifyFileSizes(String backupName, BackupManifest.GroupBackup group) throws IOException {
    String groupDirectory = getGroupDirectory(backupName, group.group());
    List<ImageFile> expected =
        group.files().stream().map(BackupManifest.BackupFile::toImageFile).toList();
    if (!disk.isDirectory(groupDirectory)
        || !ImageFile.listFiles(disk, groupDirectory).equals(expected)) {
      throw new AdminException(
          directory.resolve(groupDirectory)
              + " is damaged: its file names or sizes differ from the manifest's");
    }
  }

  /** Checks that a group's directory has exactly the manifest's files, with their hashes. */
  void verifyGroup(String backupName, BackupManifest.GroupBackup group) throws IOException {
    verifyFileSizes(backupName, group);
    for (BackupManifest.BackupFile file : group.files()) {
      String path = Disk.join(getGroupDirectory(backupName, group.group()), file.name());
      if (!computeSha256(path).equals(file.sha256())) {
        throw new AdminException(
            directory.resolve(path) + " is damaged: its SHA-256 differs from the manifest's");
      }
    }
  }

  String computeSha256(String path) throws IOException {
    try (DigestInputStream input =
        new DigestInputStream(
            Files.newInputStream(disk.resolve(path)), MessageDigest.getInstance("SHA-256"))) {
      input.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(input.getMessageDigest().digest());
    } catch (NoSuchAlgorithmException missing) {
      throw new IllegalStateException("the JVM does not provide SHA-256", missing);
    }
  }

  @Override
  public void close() {
    disk.close();
  }
}
