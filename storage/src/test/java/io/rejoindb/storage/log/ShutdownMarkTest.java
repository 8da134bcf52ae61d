package io.rejoindb.storage.log;

import static io.rejoindb.storage.Fixtures.BLOCK;
import static io.rejoindb.storage.Fixtures.SMALL_LOG;
import static io.rejoindb.storage.Fixtures.createEntries;
import static io.rejoindb.storage.Fixtures.flipBit;
import static io.rejoindb.storage.Fixtures.readAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log has its first batch and that of entry 1 when {@link #FIRST} shuts down. */
class ShutdownMarkTest {
  private static final GenerationId FIRST = new GenerationId(new UUID(1, 1));
  private static final GenerationId SECOND = new GenerationId(new UUID(1, 2));

  @TempDir Path directory;
  private LocalDisk disk;

  @BeforeEach
  void createLog() throws IOException {
    disk = LocalDisk.lock(directory);
    try (Log log = Log.create(disk, "log", SMALL_LOG, 1, LogPosition.ZERO)) {
      log.append(createEntries(1, 1, 1, 10));
      log.prepareSegment();
      log.setShutdownGeneration(FIRST);
    }
  }

  @AfterEach
  void unlockDisk() {
    disk.close();
  }

  @Test
  void damageBeforeTheMarkIsFound() throws IOException {
    damageBatch(1);

    assertThatThrownBy(() -> openLog(FIRST)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void theMarkOfAnEarlierGenerationHidesNoDamage() throws IOException {
    appendAndRollBackMark(3);
    damageBatch(2);

    assertThatThrownBy(() -> openLog(SECOND)).hasMessageContaining("another follows");
  }

  @Test
  void theMarkOfAnEarlierGenerationHidesNoDamagedSegment() throws IOException {
    appendAndRollBackMark(10);
    flipBit(getSegmentPath(1), 0);

    assertThatThrownBy(() -> openLog(SECOND)).hasMessageContaining("another follows");
  }

  /** A copy may have taken the identity and the mark before the segments. */
  @Test
  void batchesAfterTheMarkAreKeptAndChecked() throws IOException {
    appendAndRollBackMark(4);
    byte[] marks = Files.readAllBytes(getMarkPath());
    try (Log log = openLog(FIRST)) {
      assertThat(readAll(log)).isEqualTo(createEntries(1, 1, 4, 10));
    }

    Files.write(getMarkPath(), marks);
    damageBatch(3);
    assertThatThrownBy(() -> openLog(FIRST)).hasMessageContaining("another follows");
  }

  private Log openLog(GenerationId lastGeneration) throws IOException {
    return Log.open(disk, "log", SMALL_LOG, 2, lastGeneration);
  }

  private void appendAndRollBackMark(int lastIndex) throws IOException {
    byte[] marks = Files.readAllBytes(getMarkPath());
    try (Log log = openLog(FIRST)) {
      for (int index = 2; index <= lastIndex; index++) {
        log.append(createEntries(1, index, index, 10));
      }
    }
    Files.write(getMarkPath(), marks);
  }

  private void damageBatch(int entryIndex) throws IOException {
    flipBit(getSegmentPath(0), entryIndex * BLOCK);
  }

  private Path getSegmentPath(int index) throws IOException {
    return directory.resolve(LogTail.listSegmentFiles(disk, "log").get(index).getPath("log"));
  }

  private Path getMarkPath() {
    return directory.resolve("log/newest-segment");
  }
}
