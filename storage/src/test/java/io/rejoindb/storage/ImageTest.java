package io.rejoindb.storage;

import static io.rejoindb.storage.Fixtures.HISTORY;
import static io.rejoindb.storage.Fixtures.SMALL;
import static io.rejoindb.storage.Fixtures.createEntries;
import static io.rejoindb.storage.Fixtures.createOwner;
import static io.rejoindb.storage.Fixtures.fingerprintTree;
import static io.rejoindb.storage.Fixtures.flipBit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.StagedImage;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.image.Chunk;
import io.rejoindb.storage.image.ChunkRequest;
import io.rejoindb.storage.image.ImageFile;
import io.rejoindb.storage.image.ImageManifest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImageTest {
  private final List<LogEntry> applied = createEntries(1, 1, 40, 1000);
  private final List<LogEntry> unapplied = createEntries(2, 41, 45, 1000);
  private final List<LogEntry> targetLog = createEntries(1, 1, 2, 1000);

  @TempDir Path directory;
  private TestVolume source;
  private TestVolume target;

  @BeforeEach
  void openVolumes() throws IOException {
    source = new TestVolume(directory.resolve("source"), createOwner(0, 0));
    source.joinHistory();
    source.commitEach(applied);
    source.volume.appendEntries(unapplied);
    target = new TestVolume(directory.resolve("target"), createOwner(0, 1));
    target.volume.appendEntries(targetLog);
  }

  @AfterEach
  void closeVolumes() throws IOException {
    source.close();
    target.close();
  }

  @Test
  void requiredSpaceIncludesACopyOfTheUnappliedEntries() throws IOException {
    try (ImageSource image = source.volume.exportImage(true)) {
      long initialBytes =
          target.volume.getInstaller().abandonImport(image.getManifest()).requiredBytes();

      target.volume.appendEntries(createEntries(1, 3, 32, 1000));

      assertThat(
              target.volume.getInstaller().abandonImport(image.getManifest()).requiredBytes()
                  - initialBytes)
          .isBetween(30_000L, 40_000L);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openingOnAFullDiskDeletesTheUnusedDataDirectory(boolean isInstalled) throws IOException {
    stageImage(source.volume.exportImage(true));
    if (isInstalled) {
      target.volume.getInstaller().installImage();
    }

    target.stores.isDiskFull = true;
    assertThatThrownBy(target::reopen).isInstanceOf(DiskFullException.class);
    assertThat(target.directory.resolve(isInstalled ? "data-1" : "data-2")).doesNotExist();

    target.stores.isDiskFull = false;
    target.reopen();
    assertThat(target.readFrom(isInstalled ? 41 : 1))
        .isEqualTo(isInstalled ? unapplied : targetLog);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImageReplacesTheDataButNotTheIdentity(boolean includeLog) throws IOException {
    DurableState state = target.volume.getState();
    StagedImage staged = stageImage(source.volume.exportImage(includeLog));
    assertThat(target.readFrom(1)).isEqualTo(targetLog);
    target.volume.getInstaller().installImage();
    target.volume.runMaintenance();

    assertThat(staged.historyId()).isEqualTo(HISTORY.id());
    assertThat(target.volume.getLogSummary()).isEqualTo(staged.log());
    assertThat(target.volume.getState()).isEqualTo(state);
    target.reopen();
    assertThat(target.stores.current.entries).isEqualTo(applied);
    assertThat(target.readFrom(41)).isEqualTo(includeLog ? unapplied : List.of());
    assertThat(target.disk.list(Disk.ROOT))
        .containsExactly(Disk.LOCK_FILE, "data-2", "identity-a", "identity-b");
    assertThat(source.disk.list(Disk.ROOT))
        .containsExactly(Disk.LOCK_FILE, "data-1", "identity-a", "identity-b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStagedLogThatLosesItsLastBatchIsCorruptWhenInstalled(boolean hasEndMark)
      throws IOException {
    stageImage(source.volume.exportImage(true));
    String logDirectory = "data-2/log";
    List<String> segmentNames =
        target.disk.list(logDirectory).stream().filter(name -> name.endsWith(".log")).toList();
    Path segment = target.directory.resolve(logDirectory).resolve(segmentNames.getLast());
    byte[] contents = Files.readAllBytes(segment);
    int lastUsedOffset = contents.length - 1;
    while (contents[lastUsedOffset] == 0) {
      lastUsedOffset--;
    }
    flipBit(segment, lastUsedOffset);
    if (!hasEndMark) {
      Files.delete(segment.resolveSibling("newest-segment"));
    }

    assertThatThrownBy(target.volume.getInstaller()::installImage)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(hasEndMark ? "batches were synced up to" : "was staged");
  }

  @Test
  void anInstallationWaitsForSpaceAfterDeletingTheReplacedData() throws IOException {
    StagedImage staged = stageImage(source.volume.exportImage(true));
    target.stores.isDiskFull = true;

    target
        .volume
        .getInstaller()
        .installImage(() -> {
          assertThat(target.directory.resolve("data-1")).doesNotExist();
          target.stores.isDiskFull = false;
          return true;
        });

    assertThat(target.volume.getLogSummary()).isEqualTo(staged.log());
  }

  @Test
  void aStagedImageIsNotInstalledByARestart() throws IOException {
    stageImage(source.volume.exportImage(true));
    target.reopen();
    assertThat(target.readFrom(1)).isEqualTo(targetLog);
    assertThatThrownBy(target.volume.getInstaller()::installImage)
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aCopyResumesAfterBothEndsRestart() throws IOException {
    source.stores.current.requestFlush();
    try (ImageSource image = source.volume.exportImage(false);
        ImageImport partial = target.volume.getInstaller().beginImport(image)) {
      for (int i = 0; i < 6; i++) {
        partial.copyNext();
      }
    }
    source.reopen();
    target.reopen();
    List<Chunk> chunks = new ArrayList<>();
    stageImage(interceptChunks(source.volume.exportImage(false), chunks::add));
    target.volume.getInstaller().installImage();
    assertThat(chunks.stream().filter(chunk -> chunk.bytes() == null)).hasSize(6);
    assertThat(target.stores.current.entries).isEqualTo(applied);
  }

  @Test
  void aChunkThatIsDamagedInTransitIsRejected() throws IOException {
    ImageSource damaged =
        interceptChunks(source.volume.exportImage(false), chunk -> chunk.bytes()[7] ^= 1);
    assertThatThrownBy(() -> stageImage(damaged))
        .isInstanceOf(ImageUnavailableException.class)
        .hasMessageContaining("failed its checksum");
  }

  @Test
  void aCorruptCheckpointIsNotStagedAndFailsAtItsSource() throws IOException {
    ImageSource image = source.volume.exportImage(false);
    flipBit(source.directory.resolve("export-1/entries"), 5000);
    assertThatThrownBy(() -> stageImage(image)).isInstanceOf(CorruptDataException.class);
    assertThat(target.directory.resolve("data-2")).doesNotExist();
  }

  @Test
  void aCopyThatIsDamagedOnTheReceiversDiskIsNotStaged() throws IOException {
    Path copy = target.directory.resolve("data-2/store/entries");
    assertThatThrownBy(
            () -> {
              try (ImageSource image = source.volume.exportImage(false);
                  ImageImport staging = target.volume.getInstaller().beginImport(image)) {
                staging.copyNext();
                flipBit(copy, 100);
                staging.finish();
              }
            })
        .isInstanceOf(ImageUnavailableException.class)
        .hasMessageContaining("corrupt");
    assertThat(target.directory.resolve("data-2")).doesNotExist();
  }

  @Test
  void aLogThatIsReplacedDuringTheCopyIsRejected() throws IOException {
    ImageSource image = source.volume.exportImage(true);
    source.volume.appendEntries(createEntries(3, 43, 50, 10));
    assertThatThrownBy(() -> stageImage(image))
        .isInstanceOf(ImageUnavailableException.class)
        .hasMessageContaining("changed at index 43");
  }

  @Test
  void aDonorVolumeIsCopiedWithoutBeingModified() throws IOException {
    source.volume.close();
    Map<Path, String> before = fingerprintTree(source.directory);
    DonorVolume donor = DonorVolume.open(source.disk, source.stores, SMALL);
    StagedImage staged = stageImage(donor.exportImage(true));
    assertThat(donor.getOwner()).isEqualTo(createOwner(0, 0));
    assertThat(staged.log().lastPosition()).isEqualTo(unapplied.getLast().position());
    assertThat(fingerprintTree(source.directory)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"../identity-a", "..", "/etc", "a/b", ""})
  void aFileNameCannotLeaveTheStagingDirectory(String name) {
    assertThatThrownBy(() -> new ImageFile(name, 1)).isInstanceOf(IllegalArgumentException.class);
  }

  private StagedImage stageImage(ImageSource image) throws IOException {
    try (image;
        ImageImport staging = target.volume.getInstaller().beginImport(image)) {
      return staging.finish();
    }
  }

  private static ImageSource interceptChunks(ImageSource image, Consumer<Chunk> interceptor) {
    return new ImageSource() {
      @Override
      public ImageManifest getManifest() {
        return image.getManifest();
      }

      @Override
      public Chunk readChunk(ChunkRequest request) throws IOException {
        Chunk chunk = image.readChunk(request);
        interceptor.accept(chunk);
        return chunk;
      }

      @Override
      public void verifyFiles() throws IOException {
        image.verifyFiles();
      }

      @Override
      public List<LogEntry> readEntries(LogIndex firstIndex) throws IOException {
        return image.readEntries(firstIndex);
      }

      @Override
      public void close() throws IOException {
        image.close();
      }
    };
  }
}
