package io.rejoindb.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.StoreDirectories;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.cluster.PortRange;
import io.rejoindb.testbed.cluster.Treatment;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts a group on archived volumes that hold every type of record and log entry, once flushed and
 * once only in the log. A checked-in archive is never regenerated: a new format adds another.
 */
@Execution(ExecutionMode.CONCURRENT)
class SampleVolumesTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 1, 3, 1);
  private static final Path ARCHIVE_DIRECTORY = Cli.ROOT.resolve("acceptance/src/test/volumes");
  private static final String RELEASE_ARCHIVE_NAME = "release-0.1.0.zip";
  private static final List<String> TAGS = List.of("flushed", "logged");

  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5})
  void checkedInVolumesOpenWhole(int formatVersion) throws Exception {
    assertOpensWhole(
        ARCHIVE_DIRECTORY.resolve("cluster-format-" + formatVersion + ".zip"), formatVersion >= 2);
  }

  /** The named commits wrote these themselves. */
  @ParameterizedTest
  @ValueSource(strings = {"c4fbff9", "ad7e6fde", "4e782122", "0b347471"})
  void volumesOfAReleasedCommitOpenWhole(String commit) throws Exception {
    assertOpensWhole(ARCHIVE_DIRECTORY.resolve("commit-" + commit + ".zip"), true);
  }

  @Test
  void volumesOfTheFirstReleaseOpenWholeAndMigrate() throws Exception {
    LocalCluster cluster = assertOpensWhole(ARCHIVE_DIRECTORY.resolve(RELEASE_ARCHIVE_NAME), true);
    boolean isMigrated = false;
    for (int restartCount = 0; !isMigrated; restartCount++) {
      assertThat(restartCount).as("restarts during the migration").isLessThan(10);
      cluster.stopAll();
      isMigrated =
          isMigrated(cluster.getVolumes().getVolume(LAYOUT.getMemberName(new GroupId(0), 0)));
      cluster.startAll();
      cluster.waitUntilHealthy();
      assertRecordsIntact(clusters.connect(cluster), true);
      assertReplicasAgree(cluster);
    }
  }

  private boolean isMigrated(Path volume) throws IOException {
    Path directory = clusters.createDirectory();
    Directories.copyTree(StoreDirectories.findInVolume(volume), directory.resolve("store"));
    try (LocalDisk disk = LocalDisk.lock(directory);
        StateStore store = RocksStoreFactory.createOffline().open(disk, "store")) {
      return SlotRows.canTransferSlots(((RocksStateStore) store).getLatestRows());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        RELEASE_ARCHIVE_NAME,
        "cluster-format-4.zip",
        "commit-ad7e6fde.zip",
        "commit-4e782122.zip",
        "commit-0b347471.zip"
      })
  void checkedInBackupRestoresWhole(String archiveName) throws Exception {
    Path backups = clusters.createDirectory().resolve("backups");
    try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE_DIRECTORY.resolve(archiveName))) {
      Directories.copyTree(archive.getPath("backups"), backups);
    }
    Path directory = backups.resolveSibling("restored");
    int portCount = LAYOUT.getAllProcesses().size() * Ports.PORTS_PER_PROCESS;
    int basePort = clusters.closeLater(PortRange.reserve(portCount)).getBasePort();
    Cli.assertSucceeds(
        "restore", "--backup", backups, "--directory", directory, "--base-port", basePort);
    assertStartsWhole(
        directory.resolve(ClusterConfig.FILE_NAME),
        LocalOptions.create(Cli.getLauncher(), directory),
        true);

    LocalCluster other = clusters.start(clusters.create(LAYOUT, 0, Map.of()));
    assertThat(
            Cli.assertSucceeds(
                "restore-records", "--config", other.getConfig().getFile(), "--backup", backups))
        .contains("22 written");
    RejoinClient client = clusters.connect(other);
    for (String tag : TAGS) {
      new SampleRecords(client, tag).assertValuesIntact();
      new ChunkedSampleRecords(client, tag).assertIntact();
    }
  }

  /** The archive that this leaves in {@code target} is the one to check in for a new format. */
  @Test
  void volumesOfThisBuildOpenWhole() throws Exception {
    LocalCluster cluster = clusters.start(clusters.create(LAYOUT, 0, Map.of()));
    RejoinClient client = clusters.connect(cluster);
    for (String tag : TAGS) {
      cluster.stopAll(); // Flushes the earlier records.
      cluster.startAll();
      cluster.waitUntilHealthy();
      new SampleRecords(client, tag).writeAll();
      new ChunkedSampleRecords(client, tag).writeAll();
      assertReplicasAgree(cluster); // Logs a digest marker.
    }
    cluster.killAll();

    Path archiveFile = Cli.ROOT.resolve("acceptance/target/cluster-current-format.zip");
    Files.deleteIfExists(archiveFile);
    try (FileSystem archive = FileSystems.newFileSystem(archiveFile, Map.of("create", true))) {
      Files.copy(cluster.getConfig().getFile(), archive.getPath("cluster.toml"));
      for (MemberName name : LAYOUT.getAllProcesses()) {
        Directories.copyTree(cluster.getVolumes().getVolume(name), archive.getPath(name.value()));
      }
    }
    Path configFile = assertOpensWhole(archiveFile, true).getConfig().getFile();

    // An earlier backup would have flushed the records that must be only in the log.
    Path backups = clusters.createDirectory().resolve("backups");
    Cli.assertSucceeds("backup", "--config", configFile, "--directory", backups);
    try (FileSystem archive = FileSystems.newFileSystem(archiveFile)) {
      Directories.copyTree(backups, archive.getPath("backups"));
    }
  }

  private LocalCluster assertOpensWhole(Path archiveFile, boolean hasChunkedRecords)
      throws Exception {
    // The new cluster supplies free ports and secrets, and the archive everything else.
    LocalCluster template = clusters.create(LAYOUT, 0, Map.of());
    Path configFile = template.getConfig().getFile();
    try (FileSystem archive = FileSystems.newFileSystem(archiveFile)) {
      Files.write(configFile, Files.readAllBytes(archive.getPath("cluster.toml")));
      for (MemberName name : LAYOUT.getAllProcesses()) {
        Directories.copyTree(archive.getPath(name.value()), template.getVolumes().getVolume(name));
      }
    }
    LocalCluster cluster = assertStartsWhole(configFile, template.getOptions(), hasChunkedRecords);
    assertThat(cluster.getAllProcesses())
        .allSatisfy(process -> assertThat(process.findTreatment()).contains(Treatment.ADMITTED));
    return cluster;
  }

  private LocalCluster assertStartsWhole(
      Path configFile, LocalOptions options, boolean hasChunkedRecords) throws Exception {
    LocalCluster cluster =
        clusters.closeLater(LocalCluster.open(ClusterConfig.load(configFile), options));

    cluster.startAll();
    cluster.waitUntilHealthy();

    RejoinClient client = clusters.connect(cluster);
    assertRecordsIntact(client, hasChunkedRecords);
    Cli.assertSucceeds("finalize-upgrade", "--config", configFile);
    assertRecordsIntact(client, hasChunkedRecords);
    assertReplicasAgree(cluster);
    return cluster;
  }

  private static void assertRecordsIntact(RejoinClient client, boolean hasChunkedRecords) {
    TAGS.forEach(tag -> new SampleRecords(client, tag).assertIntact());
    if (hasChunkedRecords) {
      TAGS.forEach(tag -> new ChunkedSampleRecords(client, tag).assertIntact());
    }
  }

  static void assertReplicasAgree(LocalCluster cluster) throws Exception {
    Cli.assertSucceeds(
        "verify", "--config", cluster.getConfig().getFile(), "--request-timeout", "30s");
  }
}
