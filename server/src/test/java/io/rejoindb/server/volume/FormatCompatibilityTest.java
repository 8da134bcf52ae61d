package io.rejoindb.server.volume;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.VolumeInspector;
import io.rejoindb.storage.WitnessVolume;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.store.rocks.RowSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens volumes that a cluster wrote in format 1, which every later version must open whole. Never
 * regenerate them. Two records were flushed, and a third was only in the log at a SIGKILL.
 */
class FormatCompatibilityTest {
  private static final ClusterId CLUSTER =
      new ClusterId(UUID.fromString("486f7239-d549-434e-b56e-b86bd9593a47"));
  private static final HistoryId HISTORY =
      new HistoryId(UUID.fromString("fec15a89-fc4f-0ee3-0a2d-394c78778d9d"));
  private static final GroupId GROUP = new GroupId(0);

  @TempDir Path directory;

  @BeforeEach
  void extractVolumes() throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("/volumes-format-1.zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (!entry.isDirectory()) {
          Path file = directory.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(archive, file);
        }
      }
    }
  }

  @Test
  void aReplicasVolumeOpensWithItsLogAndRecords() throws IOException {
    VolumeOwner owner = new VolumeOwner(CLUSTER, GROUP, new MemberName("orders-0-0"));
    StateStore.Factory stores = RocksStoreFactory.createOffline();
    try (LocalDisk disk = LocalDisk.lock(directory.resolve("orders-0-0"))) {
      assertThat(VolumeInspector.inspectVolume(disk, stores, StorageOptions.DEFAULT).problems())
          .isEmpty();
      try (Volume volume =
          Volume.open(disk, owner, stores, StorageOptions.DEFAULT, new Random(1))) {
        LogSummary log = volume.getLogSummary();
        assertThat(volume.getState().history().id()).isEqualTo(HISTORY);
        assertThat(log.lastPosition()).hasToString("3:8");
        assertThat(log.memberships().getLast().membership().countSeats(Seat::isVoter)).isEqualTo(6);
        volume.applyEntries(
            volume.readEntries(log.appliedIndex().next(), log.lastIndex(), Integer.MAX_VALUE));
      }
      try (RocksStateStore store = (RocksStateStore) stores.open(disk, "data-1/store")) {
        assertThat(formatRows(store))
            .containsPattern("order:1.*flushed")
            .containsPattern("order:2.*logged")
            .containsPattern("shipment:1.*state.*packed");
      }
    }
  }

  @Test
  void aWitnessVolumeOpensWithItsState() throws IOException {
    VolumeOwner owner = new VolumeOwner(CLUSTER, null, new MemberName("orders-witness-0"));
    try (LocalDisk disk = LocalDisk.lock(directory.resolve("orders-witness-0"));
        WitnessVolume volume =
            WitnessVolume.open(
                disk, owner, List.of(GROUP), StorageOptions.DEFAULT, new Random(1))) {
      DurableState state = volume.getState(GROUP);
      assertThat(state.history().id()).isEqualTo(HISTORY);
      assertThat(state.term()).isEqualTo(new Term(3));
      assertThat(state.witnessRecord().membership().membership().seats()).hasSize(6);
    }
  }

  /** Returns the printable characters of each row's key and value, one row per line. */
  private static String formatRows(RocksStateStore store) {
    RowRange allRows = new RowRange(new RowKey(new byte[] {0}), new RowKey(new byte[] {-1}));
    StringBuilder text = new StringBuilder();
    try (RowSnapshot snapshot = store.tryOpenSnapshot();
        RowCursor rows = snapshot.openCursor(allRows, ScanOrder.ASCENDING)) {
      while (rows.advance()) {
        String row =
            new String(rows.getKey().bytes(), ISO_8859_1) + new String(rows.getValue(), ISO_8859_1);
        text.append(row.replaceAll("[^ -~]", "")).append('\n');
      }
    }
    return text.toString();
  }
}
