package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.SlotRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader's uncommitted entries have no version that a successor without them could issue. */
class UncommittedVersionsTest {
  /** What the leader of the next term skips. */
  private static final long SKIPPED_VERSION_COUNT = 1 << 24;

  private final SteppedReplica replica = new SteppedReplica();
  private WriterHandle writer;

  @BeforeEach
  void captureWriter() {
    List<WriterHandle> writers = new ArrayList<>();
    replica.service.setWriterListener(writers::add);
    replica.restartSession();
    writer = writers.getLast();
  }

  @Test
  void writeWaitsForTheCommitOfAnImportedVersion() {
    long importedVersion = 3 * SKIPPED_VERSION_COUNT;
    replica.isCommitHeld = true;
    writer.openQueue().addTask(keyspace -> SlotRows.raiseLastVersion(keyspace, importedVersion));
    SteppedConnection connection = replica.start("SET a 1");
    assertThat(getLastVersion()).isEqualTo(importedVersion);
    replica.releaseAll();
    assertThat(connection.getReplies()).containsExactly("OK");
    assertThat(replica.call("RJ.VERSION a")).isEqualTo(Long.toString(importedVersion + 1));
  }

  @Test
  void fourthAttemptOfALargeTransactionStaysWithinTheSkippedVersions() {
    replica.start("SET {t}1 v PX 10", "SET {t}2 v PX 20", "SET {t}3 v PX 45");
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    SteppedConnection connection =
        replica.start(
            "RJ.TXN {t} DO 4 EXISTS {t}1 {t}2 {t}3 DO 2 INCR {t}a"
                + (" DO 2 EXISTS {t}" + "k".repeat(4000)).repeat(2200));
    long committedVersion = 0;
    for (int conflictCount = 1; conflictCount <= 3; conflictCount++) {
      List<Runnable> results = replica.runWorkersAndWithholdResults();
      // The third attempt runs 20 ms ahead, so only a longer one meets an expiry.
      replica.advanceTime(Duration.ofMillis(conflictCount == 3 ? 30 : 10));
      committedVersion = getLastVersion();
      replica.isCommitHeld = conflictCount == 3;
      replica.deliverResults(results);
    }
    replica.start("SET b 1");
    replica.releaseAll();
    replica.advanceTime(Duration.ofMillis(200));
    assertThat(connection.getReplies()).singleElement().asString().startsWith("[1 [0 1 0");
    assertThat(Long.parseLong(replica.call("RJ.VERSION b")))
        .isBetween(committedVersion, committedVersion + SKIPPED_VERSION_COUNT);
  }

  private long getLastVersion() {
    return SlotRows.getLastVersion(writer.getKeyspace());
  }
}
