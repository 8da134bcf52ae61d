package io.rejoindb.storage;

import static io.rejoindb.storage.Fixtures.createEntries;
import static io.rejoindb.storage.Fixtures.createOwner;
import static io.rejoindb.storage.Fixtures.fingerprintTree;
import static io.rejoindb.storage.Fixtures.listSorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeRefusedException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Volumes whose files are missing, unreadable or from different moments. */
class DamagedVolumeTest {
  private static final List<LogEntry> ENTRIES = createEntries(1, 1, 10, 100);

  @TempDir Path directory;
  private TestVolume subject;

  @BeforeEach
  void openVolume() throws IOException {
    subject = new TestVolume(directory, createOwner(0, 1));
    subject.joinHistory();
  }

  @AfterEach
  void closeVolume() throws IOException {
    subject.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void aDataDirectoryThatTheIdentityDoesNotNameIsSetAside(int number) throws IOException {
    appendEntries();
    Map<Path, String> expected = fingerprintTree(directory.resolve("data-1"));
    Files.move(directory.resolve("data-1"), directory.resolve("data-" + number));

    subject.reopen();
    subject.volume.runMaintenance();

    assertThat(fingerprintTree(directory.resolve("set-aside-" + number))).isEqualTo(expected);
  }

  @Test
  void anIdentityFromBeforeTheCreationOfTheDataDeletesNothing(@TempDir Path copies)
      throws IOException {
    subject.volume.getRepair().setDataAside();
    for (String name : IdentityFiles.COPY_NAMES) {
      Files.copy(directory.resolve(name), copies.resolve(name));
    }
    subject.reopen();
    appendEntries();
    Map<Path, String> expected = fingerprintTree(directory.resolve("data-2"));
    for (String name : IdentityFiles.COPY_NAMES) {
      Files.write(directory.resolve(name), Files.readAllBytes(copies.resolve(name)));
    }

    subject.reopen();

    assertThat(fingerprintTree(directory.resolve("set-aside-2"))).isEqualTo(expected);
  }

  @Test
  void anExistingSetAsideDirectoryIsKeptBesideTheNewOne() throws IOException {
    appendEntries();
    Path earlier = Files.createDirectories(directory.resolve("set-aside-1/log"));
    subject.volume.getRepair().setDataAside();

    subject.reopen();

    assertThat(earlier).isEmptyDirectory();
    assertThat(directory.resolve("set-aside-1.2/log")).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"data-1/store", "data-1/log"})
  void aFailedStatGivesUpNothing(String name, @TempDir Path elsewhere) throws IOException {
    appendEntries();
    Path path = directory.resolve(name);
    Path moved = Files.move(path, elsewhere.resolve("moved"));
    Files.createSymbolicLink(path, path); // stat fails with ELOOP.

    assertThatThrownBy(subject::reopen)
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(CorruptDataException.class);

    Files.delete(path);
    Files.move(moved, path);
    subject.reopen();
    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
  }

  @Test
  void anUnreadableIdentityCopyCountsAsDamagedUnlessBothAre() throws IOException {
    makeUnreadable("identity-a");
    assertThat(IdentityFiles.read(subject.disk).getDamagedNames()).containsExactly("identity-a");

    makeUnreadable("identity-b");
    assertThatThrownBy(() -> IdentityFiles.read(subject.disk))
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(VolumeRefusedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "emptied", "zeroed"})
  void aLostNewestSegmentIsCorruption(String damage) throws IOException {
    appendEntries();
    Path segment = listSegments().getLast();
    switch (damage) {
      case "deleted" -> Files.delete(segment);
      case "emptied" -> Files.write(segment, new byte[0]);
      default -> Files.write(segment, new byte[(int) Files.size(segment)]);
    }

    assertThat(
            VolumeInspector.inspectVolume(subject.disk, subject.stores, Fixtures.SMALL).problems())
        .isNotEmpty();
    subject.reopen();
    assertThat(subject.volume.getCorruptionFoundAtOpen()).contains("segment 2");
    assertThat(subject.volume.getState().history()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "Only the end mark names the newest segment",
      withExceptions = AssertionError.class)
  void aNewestSegmentThatIsLostWithTheEndMarkIsCorruption() throws IOException {
    appendEntries();
    Path segment = listSegments().getLast();
    Files.delete(segment);
    Files.delete(segment.resolveSibling("newest-segment"));

    subject.reopen();

    assertThat(subject.volume.getCorruptionFoundAtOpen()).isNotNull();
  }

  @Test
  void zeroedBatchesAtTheEndOfTheNewestSegmentAreCorruption() throws IOException {
    subject.volume.appendEntries(ENTRIES.subList(0, 1));
    Path segment = listSegments().getLast();
    byte[] firstBatchesAndZeros = Files.readAllBytes(segment);
    subject.volume.appendEntries(ENTRIES.subList(1, 2));
    subject.volume.appendEntries(ENTRIES.subList(2, 3));
    subject.volume.close();
    Files.write(segment, firstBatchesAndZeros);

    subject.reopen();

    assertThat(subject.volume.getCorruptionFoundAtOpen()).isNotNull();
  }

  /** Otherwise the later batches would stay behind the log's end, and corrupt it at a crash. */
  @Test
  void aCopyThatSpansARestartAndLacksTheNextBatchIsCorruption() throws IOException {
    subject.volume.appendEntries(ENTRIES.subList(0, 1));
    subject.volume.close();
    Path segment = listSegments().getLast();
    Map<Path, byte[]> stoppedFiles = new HashMap<>();
    for (String name : List.of("identity-a", "identity-b", "data-1/log/newest-segment")) {
      stoppedFiles.put(directory.resolve(name), Files.readAllBytes(directory.resolve(name)));
    }
    subject.reopen();
    subject.volume.appendEntries(ENTRIES.subList(1, 2));
    subject.volume.appendEntries(ENTRIES.subList(2, 3));
    subject.volume.close();
    for (Map.Entry<Path, byte[]> file : stoppedFiles.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    byte[] batches = Files.readAllBytes(segment);
    Arrays.fill(batches, 2 * Fixtures.BLOCK, 3 * Fixtures.BLOCK, (byte) 0);
    Files.write(segment, batches);

    subject.reopen();

    assertThat(subject.volume.getCorruptionFoundAtOpen()).contains("another follows");
  }

  @Test
  @ExpectedToFail(
      value = "A read error may be an outage of intact storage, so it is fatal",
      withExceptions = FileSystemException.class)
  void anUnreadableSegmentIsCorruption() throws IOException {
    appendEntries();
    makeUnreadable(directory.relativize(listSegments().getLast()).toString());

    subject.reopen();

    assertThat(subject.volume.getCorruptionFoundAtOpen()).isNotNull();
  }

  /** Its first start sees the same as that of {@link #anUnreadableSegmentIsCorruption}. */
  @Test
  void aTemporarilyUnreadableSegmentGivesUpNothing() throws IOException {
    appendEntries();
    Path segment = listSegments().getLast();
    byte[] contents = Files.readAllBytes(segment);
    makeUnreadable(directory.relativize(segment).toString());
    var _ = catchThrowable(subject::reopen);

    Files.deleteIfExists(segment);
    Files.write(segment, contents);
    subject.reopen();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
  }

  @Test
  void aLogOfAnEarlierBuildOpensAndDetectsALossFromThenOn() throws IOException {
    appendEntries();
    Files.deleteIfExists(directory.resolve("data-1/log/newest-segment"));
    subject.reopen();
    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);

    Files.delete(listSegments().getLast());
    subject.reopen();

    assertThat(subject.volume.getCorruptionFoundAtOpen()).isNotNull();
  }

  /** Fills one segment and starts a second, without a spare, and closes the volume. */
  private void appendEntries() throws IOException {
    for (LogEntry entry : ENTRIES) {
      subject.volume.appendEntries(List.of(entry));
    }
    subject.volume.close();
  }

  private void makeUnreadable(String name) throws IOException {
    Files.delete(directory.resolve(name));
    Files.createSymbolicLink(directory.resolve(name), directory.resolve(name));
  }

  private List<Path> listSegments() throws IOException {
    return listSorted(directory.resolve("data-1/log")).stream()
        .filter(path -> path.toString().endsWith(".log"))
        .toList();
  }
}
