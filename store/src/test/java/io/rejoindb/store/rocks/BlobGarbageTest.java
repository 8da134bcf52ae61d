package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.files.LiveFiles;
import io.rejoindb.store.overlay.RowOverlay;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;

/** A store with as many small as large values, whose compactor is polled by the test. */
class BlobGarbageTest extends RocksStoreFixture {
  private static final int VALUE_COUNT = 100;
  private static final int SMALL_BYTES = 2000;
  private static final int LARGE_BYTES = 40 << 10;

  private final Random random = new Random(1);
  private StoreCompactor compactor;
  private long initialBytes;

  /** Without automatic compactions, the last level is as undisturbed as that of a large store. */
  @BeforeEach
  void writeValues() throws Exception {
    database.setOptions(
        MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
    compactor = store.getCompactor();
    putValues(VALUE_COUNT, SMALL_BYTES);
    putValues(0, LARGE_BYTES);
    database.compactRange();
    pollCompactor();
    initialBytes = store.getFileBytes();
  }

  @Test
  void deletionOfTheLargeValuesFreesTheirSpace() throws Exception {
    commitChanges(
        VALUE_COUNT,
        overlay -> {
          for (int id = 0; id < VALUE_COUNT; id++) {
            overlay.deleteRow(createKey(id));
          }
        });

    pollCompactor();

    assertThat(store.getFileBytes()).isLessThan(initialBytes / 2);
  }

  @Test
  void overwritesOfTheLargeValuesKeepTheStoreBelowTwiceItsData() throws Exception {
    for (int pass = 0; pass < 3; pass++) {
      putValues(0, LARGE_BYTES);
      pollCompactor();
    }

    assertThat(store.getFileBytes()).isLessThan(2 * initialBytes);
  }

  @Test
  void replacementBySmallValuesFreesTheirSpace() throws Exception {
    putValues(0, 1);

    pollCompactor();

    assertThat(store.getFileBytes()).isLessThan(initialBytes / 2);
  }

  @Test
  void deletionOfARangeOfSmallValuesFreesTheirSpace() throws Exception {
    int endId = 12 * VALUE_COUNT;
    for (int firstId = 2 * VALUE_COUNT; firstId < endId; firstId += VALUE_COUNT) {
      putValues(firstId, 10_000);
    }
    pollCompactor();
    RowRange range = new RowRange(createKey(2 * VALUE_COUNT), createKey(endId));
    commitChanges(2 * VALUE_COUNT, overlay -> overlay.deleteUnreachableRows(range));

    pollCompactor();

    assertThat(store.getFileBytes()).isLessThan(2 * initialBytes);
  }

  @Test
  void storeWithLittleGarbageIsNotRewritten() throws Exception {
    commitChanges(2 * VALUE_COUNT, overlay -> overlay.deleteRow(createKey(0)));
    List<String> names = LiveFiles.listNames(database);

    pollCompactor();

    assertThat(LiveFiles.listNames(database)).isEqualTo(names);
  }

  private void pollCompactor() {
    for (int poll = 0; poll < 3; poll++) {
      compactor.compactIfDue();
    }
  }

  private void putValues(int firstId, int length) throws IOException, RocksDBException {
    commitChanges(
        2 * VALUE_COUNT,
        overlay -> {
          for (int id = firstId; id < firstId + VALUE_COUNT; id++) {
            byte[] value = new byte[length];
            random.nextBytes(value);
            overlay.putRow(createKey(id), value);
          }
        });
    flushMemtable();
  }

  private void commitChanges(long keyCount, Consumer<RowOverlay> changes) throws IOException {
    RowOverlay overlay = new RowOverlay(store.getLatestRows());
    overlay.putRow(
        MetadataRow.KEYSPACE.createKey(),
        ByteBuffer.allocate(Long.BYTES).putLong(keyCount).array());
    changes.accept(overlay);
    applyPayload(overlay.sealEntry(store.getFormat()));
  }
}
