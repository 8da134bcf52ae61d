package io.rejoindb.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.BackupFile;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.PortableSettings;
import io.rejoindb.config.Ports;
import io.rejoindb.config.Settings;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.string.StringWrites;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.VolumeInspector;
import io.rejoindb.storage.VolumeReport;
import io.rejoindb.storage.image.ImageFile;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterRestoreTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 1, 3, 0);
  private static final GroupId GROUP = new GroupId(0);
  private static final LogPosition POSITION = new LogPosition(new Term(1), new LogIndex(1));

  @TempDir Path backups;
  @TempDir Path targets;

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void theNewHistoryTakesTheEpochAfterThatOfTheRecordVersions(int epoch) throws IOException {
    createBackup(epoch, null);

    // The second restore verifies that the first has not modified the backup.
    for (Path target : List.of(targets.resolve("first"), targets.resolve("second"))) {
      restoreBackup(target, null);

      try (LocalDisk disk = LocalDisk.lock(target.resolve("volumes/orders-0-0"))) {
        VolumeReport report =
            VolumeInspector.inspectVolume(
                disk, RocksStoreFactory.createOffline(), StorageOptions.DEFAULT);
        assertThat(report.states().get(GROUP).history().epoch()).isEqualTo(epoch + 3);
      }
    }
  }

  @Test
  void theSettingsAreKeptExceptForTheIdentityAddressesAndSecrets() throws IOException {
    Map<String, Object> overrides =
        Map.of(
            "tls.enabled", true,
            "tls.ca_file", "/etc/\"quoted\"/ca.crt",
            "security.require_authentication", true,
            "records.token_window", "2h",
            "security.secrets_directory", "/original/secrets",
            "addresses.file", "/original/addresses");
    ClusterConfig original =
        ConfigCreator.createCluster(targets.resolve("original"), LAYOUT, Map.of(), overrides);
    createBackup(0, PortableSettings.copyFrom(original).literals());
    Path target = targets.resolve("restored");

    ClusterConfig restored = restoreBackup(target, null).config();

    assertThat(restored.findTlsFiles().orElseThrow().caFile())
        .hasToString("/etc/\"quoted\"/ca.crt");
    assertThat(restored.isAuthenticationRequired(true)).isTrue();
    assertThat(restored.get(Settings.TOKEN_WINDOW)).hasHours(2);
    assertThat(restored.getClusterId()).isNotEqualTo(original.getClusterId());
    assertThat(restored.getSecrets().directory()).hasParent(target);
    assertThat(restored.findAddressFile().orElseThrow()).hasParent(target);
  }

  @Test
  void aBackupWithoutSettingsRequiresAuthenticationUnlessTheyAreSupplied() throws IOException {
    createBackup(0, null);

    ClusterRestore.Result unknown = restoreBackup(targets.resolve("unknown"), null);
    ClusterRestore.Result supplied =
        restoreBackup(
            targets.resolve("supplied"), new PortableSettings(Map.of("tls.enabled", "true")));

    assertThat(unknown.hasOriginalSettings()).isFalse();
    assertThat(unknown.config().isAuthenticationRequired(true)).isTrue();
    assertThat(supplied.hasOriginalSettings()).isTrue();
    assertThat(supplied.config().findTlsFiles()).isPresent();
  }

  @Test
  void anUnknownSettingIsRefusedBeforeAnythingIsWritten() throws IOException {
    createBackup(0, Map.of("security.future_option", "true"));

    assertThatThrownBy(() -> restoreBackup(targets.resolve("restored"), null))
        .hasMessageContaining("security.future_option");
    assertThat(targets).isEmptyDirectory();
  }

  private ClusterRestore.Result restoreBackup(Path target, @Nullable PortableSettings settings)
      throws IOException {
    try (BackupSource source = BackupSource.open(backups)) {
      return ClusterRestore.restoreCluster(
          source.getPoints().selectDefault(),
          target,
          new ClusterRestore.Options(null, settings, Ports.DEFAULT_BASE_PORT, true, 1, _ -> {}));
    }
  }

  private void createBackup(int epoch, @Nullable Map<String, String> settings) throws IOException {
    try (LocalDisk disk = LocalDisk.lock(backups)) {
      BackupRepository repository = new BackupRepository(disk, backups);
      String directory = BackupRepository.getGroupDirectory(BackupRepository.PARTIAL_NAME, GROUP);
      disk.createDirectory(BackupRepository.PARTIAL_NAME);
      writeCheckpoint(disk, directory, epoch);
      List<BackupFile> files = new ArrayList<>();
      for (ImageFile file : ImageFile.listFiles(disk, directory)) {
        String sha256 = repository.computeSha256(Disk.join(directory, file.name()));
        files.add(new BackupFile(file.name(), file.sizeBytes(), sha256));
      }
      HistoryId historyId = new HistoryId(UUID.randomUUID());
      GroupBackup group =
          new GroupBackup(
              GROUP,
              LAYOUT.getMemberName(GROUP, 0),
              historyId,
              POSITION,
              null,
              0,
              null,
              0,
              null,
              0,
              files);
      ClusterId clusterId = new ClusterId(UUID.randomUUID());
      repository.commitPartial(
          new BackupManifest(
              BackupManifest.FORMAT, clusterId, LAYOUT, settings, Instant.EPOCH, List.of(group)));
    }
  }

  private static void writeCheckpoint(LocalDisk disk, String directory, int epoch)
      throws IOException {
    Random random = new Random(1);
    History history = History.createInitial(HistoryId.draw(random)).advanceToEpoch(epoch, random);
    disk.createDirectory("store");
    try (var store = (RocksStateStore) RocksStoreFactory.createOffline().open(disk, "store")) {
      var keyspace =
          new KeyspaceWriter(new RowOverlay(store.getLatestRows()), history, TokenPolicy.DEFAULT);
      StringWrites.putString(
          keyspace, new byte[] {'k'}, null, new byte[] {'v'}, StoredRecord.NO_EXPIRY);
      store.apply(List.of(new DataEntry(POSITION, keyspace.getEntries().sealEntry())));
      store.checkpoint(directory);
    }
  }
}
