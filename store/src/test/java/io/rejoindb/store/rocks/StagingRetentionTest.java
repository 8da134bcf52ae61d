package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.log.LogOptions;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import io.rejoindb.store.entry.StagingSpans;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A log that has the entry of a request also has the chunks that were staged for it. */
class StagingRetentionTest {
  private static final int BLOCK_BYTES = 4096;
  private static final int RETAINED_BYTES = 16 * BLOCK_BYTES;
  private static final StorageOptions OPTIONS =
      new StorageOptions(
          new LogOptions(BLOCK_BYTES, 8 * BLOCK_BYTES, 8 * BLOCK_BYTES, 2 * BLOCK_BYTES),
          RETAINED_BYTES,
          RETAINED_BYTES,
          6 * RETAINED_BYTES,
          RETAINED_BYTES,
          BLOCK_BYTES);
  private static final RowChange START = RowChange.put(StagingSpans.ROW_KEY, new byte[1]);
  private static final RowChange END = RowChange.delete(StagingSpans.ROW_KEY);

  @TempDir Path directory;
  private LocalDisk disk;
  private Volume volume;
  private long lastIndex;

  @BeforeEach
  void openVolume() throws IOException {
    disk = LocalDisk.lock(directory);
    volume = VolumeFormatTest.openVolume(disk, OPTIONS);
    volume.saveState(
        volume.getState().withHistory(History.createInitial(new HistoryId(new UUID(1, 1)))));
  }

  @AfterEach
  void closeVolume() throws IOException {
    volume.close();
    disk.close();
  }

  @Test
  void aStagingIsRetainedAsLongAsItsRequest() throws IOException {
    assertRetainedTogether(commitStaging(END));
  }

  @Test
  void theNextStagingDoesNotRetainThePreviousOne() throws IOException {
    assertRetainedTogether(commitStaging(START));
  }

  @Test
  void aDeletionOfAllChunksEndsAStaging() throws IOException {
    assertRetainedTogether(commitStaging(RowChange.deleteRange(RowFamily.CHUNK.getRange())));
  }

  @Test
  void anUnfinishedStagingIsRetainedOnlyUpToThePinnedLimit() throws IOException {
    commitChange(START);
    assertThat(commitAndCompact(30)).isZero();
    assertThat(commitAndCompact(100)).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "the spans of stagings are only in memory",
      withExceptions = AssertionError.class)
  void aStagingIsRetainedAfterARestart() throws IOException {
    long startIndex = commitStaging(END);
    closeVolume();
    openVolume();
    assertRetainedTogether(startIndex);
  }

  /** Returns the staging's first index. */
  private long commitStaging(RowChange lastChange) throws IOException {
    commitAndCompact(10);
    commitChange(START);
    long startIndex = lastIndex;
    commitAndCompact(30);
    commitChange(lastChange);
    return startIndex;
  }

  private void assertRetainedTogether(long startIndex) throws IOException {
    assertThat(commitAndCompact(5)).isPositive().isLessThan(startIndex);
    assertThat(commitAndCompact(25)).isGreaterThan(startIndex);
  }

  /** Returns the base index of the log. */
  private long commitAndCompact(int entryCount) throws IOException {
    for (int id = 0; id < entryCount; id++) {
      commitChange(RowChange.put(RocksStoreFixture.createKey(id), new byte[1]));
    }
    // An export flushes the store synchronously.
    volume.exportImage(false).close();
    return volume.runMaintenance().index().value();
  }

  private void commitChange(RowChange change) throws IOException {
    List<LogEntry> entries =
        List.of(
            new DataEntry(
                new LogPosition(new Term(1), new LogIndex(++lastIndex)),
                EntryPayload.encodeChanges(GroupFormat.LATEST, List.of(change))));
    volume.appendEntries(entries);
    volume.applyEntries(entries);
  }
}
