package io.rejoindb.storage;

import static io.rejoindb.storage.Fixtures.BLOCK;
import static io.rejoindb.storage.Fixtures.createEntries;
import static io.rejoindb.storage.Fixtures.createOwner;
import static io.rejoindb.storage.Fixtures.flipBit;
import static io.rejoindb.storage.Fixtures.listSorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.storage.image.ImageSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store and the log of a forced recovery's source overlap, so one may replace the other. */
class RecoverySourceTest {
  private static final List<LogEntry> ENTRIES = createEntries(1, 1, 30, 100);

  @TempDir Path directory;
  private TestVolume subject;

  @BeforeEach
  void fillSeveralSegments() throws IOException {
    subject = new TestVolume(directory, createOwner(0, 1));
    subject.joinHistory();
    for (LogEntry entry : ENTRIES) {
      subject.volume.appendEntries(List.of(entry));
    }
    subject.volume.applyEntries(ENTRIES);
  }

  @AfterEach
  void closeVolume() throws IOException {
    subject.close();
  }

  @Test
  void dropsACorruptSegmentThatTheStoreHasFlushed() throws IOException {
    subject.stores.current.requestFlush();
    damageFirstSegment();

    subject.volume.getVerifier().verifyForRecovery(false, () -> false);

    assertThat(subject.readFrom(1)).isEmpty();
    assertThat(subject.readFrom(ENTRIES.size())).containsExactly(ENTRIES.getLast());
  }

  @Test
  void rejectsACorruptSegmentThatTheStoreHasNotFlushed() throws IOException {
    damageFirstSegment();

    assertCorrupt(false);
  }

  @Test
  void keepsTheWholeLogInPlaceOfACorruptStore() throws IOException {
    subject.stores.current.requestFlush();
    subject.stores.isCorrupt = true;

    subject.volume.getVerifier().verifyForRecovery(false, () -> false);
    subject.volume.runMaintenance();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
  }

  @Test
  void rejectsACorruptStoreIfAnotherMemberHasTheSameLog() {
    subject.stores.isCorrupt = true;

    assertCorrupt(true);
  }

  @Test
  void rejectsACorruptStoreIfTheLogIsCompacted() throws IOException {
    subject.stores.current.requestFlush();
    subject.volume.runMaintenance();
    subject.stores.isCorrupt = true;

    assertCorrupt(false);
  }

  @Test
  void rebuildsOnlyTheStoreWithoutALeader() throws IOException {
    subject.stores.current.requestFlush();

    subject.volume.getRepair().setCorruptDataAside(false);
    subject.reopen();

    assertThat(subject.volume.getLogSummary().appliedIndex()).isEqualTo(LogIndex.ZERO);
    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
    assertThat(subject.volume.getRepair().readCorruptLog()).isNull();
    assertThat(directory.resolve("data-1/set-aside-store")).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "compacted log", "corrupt log"})
  void recordsTheLogIfItIsSetAsideToo(String cause) throws IOException {
    subject.stores.current.requestFlush();
    if (cause.equals("compacted log")) {
      subject.volume.runMaintenance();
    } else if (cause.equals("corrupt log")) {
      damageFirstSegment();
    }

    subject.volume.getRepair().setCorruptDataAside(cause.equals("leader"));
    subject.reopen();

    assertThat(subject.volume.getState().history()).isNull();
    assertThat(subject.volume.getRepair().readCorruptLog())
        .extracting(CorruptLog::lastPosition)
        .isEqualTo(ENTRIES.getLast().position());
  }

  @Test
  void recordsALogThatCannotBeOpenedUntilTheDataIsReplacedAgain() throws IOException {
    subject.disk.deleteRecursively("data-1/log");

    subject.reopen();
    assertThat(subject.volume.getRepair().readCorruptLog()).isNotNull();

    subject.volume.getRepair().setDataAside();
    subject.reopen();
    assertThat(subject.volume.getRepair().readCorruptLog()).isNull();
  }

  @Test
  void restoresACopyOfTheLogWithoutItsGenerations() throws IOException {
    List<GenerationId> generations = subject.volume.getState().generations();
    subject.disk.createDirectory("set-aside-1");
    reopenWithoutStore();

    subject.volume.getRepair().restoreLog();
    subject.reopen();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
    assertThat(subject.volume.getState().history()).isNotNull();
    assertThat(subject.volume.getState().generations())
        .hasSize(1)
        .doesNotContainAnyElementsOf(generations);
    assertThat(subject.volume.getRepair().readCorruptLog()).isNull();
    assertThat(directory.resolve("set-aside-1.2/log")).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withdrawsASetAsideLogThatIsDeletedOrCorrupt(boolean isDeleted) throws IOException {
    reopenWithoutStore();
    if (isDeleted) {
      subject.disk.deleteRecursively("set-aside-1");
    } else {
      damageFirstSegment("set-aside-1/log");
    }

    subject.volume.getRepair().restoreLog();
    subject.reopen();

    assertThat(subject.volume.getState().history()).isNull();
    assertThat(subject.volume.getRepair().readCorruptLog())
        .extracting(CorruptLog::restorableHistory)
        .isNull();
    assertThat(directory.resolve("data-3")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"1, 30", "1, 31", "2, 1"})
  void doesNotRestoreTheLogOverAnEqualOrLaterOne(int term, int lastIndex) throws IOException {
    reopenWithoutStore();
    subject.joinHistory();
    List<LogEntry> entries = createEntries(term, 1, lastIndex, 100);
    subject.volume.appendEntries(entries);
    List<GenerationId> generations = subject.volume.getState().generations();

    subject.volume.getRepair().restoreLog();
    subject.reopen();

    assertThat(subject.readFrom(1)).isEqualTo(entries);
    assertThat(subject.volume.getState().generations()).containsAll(generations);
  }

  @ParameterizedTest
  @CsvSource({
    "31, 32, true",
    "31, 32, false",
    "32, 32, true",
    "32, 32, false",
    "33, 33, false",
    "32, 31, true",
    "32, 31, false"
  })
  void restoresTheStoreAndTheEntriesBeforeTheDamageInTheNewestSegment(
      int damagedIndex, int flushedIndex, boolean isRunning) throws IOException {
    List<LogEntry> entries = createEntries(1, 31, 33, 100);
    subject.volume.appendEntries(entries);
    // Replacing a suffix starts a segment. Each of these batches takes one block of it.
    for (LogEntry entry : entries) {
      subject.volume.appendEntries(List.of(entry));
    }
    subject.volume.applyEntries(entries.subList(0, flushedIndex - 30));
    subject.stores.current.requestFlush();
    flipBit(listSegments("data-1/log").getLast(), (damagedIndex - 31) * BLOCK + 40);
    if (isRunning) {
      subject.volume.getRepair().setCorruptDataAside(false);
    }
    subject.reopen();
    assertThat(subject.volume.getState().history()).isNull();

    subject.volume.getRepair().restoreLog();
    subject.reopen();

    assertThat(subject.volume.getState().history()).isNotNull();
    assertThat(subject.stores.current.entries).hasSize(flushedIndex);
    boolean isCovered = flushedIndex >= damagedIndex;
    assertThat(subject.readFrom(flushedIndex + 1))
        .isEqualTo(isCovered ? entries.subList(flushedIndex - 30, 3) : List.of());
    if (!isCovered) {
      assertReportsUnrestorableEnd(entries.getLast());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 33})
  void restoresTheWholeLogIfTheCopyReplacesItsDamagedLastBatch(int flushedIndex)
      throws IOException {
    List<LogEntry> entries = createEntries(1, 31, 33, 100);
    subject.volume.appendEntries(entries);
    for (LogEntry entry : entries) {
      subject.volume.appendEntries(List.of(entry));
    }
    subject.volume.applyEntries(entries.subList(0, flushedIndex - 30));
    subject.stores.current.requestFlush();
    flipBit(listSegments("data-1/log").getLast(), 2 * BLOCK + 40);
    subject.volume.getRepair().setCorruptDataAside(false);
    subject.reopen();
    assertThat(subject.volume.getState().history()).isNull();

    subject.volume.getRepair().restoreLog();
    subject.reopen();

    assertThat(subject.volume.getState().history()).isNotNull();
    assertThat(subject.readFrom(1)).hasSize(33).endsWith(entries.getLast());
  }

  @Test
  void restoresTheLogAfterAnInterruptedRebuild() throws IOException {
    reopenWithoutStore();
    subject.joinHistory();
    subject.volume.appendEntries(ENTRIES.subList(0, 1));
    List<GenerationId> generations = subject.volume.getState().generations();

    subject.volume.getRepair().restoreLog();
    subject.reopen();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
    assertThat(subject.volume.getState().generations()).doesNotContainAnyElementsOf(generations);
  }

  @ParameterizedTest
  @ValueSource(strings = {"at a start", "without a leader", "with a leader"})
  void restoresAStoreThatEndsAfterACorruptBatchOfAnOlderSegment(String detection)
      throws IOException {
    List<LogEntry> entries = createEntries(1, 31, 60, 100);
    subject.volume.appendEntries(entries.subList(0, 1));
    // Replacing a suffix starts a segment, whose first batch is entry 31.
    subject.volume.appendEntries(entries.subList(0, 1));
    Path segment = listSegments("data-1/log").getLast();
    subject.volume.applyEntries(entries.subList(0, 1));
    subject.stores.current.requestFlush();
    List<LogEntry> unflushedEntries = entries.subList(1, entries.size());
    for (LogEntry entry : unflushedEntries) {
      subject.volume.appendEntries(List.of(entry));
    }
    flipBit(segment, 40);
    if (!detection.equals("at a start")) {
      subject.volume.getRepair().setCorruptDataAside(detection.equals("with a leader"));
    }

    reopenAndRestoreLog();

    assertThat(subject.readFrom(32)).isEqualTo(unflushedEntries);
  }

  @Test
  void doesNotRestoreTheReplacedEntriesOfAnOlderSegment() throws IOException {
    subject.stores.current.requestFlush();
    List<LogEntry> original = createEntries(1, 31, 35, 100);
    List<LogEntry> replacement = createEntries(2, 32, 32, 100);
    subject.volume.appendEntries(original);
    subject.volume.appendEntries(replacement);
    damageFirstSegment();
    subject.volume.getRepair().setCorruptDataAside(false);

    reopenAndRestoreLog();

    assertThat(subject.readFrom(31)).containsExactly(original.getFirst(), replacement.getFirst());
  }

  @ParameterizedTest
  @CsvSource({"true, 30", "false, 29"})
  void restoresWhatRemainsOfALogThatHasLostItsLastBatch(boolean isFlushed, int expectedIndex)
      throws IOException {
    if (isFlushed) {
      subject.stores.current.requestFlush();
    }
    flipBit(listSegments("data-1/log").getLast(), 6 * BLOCK);

    reopenAndRestoreLog();

    assertThat(directory.resolve("set-aside-1")).isNotEmptyDirectory();
    assertThat(subject.volume.getLogSummary().lastIndex()).isEqualTo(new LogIndex(expectedIndex));
  }

  @ParameterizedTest
  @CsvSource({
    "deleted, false, 23",
    "deleted, true, 30",
    "zeroed, false, 23",
    "truncated, false, 25",
    "all deleted, true, 30"
  })
  void restoresWhatRemainsOfALogThatHasLostItsNewestSegment(
      String damage, boolean isFlushed, int expectedIndex) throws IOException {
    if (isFlushed) {
      subject.stores.current.requestFlush();
    }
    subject.volume.close();
    Path newestSegment = listSegments("data-1/log").getLast();
    byte[] contents = Files.readAllBytes(newestSegment);
    switch (damage) {
      case "deleted" -> Files.delete(newestSegment);
      case "zeroed" -> Files.write(newestSegment, new byte[contents.length]);
      case "truncated" -> Files.write(newestSegment, Arrays.copyOf(contents, 2 * BLOCK));
      default -> {
        for (Path segment : listSegments("data-1/log")) {
          Files.delete(segment);
        }
      }
    }

    subject.reopen();
    assertThat(subject.volume.getState().history()).isNull();
    assertThat(subject.volume.getRepair().readCorruptLog())
        .extracting(CorruptLog::lastPosition)
        .isEqualTo(ENTRIES.get(expectedIndex - 1).position());

    reopenAndRestoreLog();
    assertThat(subject.volume.getLogSummary().lastIndex()).isEqualTo(new LogIndex(expectedIndex));
  }

  @Test
  void restoresAFlushedStoreWhoseLogDirectoryIsMissing(@TempDir Path otherDirectory)
      throws IOException {
    subject.stores.current.requestFlush();
    subject.volume.close();
    Files.move(listSegments("data-1/log").getLast().getParent(), otherDirectory.resolve("log"));

    subject.reopen();
    assertThat(subject.volume.getRepair().readCorruptLog())
        .extracting(CorruptLog::lastPosition)
        .isEqualTo(ENTRIES.getLast().position());

    reopenAndRestoreLog();

    assertThat(subject.volume.getLogSummary().lastPosition())
        .isEqualTo(ENTRIES.getLast().position());
  }

  @Test
  void restoresWhatRemainsOfALogWhoseLossARunningMemberFound() throws IOException {
    Files.delete(listSegments("data-1/log").getLast());
    subject.volume.getRepair().setCorruptDataAside(true);

    reopenAndRestoreLog();

    assertThat(subject.volume.getLogSummary().lastIndex()).isEqualTo(new LogIndex(23));
    assertReportsUnrestorableEnd(ENTRIES.getLast());
  }

  @Test
  void doesNotRestoreARemainderOverALongerLog() throws IOException {
    Files.delete(listSegments("data-1/log").getLast());
    subject.volume.getRepair().setCorruptDataAside(true);
    subject.reopen();
    subject.joinHistory();
    subject.volume.appendEntries(ENTRIES.subList(0, 24));

    reopenAndRestoreLog();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES.subList(0, 24));
    assertReportsUnrestorableEnd(ENTRIES.getLast());
  }

  @Test
  void reportsAnEarlierLogWithAnUnknownEndAfterARestore() throws IOException {
    subject.disk.deleteRecursively("data-1/log");
    subject.reopen();
    subject.joinHistory();
    subject.volume.appendEntries(ENTRIES.subList(0, 2));
    subject.volume.getRepair().setCorruptDataAside(true);

    reopenAndRestoreLog();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES.subList(0, 2));
    assertThat(
            Stream.iterate(
                subject.volume.getRepair().readCorruptLog(),
                Objects::nonNull,
                CorruptLog::previous))
        .anyMatch(log -> log.dataNumber() == 1 && log.lastPosition() == null)
        .allMatch(log -> log.restorableHistory() == null);
  }

  @Test
  void restoresOnlyTheStoreIfALostSegmentReplacedTheRemainingSuffix() throws IOException {
    subject.volume.appendEntries(createEntries(1, 31, 35, 100));
    List<LogEntry> replacement = createEntries(2, 31, 32, 100);
    subject.volume.appendEntries(replacement);
    subject.volume.applyEntries(replacement);
    subject.stores.current.requestFlush();
    Files.delete(listSegments("data-1/log").getLast());

    reopenAndRestoreLog();

    assertThat(subject.volume.getLogSummary().lastPosition())
        .isEqualTo(replacement.getLast().position());
  }

  @Test
  void restoresAWholeLogThatWasSetAsideWithALeader() throws IOException {
    subject.volume.getRepair().setCorruptDataAside(true);

    reopenAndRestoreLog();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
  }

  @ParameterizedTest
  @CsvSource({"29, true", "30, false"})
  void restoresTheLogOnlyOverAnEarlierSnapshot(
      int snapshotIndex, boolean isRestored, @TempDir Path sourceDirectory) throws IOException {
    reopenWithoutStore();
    subject.joinHistory();
    installSnapshot(sourceDirectory, ENTRIES.subList(0, snapshotIndex));

    reopenAndRestoreLog();

    assertThat(subject.readFrom(1)).isEqualTo(isRestored ? ENTRIES : List.of());
    assertThat(subject.volume.getRepair().readCorruptLog()).isNull();
  }

  @Test
  void restoresTheLaterLogAfterASecondCorruptionDuringTheRebuild() throws IOException {
    reopenWithoutStore();
    subject.joinHistory();
    subject.volume.appendEntries(ENTRIES.subList(0, 1));
    subject.volume.getRepair().setCorruptDataAside(true);

    reopenAndRestoreLog();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoresTheFirstLogAfterRepeatedCorruptionsAtAStart(boolean hasHistory) throws IOException {
    reopenWithoutStore();
    for (int dataNumber = 2; dataNumber <= 3; dataNumber++) {
      if (hasHistory) {
        subject.joinHistory();
      }
      subject.volume.close();
      subject.disk.deleteRecursively("data-" + dataNumber + "/log");
      subject.reopen();
    }

    reopenAndRestoreLog();

    assertThat(directory.resolve("set-aside-3")).isDirectory();
    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "snapshot", "crash before the record's update"})
  void doesNotRestoreAnObsoleteLogAfterACompleteRebuild(
      String scenario, @TempDir Path sourceDirectory) throws IOException {
    reopenWithoutStore();
    subject.joinHistory();
    Path recordFile = directory.resolve("corrupt-log");
    byte[] originalRecord = Files.readAllBytes(recordFile);
    int dataNumber = 2;
    if (scenario.equals("snapshot")) {
      installSnapshot(sourceDirectory, ENTRIES);
      dataNumber++;
    } else {
      subject.volume.appendEntries(ENTRIES);
    }
    if (scenario.startsWith("crash")) {
      Files.write(recordFile, originalRecord);
      subject.reopen();
    }
    subject.volume.close();
    subject.disk.deleteRecursively("data-" + dataNumber + "/log");
    subject.disk.deleteRecursively("data-" + dataNumber + "/store");

    reopenAndRestoreLog();

    assertThat(subject.volume.getState().history()).isNull();
    assertThat(subject.volume.getRepair().readCorruptLog())
        .extracting(CorruptLog::dataNumber, CorruptLog::lastPosition)
        .containsExactly((long) dataNumber, null);
  }

  @Test
  void restoresTheSecondLogAndReportsTheFirstIfThatIsUnrestorable() throws IOException {
    reopenWithoutStore();
    damageFirstSegment("set-aside-1/log");
    subject.joinHistory();
    subject.volume.appendEntries(ENTRIES.subList(0, 2));
    subject.volume.getRepair().setCorruptDataAside(true);

    reopenAndRestoreLog();
    reopenAndRestoreLog();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES.subList(0, 2));
    assertReportsUnrestorableEnd(ENTRIES.getLast());
  }

  @Test
  void aRepeatedRestoreChangesNothing() throws IOException {
    reopenWithoutStore();
    reopenAndRestoreLog();
    List<GenerationId> generations = subject.volume.getState().generations();

    reopenAndRestoreLog();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
    assertThat(subject.volume.getState().generations()).containsAll(generations);
  }

  @Test
  void compactsTheLogOnceASnapshotHasReplacedTheCorruptStore(@TempDir Path sourceDirectory)
      throws IOException {
    subject.stores.isCorrupt = true;
    subject.volume.getVerifier().verifyForRecovery(false, () -> false);
    subject.stores.isCorrupt = false;
    installSnapshot(sourceDirectory, ENTRIES);

    subject.commitEach(createEntries(1, 31, 60, 100));

    assertThat(subject.readFrom(31)).isEmpty();
  }

  @Test
  void keepsTheWholeLogIfALaterVerificationSkipsTheCorruptFile() throws IOException {
    subject.stores.current.requestFlush();
    subject.stores.isCorrupt = true;
    subject.volume.getVerifier().verifyForRecovery(false, () -> false);
    subject.stores.isCorrupt = false;

    subject.volume.getVerifier().verifyForRecovery(false, () -> true);
    subject.volume.runMaintenance();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void compactsTheLogOnlyAfterACompleteVerificationOfTheStore(boolean isScrub, boolean isCancelled)
      throws IOException {
    subject.stores.isCorrupt = true;
    subject.volume.getVerifier().verifyForRecovery(false, () -> false);
    subject.stores.isCorrupt = false;
    subject.stores.current.requestFlush();

    if (isScrub) {
      subject.volume.getVerifier().scrubFiles(() -> isCancelled, new Random(1));
    } else {
      subject.volume.getVerifier().verifyFiles(() -> isCancelled);
    }
    subject.volume.runMaintenance();

    assertThat(subject.readFrom(1)).isEqualTo(isCancelled ? ENTRIES : List.of());
  }

  @Test
  void restoresTheEntriesBeforeACorruptUnflushedOne() throws IOException {
    flipBit(listSegments("data-1/log").getFirst(), 7 * BLOCK + 40);

    reopenAndRestoreLog();

    assertThat(subject.readFrom(1)).isEqualTo(ENTRIES.subList(0, 6));
    assertReportsUnrestorableEnd(ENTRIES.getLast());
  }

  private void assertReportsUnrestorableEnd(LogEntry lastEntry) throws IOException {
    assertThat(subject.volume.getRepair().readCorruptLog())
        .extracting(CorruptLog::lastPosition, CorruptLog::restorableHistory)
        .containsExactly(lastEntry.position(), null);
  }

  private void installSnapshot(Path sourceDirectory, List<LogEntry> entries) throws IOException {
    try (TestVolume source = new TestVolume(sourceDirectory, createOwner(0, 2))) {
      source.joinHistory();
      source.commitEach(entries);
      try (ImageSource image = source.volume.exportImage(false);
          ImageImport staging = subject.volume.getInstaller().beginImport(image)) {
        staging.finish();
      }
    }
    subject.volume.getInstaller().installImage();
  }

  private void reopenAndRestoreLog() throws IOException {
    subject.reopen();
    subject.volume.getRepair().restoreLog();
    subject.reopen();
  }

  private void reopenWithoutStore() throws IOException {
    subject.volume.close();
    subject.disk.deleteRecursively("data-1/store");
    subject.reopen();
    assertThat(subject.volume.getRepair().readCorruptLog())
        .extracting(CorruptLog::restorableHistory)
        .isNotNull();
  }

  private void assertCorrupt(boolean requiresStore) {
    assertThatThrownBy(
            () -> subject.volume.getVerifier().verifyForRecovery(requiresStore, () -> false))
        .isInstanceOf(CorruptDataException.class);
  }

  private void damageFirstSegment() throws IOException {
    damageFirstSegment("data-1/log");
  }

  private void damageFirstSegment(String logPath) throws IOException {
    flipBit(listSegments(logPath).getFirst(), 10);
  }

  private List<Path> listSegments(String logPath) throws IOException {
    return listSorted(directory.resolve(logPath)).stream()
        .filter(path -> path.toString().endsWith(".log"))
        .toList();
  }
}
