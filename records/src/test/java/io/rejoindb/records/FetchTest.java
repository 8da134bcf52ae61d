package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.execution.session.Workers;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose rows are not in memory. */
class FetchTest {
  private final SteppedReplica replica = new SteppedReplica();

  @Test
  void missDelaysOnlyTheLaterWritesOfItsConnection() {
    SteppedConnection waiting = startWithMiss("INCR a", "INCR b");
    assertThat(replica.call("INCR a")).isEqualTo("1");
    assertThat(replica.call("INCR b")).isEqualTo("1");
    assertThat(waiting.getReplies()).isEmpty();
    replica.releaseAll();
    assertThat(waiting.getReplies()).containsExactly("2", "2");
  }

  /** With many writes in between, the overlay gives up the changes that the fetch relies on. */
  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void fetchedRowDoesNotHideALaterWrite(int laterWriteCount) {
    replica.call("SET a 10");
    SteppedConnection waiting = startWithMiss("INCR a");
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    replica.call("SET a 20");
    for (int count = 0; count < laterWriteCount; count++) {
      replica.call("SET b " + "x".repeat(100_000));
    }
    replica.deliverResults(results);
    assertThat(waiting.getReplies()).containsExactly("21");
  }

  @Test
  void oneFetchFindsTheDependentRowsOfManyRequests() {
    String fields =
        String.join("", SchedulingTest.createCommands(200, index -> " f" + index + " 5"));
    replica.start(SchedulingTest.createCommands(100, index -> "HSET {t}" + index + fields));
    SteppedConnection waiting =
        startWithMiss(
            SchedulingTest.createCommands(
                100,
                index ->
                    "RJ.ONCE {t} token%1$d RJ.TXN {t} DO 4 HINCRBY {t}%1$d f7 1".formatted(index)));
    replica.missRate = 1;
    replica.deliverResults(replica.runWorkersAndWithholdResults());
    assertThat(waiting.getReplies()).hasSize(100).containsOnly("[1 [6]]");
  }

  @Test
  void oneFetchFindsTheRecordsOfABatchOfExpiredKeys() {
    replica.start(SchedulingTest.createCommands(500, index -> "SET k" + index + " v PX 100"));
    replica.missRate = 1;
    replica.submittedPools.clear();
    replica.advanceTime(Duration.ofMillis(200));
    assertThat(replica.submittedPools).hasSizeLessThan(20);
    assertThat(replica.call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void requestThatWaitsForAFetchRunsOnceInTheNextSession() {
    SteppedConnection waiting = startWithMiss("INCR a");
    replica.restartSession();
    replica.releaseAll();
    replica.advanceTime(Duration.ofMillis(1));
    assertThat(waiting.getReplies()).containsExactly("1");
    assertThat(replica.call("GET a")).isEqualTo("1");
  }

  private SteppedConnection startWithMiss(String... commands) {
    replica.missRate = 1;
    replica.heldPools.add(Workers.Pool.SHORT_READS);
    SteppedConnection connection = replica.start(commands);
    replica.missRate = 0;
    assertThat(connection.getReplies()).isEmpty();
    return connection;
  }
}
