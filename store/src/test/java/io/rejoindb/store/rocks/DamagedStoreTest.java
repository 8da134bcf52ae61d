package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.DonorVolume;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.log.Log;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed volume whose store has one table and one blob file, which hold its only entry. */
class DamagedStoreTest {
  private static final LogPosition POSITION = new LogPosition(new Term(1), new LogIndex(1));

  @TempDir Path directory;
  private LocalDisk disk;
  private long manifestBytesBeforeFlush;

  @BeforeEach
  void flushOneEntry() throws IOException {
    disk = LocalDisk.lock(directory);
    try (Volume volume = VolumeFormatTest.openVolume(disk)) {
      manifestBytesBeforeFlush = Files.size(findFile("MANIFEST"));
      RowChange change = RowChange.put(RocksStoreFixture.createKey(1), new byte[100_000]);
      List<LogEntry> entries =
          List.of(
              new DataEntry(
                  POSITION, EntryPayload.encodeChanges(GroupFormat.INITIAL, List.of(change))));
      volume.appendEntries(entries);
      volume.applyEntries(entries);
    }
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingOrTruncatedBlobFileIsFoundAtOpen(boolean isMissing) throws IOException {
    Path blobFile = findFile(".blob");
    if (isMissing) {
      Files.delete(blobFile);
    } else {
      truncateFile(blobFile, Files.size(blobFile) - 1);
    }

    try (Volume volume = VolumeFormatTest.openVolume(disk)) {
      assertThat(volume.getCorruptionFoundAtOpen()).isNotNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatATruncatedManifestOmitsAreSetAside(boolean isTorn) throws IOException {
    try (Log log = Log.open(disk, "data-1/log", StorageOptions.DEFAULT.log(), 1)) {
      log.restartAt(POSITION);
    }
    if (isTorn) {
      tearManifest(true);
    } else {
      truncateFile(findFile("MANIFEST"), manifestBytesBeforeFlush);
    }

    VolumeFormatTest.openVolume(disk).close();

    assertThat(disk.list("set-aside-1/store"))
        .filteredOn(name -> name.endsWith(".sst") || name.endsWith(".blob"))
        .hasSize(2);
  }

  /** A crash during a flush leaves the same files. */
  @Test
  void truncatedManifestIsNoDamageWhileTheLogHoldsTheEntries() throws IOException {
    truncateFile(findFile("MANIFEST"), manifestBytesBeforeFlush);

    try (Volume volume = VolumeFormatTest.openVolume(disk)) {
      assertThat(volume.getCorruptionFoundAtOpen()).isNull();
      assertThat(volume.getLogSummary().lastPosition()).isEqualTo(POSITION);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tornManifestIsNoDamageWhileTheLogHoldsTheEntries(boolean hasHeader) throws IOException {
    tearManifest(hasHeader);
    byte[] tornBytes = Files.readAllBytes(findFile("MANIFEST"));

    DonorVolume donor =
        DonorVolume.open(disk, RocksStoreFactory.createOffline(), StorageOptions.DEFAULT);
    assertThat(donor.getLogSummary().lastPosition()).isEqualTo(POSITION);
    assertThat(findFile("MANIFEST")).hasBinaryContent(tornBytes);
    try (Volume volume = VolumeFormatTest.openVolume(disk)) {
      assertThat(volume.getCorruptionFoundAtOpen()).isNull();
      assertThat(volume.getLogSummary().lastPosition()).isEqualTo(POSITION);
    }
  }

  @Test
  void scrubFindsAManifestThatHasLostItsEnd() throws IOException {
    try (Volume volume = VolumeFormatTest.openVolume(disk)) {
      List<LogEntry> entries =
          List.of(
              new DataEntry(
                  new LogPosition(POSITION.term(), POSITION.index().next()),
                  EntryPayload.encodeChanges(GroupFormat.INITIAL, List.of())));
      manifestBytesBeforeFlush = Files.size(findFile("MANIFEST"));
      volume.appendEntries(entries);
      volume.applyEntries(entries);
      volume.getVerifier().scrubFiles(() -> false, new Random(1));
      tearManifest(false);

      assertThatThrownBy(() -> volume.getVerifier().scrubFiles(() -> false, new Random(1)))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  /** Replaces the flush's records by one of 1 KiB, of which one of two sectors is unwritten. */
  private void tearManifest(boolean hasHeader) throws IOException {
    int recordBytes = 1024;
    int boundary = Math.floorMod(-manifestBytesBeforeFlush, 512);
    ByteBuffer record = ByteBuffer.allocate(recordBytes).order(ByteOrder.LITTLE_ENDIAN);
    Arrays.fill(record.array(), (byte) 1);
    record.putChar(4, (char) (recordBytes - 7));
    Arrays.fill(
        record.array(), hasHeader ? boundary : 0, hasHeader ? recordBytes : boundary, (byte) 0);
    try (RandomAccessFile file = new RandomAccessFile(findFile("MANIFEST").toFile(), "rw")) {
      file.seek(manifestBytesBeforeFlush);
      file.write(record.array());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".blob", "CURRENT", "MANIFEST"})
  void oneScrubFindsAnInvertedByte(String namePart) throws IOException {
    try (Volume volume = VolumeFormatTest.openVolume(disk)) {
      try (RandomAccessFile file = new RandomAccessFile(findFile(namePart).toFile(), "rw")) {
        int firstByte = file.read();
        file.seek(0);
        file.write(~firstByte);
      }

      assertThatThrownBy(() -> volume.getVerifier().scrubFiles(() -> false, new Random(1)))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void scrubSkipsAFileThatIsDeletedMeanwhile() throws IOException {
    try (Volume volume = VolumeFormatTest.openVolume(disk)) {
      Path blobFile = findFile(".blob");

      volume
          .getVerifier()
          .scrubFiles(
              () -> {
                var _ = blobFile.toFile().delete();
                return false;
              },
              new Random(1));

      assertThat(blobFile).doesNotExist();
    }
  }

  private Path findFile(String namePart) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("data-1/store"))) {
      return files
          .filter(path -> path.getFileName().toString().contains(namePart))
          .findAny()
          .orElseThrow();
    }
  }

  private static void truncateFile(Path path, long length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(length);
    }
  }
}
