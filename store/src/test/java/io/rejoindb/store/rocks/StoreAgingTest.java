package io.rejoindb.store.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.overlay.RowOverlay;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

@Timeout(120)
class StoreAgingTest {
  @TempDir Path directory;
  private LocalDisk disk;
  private RocksStateStore store;

  @BeforeEach
  void createStore() throws IOException {
    disk = LocalDisk.lock(directory);
    disk.createDirectory("store");
    openStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
    disk.close();
  }

  @Test
  void restartsAndFlushesLeaveABoundedNumberOfFiles() throws Exception {
    int rowCount = 40;
    for (int index = 0; index < rowCount; index++) {
      putRow(index);
      store.close();
      openStore();
    }

    while (countFiles(".blob") > 32) {
      Thread.sleep(20);
    }

    assertThat(disk.list("store")).filteredOn(name -> !name.contains(".blob")).hasSizeLessThan(25);
    for (int index = 0; index < rowCount; index++) {
      assertThat(store.getLatestRows().getValue(createKey(index))).isEqualTo(createValue(index));
    }
  }

  @Test
  void deletedRowsAreFreedWithoutWritesOnceNoSnapshotHoldsThem() throws Exception {
    for (int index = 0; index < 100; index++) {
      putRow(index);
    }

    try (RowSnapshot snapshot = store.tryOpenSnapshot()) {
      applyChanges(0, overlay -> overlay.deleteFamily(RowFamily.RECORD));
      Thread.sleep(StoreCompactor.POLL_INTERVAL.plusMillis(500));
      assertThat(snapshot.getValue(createKey(0))).isEqualTo(createValue(0));
    }

    while (countFiles(".blob") > 0) {
      Thread.sleep(20);
    }
  }

  /** With a limit on open files, RocksDB reads only the first tables when it opens. */
  @ParameterizedTest(name = "deleted: {0}")
  @ValueSource(booleans = {false, true})
  void aTruncatedOrMissingTableAmongManyIsFoundAtOpen(boolean isDeleted) throws Exception {
    store.close();
    try (Options options = new Options().setDisableAutoCompactions(true);
        RocksDB database = RocksDB.open(options, directory.resolve("store").toString());
        FlushOptions flush = new FlushOptions()) {
      for (int index = 0; index < 20; index++) {
        database.put(createKey(index).bytes(), new byte[1]);
        database.flush(flush);
      }
    }
    String oldestTable =
        disk.list("store").stream().filter(name -> name.endsWith(".sst")).findFirst().orElseThrow();
    Path table = Files.write(disk.resolve("store/" + oldestTable), new byte[100]);
    if (isDeleted) {
      Files.delete(table);
    }

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
  }

  private void openStore() throws IOException {
    store = (RocksStateStore) RocksStoreFactory.createOffline().open(disk, "store");
  }

  private void putRow(int index) throws IOException {
    applyChanges(index + 1, overlay -> overlay.putRow(createKey(index), createValue(index)));
  }

  private void applyChanges(long keyCount, Consumer<RowOverlay> changes) throws IOException {
    RowOverlay overlay = new RowOverlay(store.getLatestRows());
    changes.accept(overlay);
    overlay.putRow(
        MetadataRow.KEYSPACE.createKey(),
        ByteBuffer.allocate(Long.BYTES).putLong(keyCount).array());
    LogPosition position = new LogPosition(new Term(1), store.getAppliedIndex().next());
    store.apply(List.of(new DataEntry(position, overlay.sealEntry(store.getFormat()))));
  }

  private long countFiles(String suffix) throws IOException {
    return disk.list("store").stream().filter(name -> name.endsWith(suffix)).count();
  }

  private static RowKey createKey(int index) {
    return new RowKey(("r" + index).getBytes(UTF_8));
  }

  private static byte[] createValue(int index) {
    byte[] value = new byte[20 << 10];
    new Random(index).nextBytes(value);
    return value;
  }
}
