package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.entry.RowChange;
import io.rejoindb.store.files.TombstoneCompactor;
import io.rejoindb.store.overlay.RowOverlay;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TombstoneTest extends RocksStoreFixture {
  @Test
  void repeatedFamilyDeletionsOfOneEntryAreAppliedOnce() throws IOException {
    RowOverlay overlay = new RowOverlay(store.getLatestRows());
    for (int id = 0; id < 1000; id++) {
      if (id % 10 == 0) {
        overlay.beginTransaction();
      }
      overlay.deleteUnreachableRows(new RowRange(createKey(id), createKey(id + 1)));
      overlay.deleteFamily(RowFamily.RECORD);
      overlay.putRow(createKey(id), new byte[1]);
    }
    long savepoint = overlay.createSavepoint();
    overlay.deleteFamily(RowFamily.RECORD);
    overlay.rollBack(savepoint);
    applyPayload(overlay.sealEntry(GroupFormat.LATEST));

    assertThat(database.getLatestSequenceNumber())
        .as("changes: a deletion, a put and the applied position")
        .isEqualTo(3);
    for (RowReader rows : List.of(overlay, store.getLatestRows())) {
      assertThat(rows.getValue(createKey(998))).isNull();
      assertThat(rows.getValue(createKey(999))).isNotNull();
    }
  }

  /** The smaller count fits in the memtable. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 200_000})
  void runOfTombstonesIsRemovedWithoutAScanOrAFurtherWrite(int rowCount) throws Exception {
    applyKeyCount(1); // An empty store would be compacted as a whole.
    store.startCompactor();
    putAndDeleteRows(rowCount);

    while (hasLongTombstoneRun()) {
      Thread.sleep(50);
    }
  }

  @Test
  void transientKeysBesideLargeRecordsDoNotRepeatAFullCompaction() throws Exception {
    store.startCompactor();
    applyKeyCount(100);
    applyChanges(List.of(RowChange.put(createKey(0), new byte[3 << 19])));
    applyKeyCount(1);
    while (database.getLiveFilesMetaData().stream().noneMatch(file -> file.level() > 0)) {
      Thread.sleep(50);
    }
    Thread.sleep(StoreCompactor.POLL_INTERVAL);
    LogIndex flushedIndex = store.getFlushedIndex();

    for (int keyCount : new int[] {100, 1}) {
      applyKeyCount(keyCount);
      Thread.sleep(StoreCompactor.POLL_INTERVAL.plusMillis(500));
    }
    assertThat(store.getFlushedIndex()).isEqualTo(flushedIndex);
  }

  /** The deletions are either in the files at the start, or applied before the first poll. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void massDeletionAroundARestartFreesItsSpace(boolean precedesRestart) throws Exception {
    int rowCount = 1000;
    Random random = new Random(1);
    for (int id = 0; id < rowCount; id++) {
      byte[] value = new byte[2 << 10];
      random.nextBytes(value);
      applyChanges(List.of(RowChange.put(createKey(id), value)));
    }
    applyKeyCount(rowCount);
    database.compactRange();
    for (boolean isDeletion : new boolean[] {precedesRestart, !precedesRestart}) {
      if (isDeletion) {
        deleteRows(rowCount - 10);
        applyKeyCount(10);
      } else {
        closeStore();
        openStore();
        store.startCompactor();
      }
    }

    while (store.getFileBytes() > 100 << 10) {
      Thread.sleep(50);
    }
  }

  @Test
  void exhaustedBudgetPostponesTheNextCompaction() throws Exception {
    AtomicLong nanos = new AtomicLong();
    TombstoneCompactor compactor = new TombstoneCompactor(database, 1, nanos::get);
    for (boolean isPostponed : new boolean[] {false, true}) {
      putAndDeleteRows(20_000);
      flushMemtable();
      compactor.compactFiles();
      assertThat(hasLongTombstoneRun()).isEqualTo(isPostponed);
    }

    nanos.set(TimeUnit.SECONDS.toNanos(1));
    compactor.compactFiles();
    assertThat(hasLongTombstoneRun()).isFalse();
  }

  private void putAndDeleteRows(int rowCount) throws IOException {
    List<RowKey> keys =
        IntStream.range(0, rowCount).mapToObj(RocksStoreFixture::createKey).toList();
    applyChanges(keys.stream().map(key -> RowChange.put(key, new byte[1])).toList());
    applyChanges(keys.stream().map(RowChange::delete).toList());
  }

  private boolean hasLongTombstoneRun() {
    try (RocksCursor rows =
        RocksCursor.open(
            database,
            null,
            RowFamily.RECORD.getRange(),
            ScanOrder.ASCENDING,
            TombstoneCompactor.MIN_TOMBSTONE_COUNT)) {
      assertThat(rows.advance()).isFalse();
      return rows.hasHitSkipLimit();
    }
  }
}
