package io.rejoindb.records.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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
    StoreListener listener = RocksStoreFactory.OFFLINE_LISTENER;
    compactor =
        new StoreCompactor(
            database,
            store,
            new BlobCollectionTuner(database),
            new DigestRegistry(database, store, listener),
            listener);
    putValues(VALUE_COUNT, SMALL_BYTES);
    putValues(0, LARGE_BYTES);
    database.compactRange();
    pollCompactor();
    initialBytes = store.getFileBytes();
  }

  @AfterEach
  void closeCompactor() {
    compactor.close();
  }

  @Test
  @ExpectedToFail(
      value = "The compactor counts deleted rows, and not their bytes",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "Obsolete references in the last level keep their blob files",
      withExceptions = AssertionError.class)
  void overwritesOfTheLargeValuesKeepTheStoreBelowTwiceItsData() throws Exception {
    for (int pass = 0; pass < 3; pass++) {
      putValues(0, LARGE_BYTES);
      pollCompactor();
    }

    assertThat(store.getFileBytes()).isLessThan(2 * initialBytes);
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
        RowKey.of(RowFamily.METADATA.allocateKey(0)),
        ByteBuffer.allocate(Long.BYTES).putLong(keyCount).array());
    changes.accept(overlay);
    applyPayload(overlay.sealEntry(store.getFormat()));
  }
}
