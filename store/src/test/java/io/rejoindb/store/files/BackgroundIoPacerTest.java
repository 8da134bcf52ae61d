package io.rejoindb.store.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.store.rocks.MemoryPlan;
import io.rejoindb.store.rocks.RocksOptions;
import java.io.File;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class BackgroundIoPacerTest {
  private static final int ROW_COUNT = 256;
  private static final int VALUE_BYTES = 8 << 10;

  @TempDir Path directory;

  @BeforeAll
  static void loadLibrary() {
    RocksDB.loadLibrary();
  }

  @Test
  @Timeout(60)
  void deletionInterruptedByCloseLosesNoRowAndFinishesAfterReopening() throws Exception {
    try (RocksOptions options = new RocksOptions(MemoryPlan.OFFLINE);
        RocksDB database = openPaced(options)) {
      for (int version = 0; version < 3; version++) {
        writeRows(database, version);
      }
      database.compactRange();
    }

    try (RocksOptions options = new RocksOptions(MemoryPlan.OFFLINE);
        RocksDB database = openPaced(options)) {
      while (countFiles(".trash") > 0) {
        Thread.sleep(10);
      }

      assertThat(countFiles(".sst")).isOne();
      for (int row = 0; row < ROW_COUNT; row++) {
        assertThat(database.get(new byte[] {(byte) row})).isEqualTo(createValue(row, 2));
      }
    }
  }

  private RocksDB openPaced(RocksOptions options) throws RocksDBException {
    options.addPacer();
    return RocksDB.open(options.getOptions(), directory.toString());
  }

  private static void writeRows(RocksDB database, int version) throws RocksDBException {
    for (int row = 0; row < ROW_COUNT; row++) {
      database.put(new byte[] {(byte) row}, createValue(row, version));
    }
    try (FlushOptions flush = new FlushOptions()) {
      database.flush(flush);
    }
  }

  private static byte[] createValue(int row, int version) {
    byte[] value = new byte[VALUE_BYTES];
    new Random((long) version * ROW_COUNT + row).nextBytes(value);
    return value;
  }

  private int countFiles(String suffix) {
    File[] files = directory.toFile().listFiles((_, name) -> name.endsWith(suffix));
    return files.length;
  }
}
