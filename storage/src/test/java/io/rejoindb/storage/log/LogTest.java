package io.rejoindb.storage.log;

import static io.rejoindb.storage.Fixtures.BLOCK;
import static io.rejoindb.storage.Fixtures.SMALL_LOG;
import static io.rejoindb.storage.Fixtures.createEntries;
import static io.rejoindb.storage.Fixtures.createPosition;
import static io.rejoindb.storage.Fixtures.flipBit;
import static io.rejoindb.storage.Fixtures.listSorted;
import static io.rejoindb.storage.Fixtures.readAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTest {
  @TempDir Path directory;
  private LocalDisk disk;
  private Log log;
  private long saltSeed;

  @BeforeEach
  void createLog() throws IOException {
    disk = LocalDisk.lock(directory);
    log = Log.create(disk, "log", SMALL_LOG, saltSeed++, LogPosition.ZERO);
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
    disk.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void randomOperationsAgreeWithAList(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    List<LogEntry> expected = new ArrayList<>();
    long term = 1;
    for (int step = 0; step < 250; step++) {
      int base = (int) log.getRange().base().index().value();
      int operation = random.nextInt(12);
      if (operation == 0) {
        reopen();
      } else if (operation == 1) {
        log.compact(new LogIndex(random.nextInt(expected.size() + 1)), 0);
        log.prepareSegment();
      } else {
        if (operation == 2) {
          term++;
          expected
              .subList(
                  random.nextInt(Math.max(base, expected.size() - 30), expected.size() + 1),
                  expected.size())
              .clear();
        }
        int payloadBytes = random.nextInt(operation == 3 ? 30_000 : 1500);
        List<LogEntry> entries =
            createEntries(
                term, expected.size() + 1L, expected.size() + random.nextLong(1, 5), payloadBytes);
        log.append(entries);
        expected.addAll(entries);
      }
      assertThat(readAll(log))
          .isEqualTo(
              expected.subList((int) log.getRange().base().index().value(), expected.size()));
    }
  }

  @Test
  void aReadStopsAfterTheEntryThatReachesTheByteLimit() throws IOException {
    List<LogEntry> entries = createEntries(1, 1, 10, 1000);
    log.append(entries);
    assertThat(log.readEntries(new LogIndex(3), new LogIndex(9), 1500))
        .isEqualTo(entries.subList(2, 4));
    assertThat(log.readEntries(new LogIndex(3), new LogIndex(3), 1 << 20)).hasSize(1);
    assertThat(log.readEntries(new LogIndex(11), new LogIndex(12), 1 << 20)).isEmpty();
  }

  @Test
  void theLargestEntryIsStored() throws IOException {
    List<LogEntry> entries = createEntries(1, 1, 1, 64 << 20);
    log.append(entries);
    reopen();
    assertThat(readAll(log)).isEqualTo(entries);
  }

  @Test
  void theSpareGrowsInStepsWhileTheCurrentSegmentFills() throws IOException {
    log.close();
    log =
        Log.create(
            disk, "long", new LogOptions(BLOCK, 2 * BLOCK, 32 * BLOCK, BLOCK), 1, LogPosition.ZERO);
    long previousBytes = 0;
    long largestBytes = 0;
    for (LogEntry entry : createEntries(1, 1, 200, 100)) {
      log.append(List.of(entry));
      if (!log.hasSpareSegment()) {
        log.prepareSegment();
      }
      long totalBytes = 0;
      for (Path segment : listSorted(directory.resolve("long"))) {
        totalBytes += Files.size(segment);
        largestBytes = Math.max(largestBytes, Files.size(segment));
      }
      if (previousBytes > 0) {
        assertThat(totalBytes - previousBytes).isLessThanOrEqualTo(6 * BLOCK);
      }
      previousBytes = totalBytes;
    }
    assertThat(largestBytes).isEqualTo(32 * BLOCK);
  }

  @Test
  void aGapIsRejectedBeforeItIsWritten() throws IOException {
    assertThatThrownBy(() -> log.append(createEntries(1, 2, 2, 10)))
        .isInstanceOf(IllegalArgumentException.class);
    reopen();
    assertThat(readAll(log)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100, BLOCK + 1, 2 * BLOCK + 1})
  void damageAnywhereInTheLastBatchIsATornTail(int offset) throws IOException {
    List<LogEntry> expected = createEntries(1, 1, 1, 100);
    log.append(expected);
    appendWithoutEndMark(createEntries(1, 2, 4, 3000));
    flipBit(getSegmentPath(0), 2 * BLOCK + offset);
    reopen();
    assertThat(readAll(log)).isEqualTo(expected);

    log.append(createEntries(2, 2, 2, 10));
    reopen();
    assertThat(log.getRange().getPosition(log.getRange().lastIndex()))
        .isEqualTo(createPosition(2, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40, BLOCK, BLOCK + 100})
  void damageBeforeTheLastBatchIsCorruption(int offset) throws IOException {
    log.append(createEntries(1, 1, 1, 100));
    log.append(createEntries(1, 2, 2, 100));
    flipBit(getSegmentPath(0), offset);
    assertThatThrownBy(this::reopen).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void damageInTheLastBatchOfAnOlderSegmentIsCorruption() throws IOException {
    for (LogEntry entry : createEntries(1, 1, 10, 100)) {
      log.append(List.of(entry));
    }
    flipBit(getSegmentPath(0), 7 * BLOCK + 50);
    reopen();
    assertThatThrownBy(() -> readAll(log))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("entry 7");
  }

  @Test
  void aShortenedSegmentIsCorruption() throws IOException {
    log.append(createEntries(1, 1, 1, 100));
    Files.write(getSegmentPath(0), Arrays.copyOf(Files.readAllBytes(getSegmentPath(0)), BLOCK));
    assertThatThrownBy(this::reopen).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void aTornReplacementLeavesTheOldSuffixWhole() throws IOException {
    List<LogEntry> original = createEntries(1, 1, 5, 100);
    log.append(original);
    appendWithoutEndMark(createEntries(2, 3, 3, 100));
    flipBit(getSegmentPath(1), 200);
    reopen();
    assertThat(readAll(log)).isEqualTo(original);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100, BLOCK + 1, 2 * BLOCK + 1})
  void damageInTheLastBatchIsCorruptionOnceItsAppendHasReturned(int offset) throws IOException {
    log.append(createEntries(1, 1, 3, 3000));
    flipBit(getSegmentPath(0), BLOCK + offset);
    assertThatThrownBy(this::reopen).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void damageInTheBatchOfAnInterruptedAppendIsCorruptionOnceItWasOpened() throws IOException {
    appendWithoutEndMark(createEntries(1, 1, 1, 100));
    reopen();
    flipBit(getSegmentPath(0), BLOCK);
    assertThatThrownBy(this::reopen).isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, BLOCK})
  void aTornEndMarkIsNoCorruptionAndLeavesThePreviousOne(int offset) throws IOException {
    List<LogEntry> entries = createEntries(1, 1, 2, 100);
    log.append(entries.subList(0, 1));
    reopen();
    log.append(entries.subList(1, 2));
    flipBit(directory.resolve("log/newest-segment"), offset);
    assertThat(readAll(LogReader.openReadOnly(disk, "log", SMALL_LOG))).isEqualTo(entries);

    flipBit(getSegmentPath(0), BLOCK);
    flipBit(getSegmentPath(0), 2 * BLOCK);
    assertThatThrownBy(this::reopen).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void anEndMarkThatAnEarlierBuildLeftOutdatedIsNoCorruption() throws IOException {
    log.append(createEntries(1, 1, 5, 3000));
    List<LogEntry> replacement = createEntries(2, 1, 1, 100);
    appendWithoutEndMark(replacement);
    log.prepareSegment();
    reopen();
    assertThat(readAll(log)).isEqualTo(replacement);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100, BLOCK + 1, 2 * BLOCK + 1})
  void theCopyReplacesADamagedLastBatchAfterACrash(int offset) throws IOException {
    List<LogEntry> entries = createEntries(1, 1, 3, 3000);
    log.append(entries);
    crashLog();
    flipBit(getSegmentPath(0), BLOCK + offset);
    assertThat(readAll(LogReader.openReadOnly(disk, "log", SMALL_LOG))).isEqualTo(entries);

    reopen();
    Files.delete(directory.resolve("log/newest-segment"));
    reopen();
    assertThat(readAll(log)).isEqualTo(entries);
  }

  @Test
  void aLostTailOfSeveralBatchesIsCorruptionAfterACrash() throws IOException {
    byte[] emptySegment = Files.readAllBytes(getSegmentPath(0));
    log.append(createEntries(1, 1, 1, 100));
    log.append(createEntries(1, 2, 2, 100));
    crashLog();
    Files.write(getSegmentPath(0), emptySegment);
    assertThatThrownBy(this::reopen).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void damageInABatchTooLargeForACopyIsCorruptionAfterACrash() throws IOException {
    log.append(createEntries(1, 1, 1, 5 * BLOCK));
    crashLog();
    flipBit(getSegmentPath(0), BLOCK);
    assertThatThrownBy(this::reopen).isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aBatchThatIsTornWithItsCopyLeavesThePreviousOneProtected(int offset) throws IOException {
    List<LogEntry> expected = createEntries(1, 1, 1, 100);
    log.append(expected);
    log.append(createEntries(1, 2, 2, 100));
    crashLog();
    flipBit(getSegmentPath(0), 2 * BLOCK);
    flipBit(
        directory.resolve("log/newest-segment"), 2 * BLOCK + SMALL_LOG.getMaxCopyBytes() + offset);
    assertThat(readAll(LogReader.openReadOnly(disk, "log", SMALL_LOG))).isEqualTo(expected);

    flipBit(getSegmentPath(0), BLOCK);
    if (offset == 0) {
      reopen();
      assertThat(readAll(log)).isEqualTo(expected);
    } else {
      assertThatThrownBy(this::reopen).isInstanceOf(CorruptDataException.class);
    }
  }

  /** Leaves the files as a crash does before the append returns. */
  private void appendWithoutEndMark(List<LogEntry> entries) throws IOException {
    Path newestFile = directory.resolve("log/newest-segment");
    byte[] previousContents = Files.readAllBytes(newestFile);
    log.append(entries);
    log.close();
    Files.write(newestFile, previousContents);
  }

  /** Leaves the files as a crash does after the last append has returned. */
  private void crashLog() throws IOException {
    Path newestFile = directory.resolve("log/newest-segment");
    byte[] contents = Files.readAllBytes(newestFile);
    log.close();
    Files.write(newestFile, contents);
  }

  private Path getSegmentPath(int ordinal) throws IOException {
    return listSorted(directory.resolve("log")).get(ordinal);
  }

  private void reopen() throws IOException {
    log.close();
    log = Log.open(disk, "log", SMALL_LOG, saltSeed++);
  }
}
