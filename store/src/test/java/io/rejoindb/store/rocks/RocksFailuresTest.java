package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class RocksFailuresTest {
  @Test
  void theMessageDoesNotClassifyAFailure() {
    String text = "No space left on device/No such file or directory: Too many open files";
    Status status = new Status(Status.Code.IOError, Status.SubCode.None, text);

    assertThat(RocksFailures.translate(new RocksDBException(text, status)))
        .isExactlyInstanceOf(IOException.class);
  }

  @Test
  void aMissingTableIsCorruption(@TempDir Path directory) throws IOException {
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      assertThatThrownBy(() -> RocksStoreFactory.createOffline().verifyFile(disk, "000007.sst"))
          .isInstanceOf(CorruptDataException.class);
    }
  }
}
