package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The clocks of the live members differ by an hour. Requests run on the loop, after a fetch, or in
 * a fork.
 */
@ParameterizedClass
@CsvSource({
  ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES + ", 0",
  ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES + ", 1",
  "0, 0"
})
class UncertainTimeTest {
  private static final String REFUSAL = "NOTAPPLIED the clocks";

  private final SteppedReplica replica;

  UncertainTimeTest(long maxLoopWorkBytes, double missRate) {
    replica = new SteppedReplica(1, maxLoopWorkBytes);
    replica.start("SET {t}lease 1 EX 60", "SET {t}later 2 EX 7200", "SET {t}plain 3");
    replica.start("XGROUP CREATE {t}jobs g 0 MKSTREAM", "XADD {t}jobs 1-1 f v");
    replica.uncertaintyMillis = Duration.ofHours(1).toMillis();
    replica.missRate = missRate;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET {t}new 1 EX 2",
        "EXPIRE {t}plain 2",
        "TTL {t}later",
        "GET {t}lease",
        "SET {t}lease 2 NX",
        "XADD {t}jobs * f v",
        "XREADGROUP GROUP g c STREAMS {t}jobs >",
        "XAUTOCLAIM {t}jobs g c 1000 0",
        "RJ.RANGE {t}",
        "KEYS *"
      })
  void requestThatDependsOnTheTimeIsRefusedUntilTheClocksAgree(String command) {
    assertThat(replica.call(command)).startsWith(REFUSAL);
    replica.uncertaintyMillis = 1000;
    assertThat(replica.call(command)).doesNotStartWith("NOTAPPLIED");
  }

  @Test
  void otherRequestsAreServed() {
    assertThat(
            replica
                .start(
                    "INCR {t}plain",
                    "TTL {t}plain",
                    "INCR {t}later",
                    "GET {t}later",
                    "TTL {t}missing")
                .getReplies())
        .containsExactly("4", "-1", "3", "3", "-2");
  }

  @Test
  void refusalUndoesTheWholeTransactionAndStopsItsPipeline() {
    SteppedConnection connection =
        connect().sendTransaction(List.of("INCR {t}plain", "GET {t}lease")).send("INCR {t}plain");
    replica.runUntilIdle();
    assertThat(connection.getReplies()).hasSize(2).allMatch(reply -> reply.startsWith(REFUSAL));
    assertThat(replica.call("GET {t}plain")).isEqualTo("3");
  }

  @Test
  void refusalUsesNoToken() {
    String command = "RJ.ONCE {t} token RJ.TXN {t} DO 2 INCR {t}plain DO 3 EXPIRE {t}plain 5";
    assertThat(replica.call(command)).startsWith(REFUSAL);
    replica.uncertaintyMillis = 0;
    assertThat(replica.call(command)).isEqualTo("[1 [4 1]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamedMgetIsRefusedOnlyForItsOwnKeys(boolean isInTransaction) {
    replica.call("SET {t}large " + "v".repeat(2_000));
    String command = "MGET" + " {t}large".repeat(250);
    assertThat(callStreamed(command + " {t}later", isInTransaction))
        .isNotInstanceOf(Reply.SimpleError.class);
    assertThat(TestConnection.format(callStreamed(command + " {t}lease", isInTransaction)))
        .startsWith(REFUSAL);
  }

  @Test
  void sweeperDeletesAKeyOnceEveryBoundHasPassedIt() {
    replica.advanceTime(Duration.ofSeconds(61));
    assertThat(replica.call("DBSIZE")).isEqualTo("3");
    assertThat(replica.call("GET {t}lease")).isEqualTo("nil");
  }

  private Reply callStreamed(String command, boolean isInTransaction) {
    SteppedConnection connection =
        isInTransaction ? connect().sendTransaction(List.of(command)) : connect().send(command);
    replica.runUntilIdle();
    return connection.calls.getFirst().request.getReply();
  }

  private SteppedConnection connect() {
    return new SteppedConnection(replica, new MemoryBudget(1L << 30));
  }
}
