package io.rejoindb.backup.repository;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.archive.BackupDirectory;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.storage.image.ImageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A directory of numbered backups. A file that did not change between two of them is one
 * hard-linked file, so each backup is complete by itself and any can be deleted.
 */
public final class BackupRepository {
  /** The backup that is being written, or that was interrupted. */
  public static final String PARTIAL_NAME = "partial";

  private static final String NAME_PREFIX = "backup-";
  private static final Pattern BACKUP_NAME = Pattern.compile(NAME_PREFIX + "\\d{6}");
  private static final int READ_BYTES = 256 << 10;

  private final Disk disk;
  private final Path directory;

  /** {@code directory} names the root of {@code disk}. Reading a complete backup needs no lock. */
  public BackupRepository(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  public static String getGroupDirectory(String backupName, GroupId group) {
    return Disk.join(backupName, "group-" + group);
  }

  public BackupDirectory getDirectory() {
    return new BackupDirectory(disk, directory);
  }

  /** Excludes other hosts, and makes earlier backups private. Other files keep their modes. */
  public void prepareForWriting() throws IOException {
    disk.lockForWriting();
    for (String name : disk.list(Disk.ROOT)) {
      if (name.equals(PARTIAL_NAME) || BACKUP_NAME.matcher(name).matches()) {
        disk.restrictAccess(name);
      }
    }
    disk.createDirectory(PARTIAL_NAME);
  }

  /** Returns the names of the complete backups, oldest first. */
  public List<String> listNames() throws IOException {
    return disk.list(Disk.ROOT).stream().filter(BACKUP_NAME.asMatchPredicate()).toList();
  }

  public Optional<String> findLatestName() throws IOException {
    return listNames().reversed().stream().findFirst();
  }

  /** Reads a backup's manifest, or throws {@link AdminException} if it is missing or damaged. */
  public BackupManifest readManifest(String backupName) throws IOException {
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
  public @Nullable BackupManifest tryReadManifest(String backupName, Consumer<String> onDamage)
      throws IOException {
    try {
      return readManifest(backupName);
    } catch (AdminException damaged) {
      onDamage.accept(String.valueOf(damaged.getMessage()));
      return null;
    }
  }

  /** Throws {@link AdminException} if the latest intact manifest is that of another cluster. */
  public void checkCluster(ClusterId expectedId) throws IOException {
    for (String name : listNames().reversed()) {
      BackupManifest manifest = tryReadManifest(name, _ -> {});
      if (manifest != null) {
        manifest.checkCluster(name, expectedId);
        return;
      }
    }
  }

  /** Makes the partial backup, whose files are synced, the latest one, and returns its name. */
  public String commitPartial(BackupManifest manifest) throws IOException {
    int lastNumber =
        findLatestName()
            .map(name -> Integer.parseInt(name.substring(NAME_PREFIX.length())))
            .orElse(0);
    String name = String.format(Locale.ROOT, "%s%06d", NAME_PREFIX, lastNumber + 1);
    for (String child : getDirectory().listNames(PARTIAL_NAME, "group-[0-9]{1,5}")) {
      GroupId group = new GroupId(Integer.parseInt(child.substring(child.indexOf('-') + 1)));
      if (manifest.findGroup(group).isEmpty()) {
        disk.deleteRecursively(getGroupDirectory(PARTIAL_NAME, group));
      }
    }
    getDirectory()
        .writeFile(
            Disk.join(PARTIAL_NAME, BackupManifest.FILE_NAME),
            manifest.formatText().getBytes(StandardCharsets.UTF_8));
    disk.syncDirectory(PARTIAL_NAME);
    disk.rename(PARTIAL_NAME, name);
    disk.syncDirectory(Disk.ROOT);
    return name;
  }

  /** Checks that a group's directory has exactly the manifest's files, with their sizes. */
  public void verifyFileSizes(String backupName, BackupManifest.GroupBackup group)
      throws IOException {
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
  public void verifyGroup(String backupName, BackupManifest.GroupBackup group) throws IOException {
    verifyFileSizes(backupName, group);
    for (BackupManifest.BackupFile file : group.files()) {
      String path = Disk.join(getGroupDirectory(backupName, group.group()), file.name());
      if (!computeSha256(path).equals(file.sha256())) {
        throw new AdminException(
            directory.resolve(path) + " is damaged: its SHA-256 differs from the manifest's");
      }
    }
  }

  public String computeSha256(String path) throws IOException {
    try (DiskFile file = disk.open(path, Disk.OpenMode.READ)) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      long size = file.size();
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(size, READ_BYTES));
      for (long offset = 0; offset < size; offset += buffer.limit()) {
        file.read(buffer.clear().limit((int) Math.min(size - offset, READ_BYTES)), offset);
        digest.update(buffer.flip());
      }
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException missing) {
      throw new IllegalStateException("the JVM does not provide SHA-256", missing);
    }
  }

  /** Returns the intact manifests of the backups after {@code backupName}, oldest first. */
  public Stream<BackupManifest> streamLaterManifests(String backupName) throws IOException {
    return listNames().stream()
        .filter(name -> name.compareTo(backupName) > 0)
        .flatMap(name -> {
          try {
            return Stream.ofNullable(tryReadManifest(name, _ -> {}));
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }
}
