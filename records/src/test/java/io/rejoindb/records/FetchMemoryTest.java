package io.rejoindb.records;

import static io.rejoindb.records.SchedulingTest.createCommands;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.overlay.RowOverlay;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fetch retains a few MiB, whatever the sizes of the rows that its requests pass. */
class FetchMemoryTest {
  private static final String VALUE = "v".repeat(100_000);
  private static final int HASH_COUNT = 20;
  private static final long MAX_COPIED_BYTES = 4 << 20;

  private final SteppedReplica replica = new SteppedReplica();

  @Test
  void sweeperDeletesHashesWithoutTheirValues() {
    storeHashes(VALUE, 16);
    replica.start(createCommands(HASH_COUNT, index -> "PEXPIRE {t}" + index + " 100"));
    emptyCache();
    replica.advanceTime(Duration.ofMillis(200));
    assertHashesAreDeleted();
  }

  /** In the first format a field has one row, whatever its size. */
  @Test
  void newLeaderDeletesExpiredHashesOfTheFirstFormat() {
    storeHashes(VALUE, 1);
    RowOverlay entry = new RowOverlay(replica.store.getLatestRows());
    RowRange fields = RowFamily.FIELD.getRange();
    for (RowKey field : replica.store.getRows().subMap(fields.start(), fields.end()).keySet()) {
      entry.putRow(field, new byte[20 * VALUE.length()]);
    }
    replica.log.add(
        new DataEntry(
            new LogPosition(new Term(1), new LogIndex(replica.log.size() + 1L)),
            entry.sealEntry(GroupFormat.LATEST)));
    replica.restartSession();
    replica.start(createCommands(HASH_COUNT, index -> "PEXPIRE {t}" + index + " 100"));
    emptyCache();
    replica.clockSkewMillis = 200;
    replica.restartSession();
    assertHashesAreDeleted();
  }

  @Test
  void pipelineDeletesHashesWithoutTheirValues() {
    storeHashes(VALUE, 16);
    emptyCache();
    assertThat(replica.start(createCommands(HASH_COUNT, index -> "DEL {t}" + index)).getReplies())
        .isEqualTo(Collections.nCopies(HASH_COUNT, "1"));
    assertHashesAreDeleted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SCAN 0 COUNT 1000", "KEYS *"})
  void transactionListsKeysWithoutTheirValues(String command) {
    replica.start(createCommands(200, index -> "SET k" + index + " " + VALUE));
    String expectedReply = replica.call(command);
    emptyCache();
    SteppedConnection connection = replica.connect().sendTransaction(List.of(command));
    replica.runUntilIdle();
    assertThat(connection.getReplies()).containsExactly("[" + expectedReply + "]");
    assertThat(replica.countingStore.copiedBytes).isLessThan(MAX_COPIED_BYTES);
  }

  @Test
  void onlyAForkLoadsALargeStoredReply() {
    String value = VALUE.repeat(20);
    replica.call("SET {t}a " + value);
    String[] commands = createCommands(6, index -> "RJ.ONCE {t} token" + index + " GET {t}a");
    replica.start(commands);
    replica.call("DEL {t}a");
    emptyCache();
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    List<SteppedConnection> retries = Stream.of(commands).map(replica::start).toList();
    assertThat(replica.countingStore.copiedBytes).isLessThan(value.length());
    replica.releaseAll();
    assertThat(retries).allMatch(retry -> retry.getReplies().equals(List.of(value)));
  }

  @Test
  void fetchesLoadALargeStoredReplyOnceToLearnItsLength() {
    String value = VALUE.repeat(20);
    replica.call("SET {t}a " + value);
    replica.call("RJ.ONCE {t} token GET {t}a");
    emptyCache();
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    replica.countingStore.loadedBytes = 0;

    for (int retryCount = 0; retryCount < 6; retryCount++) {
      replica.start("RJ.ONCE {t} token GET {t}a");
    }

    assertThat(replica.countingStore.loadedBytes).isLessThan(2L * value.length());
  }

  /** The merge runs on the loop, and so needs a fetch of the row that the first attempt stored. */
  @Test
  void mergeFindsALargeStoredReplyOfItsToken() {
    String value = VALUE.repeat(20);
    replica.call("SET {t}a " + value);
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    SteppedConnection first = replica.start("RJ.ONCE {t} token GET {t}a");
    List<Runnable> firstResults = replica.runWorkersAndWithholdResults();
    SteppedConnection second = replica.start("RJ.ONCE {t} token GET {t}a");
    List<Runnable> secondResults = replica.runWorkersAndWithholdResults();
    replica.deliverResults(firstResults);
    replica.missRate = 1;
    replica.deliverResults(secondResults);
    replica.releaseAll();
    assertThat(List.of(first, second)).allMatch(each -> each.getReplies().equals(List.of(value)));
  }

  private void storeHashes(String value, int fieldCount) {
    String fields =
        String.join("", createCommands(fieldCount, index -> " f" + index + " " + value));
    replica.start(createCommands(HASH_COUNT, index -> "HSET {t}" + index + fields));
    assertThat(replica.countRows(RowFamily.FIELD)).isEqualTo(HASH_COUNT * fieldCount);
  }

  private void emptyCache() {
    replica.restartSession();
    replica.missRate = 1;
    replica.countingStore.copiedBytes = 0;
  }

  private void assertHashesAreDeleted() {
    assertThat(replica.countRows(RowFamily.FIELD)).isZero();
    assertThat(replica.countingStore.copiedBytes).isLessThan(MAX_COPIED_BYTES);
  }
}
