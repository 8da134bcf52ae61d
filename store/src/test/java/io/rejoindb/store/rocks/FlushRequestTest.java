package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;

class FlushRequestTest extends RocksStoreFixture {
  @BeforeEach
  void pauseBackgroundWork() throws RocksDBException {
    database.pauseBackgroundWork();
  }

  @AfterEach
  void resumeBackgroundWork() throws RocksDBException {
    database.continueBackgroundWork();
  }

  @Test
  void requestsDuringAFlushTakeNoFurtherMemtable() throws Exception {
    for (int index = 1; index <= 3; index++) {
      applyEntry(index);
      store.requestFlush();
    }
    assertThat(database.getLongProperty("rocksdb.num-immutable-mem-table")).isOne();
  }

  @Test
  void aRequestDuringAWriteStopIsNotAFailure() throws Exception {
    database.continueBackgroundWork();
    database.setOptions(
        MutableColumnFamilyOptions.builder().setLevel0FileNumCompactionTrigger(4).build());
    try (FlushOptions flush = new FlushOptions()) {
      for (int index = 1; index <= 2; index++) {
        applyEntry(index);
        database.flush(flush);
      }
    }
    database.pauseBackgroundWork();
    applyEntry(3);
    database.setOptions(
        MutableColumnFamilyOptions.builder()
            .setLevel0FileNumCompactionTrigger(2)
            .setLevel0SlowdownWritesTrigger(2)
            .setLevel0StopWritesTrigger(2)
            .build());
    assertThat(database.getLongProperty("rocksdb.is-write-stopped")).isOne();

    assertThatCode(store::requestFlush).doesNotThrowAnyException();
  }

  private void applyEntry(long index) throws IOException {
    store.apply(
        List.of(new DataEntry(new LogPosition(new Term(1), new LogIndex(index)), new byte[0])));
  }
}
