package io.rejoindb.records.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rejoindb.storage.disk.DiskFullException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a store on a small tmpfs. Skipped where the user may not mount one. */
@Timeout(120)
class WriteStallTest {
  private static final int VOLUME_BYTES = 64 << 20;

  private final RocksStoreFixture fixture = new RocksStoreFixture() {};

  @Test
  void stalledApplyFailsOnceItsFlushFindsTheDiskFull(@TempDir Path directory) throws Exception {
    String path = directory.toString();
    Process mount =
        new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=" + VOLUME_BYTES, "tmpfs", path)
            .start();
    assumeTrue(mount.waitFor() == 0, "mounting a tmpfs needs root");
    try {
      fixture.directory = directory;
      fixture.openStore();
      fillDiskDuringStall(directory.resolve("filler"));
    } finally {
      fixture.closeStore();
      new ProcessBuilder("umount", path).start().waitFor();
    }
  }

  private void fillDiskDuringStall(Path filler) throws Exception {
    fixture.database.pauseBackgroundWork();
    FutureTask<Void> applies =
        new FutureTask<>(() -> {
          for (int id = 0; !Thread.interrupted(); id++) {
            RowOverlay overlay = new RowOverlay(fixture.store.getLatestRows());
            overlay.putRow(RocksStoreFixture.createKey(id), new byte[256 << 10]);
            fixture.applyPayload(overlay.sealEntry(fixture.store.getFormat()));
          }
          return null;
        });
    Thread applier = Thread.ofPlatform().start(applies);
    try {
      while (fixture.database.getLongProperty("rocksdb.is-write-stopped") == 0) {
        Thread.sleep(10);
      }
      assertThatThrownBy(() -> Files.write(filler, new byte[VOLUME_BYTES]))
          .hasMessageContaining("No space left");
      fixture.database.continueBackgroundWork();

      assertThat(applies)
          .failsWithin(Duration.ofSeconds(60))
          .withThrowableOfType(ExecutionException.class)
          .withCauseInstanceOf(DiskFullException.class);
    } finally {
      applier.interrupt();
      fixture.database.cancelAllBackgroundWork(false);
      applier.join();
    }
  }
}
