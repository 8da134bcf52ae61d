package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Parallel;
import io.rejoindb.backup.live.ClusterBackup;
import io.rejoindb.backup.point.ReplayLimit;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.restore.BackupSource;
import io.rejoindb.backup.restore.RestoredStore;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.platform.disk.PrivateFiles;
import io.rejoindb.resp.search.IndexCatalog;
import java.io.BufferedWriter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes each group's records, from one state of that group, to a file of JSON lines. */
public record RecordExport(
    Path directory, RecordSelection selection, ClusterBackup.Options options) {
  private static final String SNAPSHOT_DIRECTORY = "snapshot";
  private static final String WORK_DIRECTORY = "work";
  private static final String CATALOG_SUFFIX = ".catalog";
  private static final Pattern GROUP_FILE_NAME = Pattern.compile("group-[0-9]+\\.jsonl");

  /**
   * Exports a live cluster through a temporary backup, and returns the names of the files. Of an
   * interrupted run, whose state is outdated, it reuses only what an incremental backup can.
   */
  public Set<String> exportCluster(AdminClient admin) throws IOException {
    String source = "cluster " + admin.getConfig().getClusterId();
    try (LocalDisk _ = beginExport(source, /* isSameState= */ false)) {
      Path snapshot = Files.createDirectories(directory.resolve(SNAPSHOT_DIRECTORY));
      Directories.deleteTree(directory.resolve(WORK_DIRECTORY));
      String backupName = ClusterBackup.createBackup(admin, snapshot, options).name();
      deleteMatches(snapshot, file -> !file.equals(backupName));
      try (BackupSource backups = BackupSource.open(snapshot)) {
        return writeFiles(source, backups.getPoints().selectBackup());
      }
    }
  }

  /** Exports an earlier state, and returns the names of the files. */
  public Set<String> exportPoint(RestorePoint requestedPoint) throws IOException {
    RestorePoint point = selection.alignPoint(requestedPoint);
    String source =
        "%s, started at %s".formatted(point.describeState(), point.manifest().startedAt());
    // The archive may have grown since an interrupted run, whose files are then outdated.
    boolean mayHaveGrown =
        point.limit() instanceof ReplayLimit.Ends && !point.limit().equals(ReplayLimit.NONE);
    try (LocalDisk _ = beginExport(source, !mayHaveGrown)) {
      options.progress().accept("Exporting " + point.describeState());
      return writeFiles(source, point);
    }
  }

  /**
   * Returns the lock of the directory, which must be empty or hold an unfinished export of the same
   * selection.
   *
   * @param isSameState whether an earlier run's files are still valid if it had the same source
   */
  private LocalDisk beginExport(String source, boolean isSameState) throws IOException {
    PrivateFiles.restrictUmask();
    ExportManifest manifest = new ExportManifest(ExportManifest.FORMAT, source, selection, null);
    if (Directories.isEmpty(Files.createDirectories(directory))) {
      manifest.write(directory);
    }
    var _ = readUnfinishedManifest(); // A refused directory gets no lock file.
    LocalDisk lock = LocalDisk.lock(directory);
    try {
      // Another run may have changed it before the lock.
      if (!readUnfinishedManifest().equals(manifest) || !isSameState) {
        deleteMatches(directory, file -> GROUP_FILE_NAME.matcher(file).matches());
        TextFiles.syncDirectory(directory);
        manifest.write(directory);
      }
      return lock;
    } catch (IOException | RuntimeException failure) {
      try (lock) {
        throw failure;
      }
    }
  }

  private ExportManifest readUnfinishedManifest() {
    ExportManifest found =
        Files.exists(directory.resolve(ExportManifest.FILE_NAME))
            ? ExportManifest.read(directory)
            : null;
    if (found == null || found.checksums() != null || !found.selection().equals(selection)) {
      throw new ConfigException(
          directory + " is neither empty nor an unfinished export with the same options");
    }
    return found;
  }

  private static void deleteMatches(Path parent, Predicate<String> nameFilter) throws IOException {
    try (Stream<Path> children = Files.list(parent)) {
      for (Path child : children.toList()) {
        if (nameFilter.test(child.getFileName().toString())) {
          Directories.deleteTree(child);
        }
      }
    }
  }

  private Set<String> writeFiles(String source, RestorePoint point) throws IOException {
    Directories.deleteTree(directory.resolve(WORK_DIRECTORY));
    Files.createDirectory(directory.resolve(WORK_DIRECTORY));
    Map<String, Long> checksums = new TreeMap<>();
    List<GroupId> groups = selection.listGroups(point);
    Parallel.map(groups, options.parallelism(), group -> exportGroup(point, group))
        .forEach(checksums::putAll);
    if (selection.selectsAllRecords()) {
      ExportedIndexes.ofCatalog(readLatestCatalog(groups)).write(directory);
    }
    TextFiles.syncDirectory(directory);
    new ExportManifest(ExportManifest.FORMAT, source, selection, checksums).write(directory);
    Directories.deleteTree(directory.resolve(WORK_DIRECTORY));
    Directories.deleteTree(directory.resolve(SNAPSHOT_DIRECTORY));
    deleteMatches(directory, file -> file.endsWith(CATALOG_SUFFIX));
    return checksums.keySet();
  }

  /** Returns the name and checksum of the group's file, which appears only when it is complete. */
  private Map<String, Long> exportGroup(RestorePoint point, GroupId group) {
    String name = "group-" + group + ".jsonl";
    Path file = directory.resolve(name);
    try {
      if (Files.notExists(file)
          || (selection.selectsAllRecords() && Files.notExists(getCatalogFile(group)))) {
        Path partialFile = directory.resolve(WORK_DIRECTORY, name);
        writeLines(point, group, partialFile);
        Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
        options.progress().accept("Wrote " + file);
      }
      return Map.of(name, ExportManifest.computeChecksum(file));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A forced recovery, or an interrupted change, can leave any group with an earlier catalog. */
  private IndexCatalog readLatestCatalog(List<GroupId> groups) {
    return groups.stream()
        .map(group -> Base64.getDecoder().decode(TextFiles.readText(getCatalogFile(group))))
        .map(IndexCatalog::decode)
        .reduce(IndexCatalog.EMPTY, (first, second) -> second.isLaterThan(first) ? second : first);
  }

  /** It outlasts an interruption, as the group's finished file does. */
  private Path getCatalogFile(GroupId group) {
    return directory.resolve("group-" + group + CATALOG_SUFFIX);
  }

  private void writeLines(RestorePoint point, GroupId group, Path file) throws IOException {
    try (RestoredStore store = RestoredStore.open(point, group, directory.resolve(WORK_DIRECTORY));
        FileOutputStream output = new FileOutputStream(file.toFile());
        Writer lines = new BufferedWriter(new OutputStreamWriter(output, UTF_8))) {
      RecordPrinter printer = new RecordPrinter(lines);
      store.scanRecords(selection.getSlots(), selection.getPrefixBytes(), printer::addPart);
      printer.writeLastLine();
      if (selection.selectsAllRecords()) {
        TextFiles.replaceFile(
            getCatalogFile(group),
            Base64.getEncoder().encodeToString(store.readIndexCatalog().encode()),
            TextFiles.OWNER_ONLY);
      }
      lines.flush();
      output.getChannel().force(false);
    }
  }
}
