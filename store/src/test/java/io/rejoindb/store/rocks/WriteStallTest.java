package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.store.entry.RowChange;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.MutableColumnFamilyOptions;

/** Runs a store on a small tmpfs. Skipped where the user may not mount one. */
@Timeout(120)
class WriteStallTest {
  private static final int VOLUME_BYTES = 64 << 20;
  private static final int ROW_COUNT = 4000;

  private final RocksStoreFixture fixture = new RocksStoreFixture() {};

  @Test
  void stalledApplyFailsOnceItsFlushFindsTheDiskFull(@TempDir Path directory) throws Throwable {
    runOnTmpfs(directory, () -> fillDiskDuringStall(directory.resolve("filler")));
  }

  @Test
  void stoppedApplyFailsWhileLevel0CannotBeCompacted(@TempDir Path directory) throws Throwable {
    runOnTmpfs(directory, this::stopWritesAtLevel0);
  }

  @Test
  void deletionFreesSpaceAfterACompactionHasFoundTheDiskFull(@TempDir Path directory)
      throws Throwable {
    runOnTmpfs(directory, this::deleteRowsAfterFailedCompaction);
  }

  private void deleteRowsAfterFailedCompaction() throws Exception {
    writeOverlappingFiles(20);
    fixture.applyKeyCount(ROW_COUNT);
    fixture.store.getCompactor().compactIfDue();
    assertThatThrownBy(fixture.database::compactRange).hasMessageContaining("No space left");

    fixture.deleteRows(ROW_COUNT);
    fixture.applyKeyCount(0);

    while (fixture.store.getFileBytes() > 1 << 20) {
      fixture.store.getCompactor().compactIfDue();
      Thread.sleep(100);
    }
  }

  /** Fills two thirds of the volume, and leaves automatic compactions disabled. */
  private void writeOverlappingFiles(int fileCount) throws Exception {
    fixture.database.setOptions(
        MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
    Random random = new Random(1);
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      List<RowChange> changes = new ArrayList<>();
      for (int id = fileIndex; id < ROW_COUNT; id += fileCount) {
        byte[] value = new byte[10 << 10];
        random.nextBytes(value);
        changes.add(RowChange.put(RocksStoreFixture.createKey(id), value));
      }
      fixture.applyChanges(changes);
      fixture.flushMemtable();
    }
  }

  private void stopWritesAtLevel0() throws Exception {
    int fileCount = 20;
    writeOverlappingFiles(fileCount);
    fixture.database.setOptions(
        MutableColumnFamilyOptions.builder()
            .setDisableAutoCompactions(false)
            .setLevel0SlowdownWritesTrigger(fileCount)
            .setLevel0StopWritesTrigger(fileCount)
            .build());
    FutureTask<LogEntry> apply = new FutureTask<>(() -> fixture.applyChanges(List.of()));
    Thread applier = Thread.ofPlatform().start(apply);
    try {
      assertThat(apply)
          .failsWithin(Duration.ofSeconds(60))
          .withThrowableOfType(ExecutionException.class)
          .withCauseInstanceOf(DiskFullException.class);
    } finally {
      fixture.database.setOptions(
          MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
      applier.join();
    }
    fixture.applyChanges(List.of());
  }

  private void runOnTmpfs(Path directory, Executable scenario) throws Throwable {
    String path = directory.toString();
    Process mount =
        new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=" + VOLUME_BYTES, "tmpfs", path)
            .start();
    boolean isMounted = mount.waitFor() == 0;
    assumeTrue(isMounted || "true".equals(System.getenv("CI")), "mounting a tmpfs needs root");
    assertThat(isMounted).as("a tmpfs is mounted").isTrue();
    try {
      fixture.directory = directory;
      fixture.openStore();
      scenario.execute();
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
