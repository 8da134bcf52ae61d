package io.rejoindb.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.platform.disk.Disk.OpenMode;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  @TempDir Path parent;
  private Path directory;

  @BeforeEach
  void createDirectory() throws IOException {
    directory = Files.createDirectory(parent.resolve("volume"));
  }

  @Test
  void measurementThatOverlapsCloseReportsNoFullDisk() throws Exception {
    for (int round = 0; round < 300; round++) {
      CompletableFuture<Void> measurement;
      try (LocalDisk disk = LocalDisk.lock(directory)) {
        CountDownLatch startLatch = new CountDownLatch(1);
        measurement =
            CompletableFuture.runAsync(() -> {
              do {
                startLatch.countDown();
              } while (disk.getAvailableBytes() > 0);
            });
        startLatch.await();
      }
      assertThatThrownBy(measurement::join).hasCauseInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void syncsACopyThatKeptItsModificationTimes() throws IOException {
    Path table = Files.createDirectory(directory.resolve("store")).resolve("1.sst");
    Files.setLastModifiedTime(Files.writeString(table, "rows"), FileTime.fromMillis(0));
    Files.createSymbolicLink(directory.resolve("link"), parent);

    try (LocalDisk disk = LocalDisk.lock(directory)) {
      disk.lockForWriting();

      assertThat(disk.syncRecentChanges()).containsExactly("store/1.sst", "store", Disk.ROOT);
      assertThat(RecentChanges.syncTree(directory, Instant.now().plusSeconds(60))).isEmpty();
    }
  }

  @Test
  void theLockIsExclusiveNamesItsHolderAndEndsWithClose() throws IOException {
    try (LocalDisk _ = LocalDisk.lock(directory)) {
      assertThatThrownBy(() -> LocalDisk.lock(directory))
          .isInstanceOf(VolumeLockedException.class)
          .hasMessageEndingWith("process " + ProcessHandle.current().pid());
    }
    LocalDisk.lock(directory).close();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aReplacementDirectoryIsDetectedAndNeverWrittenTo() throws IOException {
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      disk.checkAttached();
      Path moved = Files.move(directory, parent.resolve("moved"));
      assertThatThrownBy(disk::checkAttached).hasMessageContaining("renamed or removed");
      Files.createDirectory(directory);
      assertThatThrownBy(disk::checkAttached).hasMessageContaining("replaced");
      disk.open("file", OpenMode.WRITE).close();
      assertThat(moved.resolve("file")).exists();
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void aWriterExcludesAnotherHostAndAReaderExcludesItsWriter() throws IOException {
    // Like a mount on another host, it has its own directory lock and shares the file's.
    Path otherMount = Files.createDirectory(parent.resolve("other-mount"));
    try (LocalDisk writer = LocalDisk.lock(directory)) {
      writer.lockForWriting();
      Files.createLink(otherMount.resolve(Disk.LOCK_FILE), directory.resolve(Disk.LOCK_FILE));

      assertThatThrownBy(() -> LocalDisk.lock(otherMount))
          .isInstanceOf(VolumeLockedException.class);
    }
    try (LocalDisk other = LocalDisk.lock(otherMount)) {
      try (LocalDisk _ = LocalDisk.lock(directory)) {
        assertThatThrownBy(other::lockForWriting).isInstanceOf(VolumeLockedException.class);
      }
      other.lockForWriting();
    }
  }

  @Test
  void aDeletedLockFileIsDetected() throws IOException {
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      disk.lockForWriting();
      Files.delete(directory.resolve(Disk.LOCK_FILE));

      assertThatThrownBy(disk::checkAttached).hasMessageContaining(".lock was renamed or removed");
    }
  }

  @Test
  void aClosedFileCannotReachAReusedDescriptor() throws IOException {
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      DiskFile closed = disk.open("closed", OpenMode.WRITE);
      closed.close();
      try (DiskFile open = disk.open("open", OpenMode.WRITE)) {
        closed.close();

        assertThatThrownBy(() -> closed.write(ByteBuffer.allocate(1), 0))
            .isInstanceOf(IOException.class);
        assertThat(open.size()).isZero();
      }
    }
  }

  @Test
  void aClosedDiskCannotReachAReusedDescriptor() throws IOException {
    LocalDisk disk = LocalDisk.lock(directory);
    disk.close();
    assertThatThrownBy(() -> disk.open("file", OpenMode.WRITE))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aDirectWriteLargerThanTheTransferBufferIsReadBack() throws IOException {
    byte[] bytes = new byte[(3 << 20) + LocalDisk.BLOCK_SIZE];
    new Random(1).nextBytes(bytes);
    try (LocalDisk disk = LocalDisk.lock(directory);
        DiskFile file = disk.open("file", OpenMode.DIRECT_WRITE)) {
      file.write(ByteBuffer.wrap(bytes), 0);
      assertThat(disk.readAllBytes("file")).isEqualTo(bytes);
      assertThatThrownBy(() -> file.read(ByteBuffer.allocate(LocalDisk.BLOCK_SIZE), bytes.length))
          .isInstanceOf(EOFException.class);
    }
  }
}
