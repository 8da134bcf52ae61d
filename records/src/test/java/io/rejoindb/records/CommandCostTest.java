package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.resp.Reply;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands whose memory or time is far above the size of the rows that they read. */
class CommandCostTest {
  private static final String LONG_NUMBER = "7".repeat(4_900);

  private final SteppedReplica replica = new SteppedReplica();

  @Test
  void tokenRemembersAReplyOnlyUpToTheElementLimit() {
    replica.call("HSET {t}h f v");
    String request =
        "RJ.ONCE {t} token RJ.TXN {t} DO 2 INCR {t}c DO 4 HRANDFIELD {t}h %d WITHVALUES";
    assertThat(replica.call(request.formatted(-500_000)).substring(0, 50))
        .startsWith("ERR the reply has more than 1000000 elements");
    assertThat(replica.call("EXISTS {t}c")).isEqualTo("0");

    assertThat(replica.call(request.formatted(-1))).startsWith("TOKENREUSED");

    String smallerRequest = request.formatted(-499_990).replace("token", "token2");
    String reply = replica.call(smallerRequest);
    assertThat(replica.call(smallerRequest)).isEqualTo(reply);
    assertThat(replica.call("GET {t}c")).isEqualTo("1");
  }

  @Test
  void randomFieldsReachAllOfALargeHashWithoutLeavingTheLoop() {
    int fieldCount = 200;
    for (int index = 0; index < fieldCount; index++) {
      replica.call("HSET h f" + index + " " + "v".repeat(8_000));
    }
    replica.submittedPools.clear();

    assertThat(
            Stream.generate(() -> replica.call("HRANDFIELD h"))
                .limit(100_000)
                .distinct()
                .limit(fieldCount))
        .hasSize(fieldCount);
    assertThat(replica.submittedPools).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"HRANDFIELD h, 1", "HRANDFIELD h -5, 5", "HRANDFIELD h 1 WITHVALUES, 1"})
  void randomFieldLoadsOnlyTheValuesThatItReturns(String command, int expectedFieldCount) {
    String value = "v".repeat(200_000);
    replica.start(SchedulingTest.createCommands(40, index -> "HSET h field" + index + " " + value));
    replica.missRate = 1;
    replica.countingStore.copiedBytes = 0;
    SteppedConnection connection = replica.start(command);
    assertThat(countNames(connection.calls.getFirst().request.getReply()))
        .isEqualTo(expectedFieldCount);
    assertThat(replica.countingStore.copiedBytes).isLessThan(2L * value.length());
  }

  private static int countNames(Reply reply) {
    return switch (reply) {
      case Reply.Pairs pairs -> pairs.elements().size() / 2;
      case Reply.Array array -> array.elements().size();
      default -> reply instanceof Reply.Bulk ? 1 : 0;
    };
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 5_000})
  void rangePageOfStreamedHashesEndsAtItsSizeLimit(int valueBytes) {
    String fields =
        String.join(
            "",
            SchedulingTest.createCommands(
                50_000 / valueBytes, index -> " f" + index + " " + "v".repeat(valueBytes)));
    replica.start(SchedulingTest.createCommands(100, index -> "HSET {t}" + index + fields));
    SteppedConnection connection =
        new SteppedConnection(replica, new MemoryBudget(1L << 30)).send("RJ.RANGE {t}");
    replica.runUntilIdle();
    Reply rows =
        TestConnection.getElements(connection.calls.getFirst().request.getReply()).getLast();
    assertThat(TestConnection.getElements(rows).size()).isBetween(19, 21);
  }

  static Stream<String> listSlowRequests() {
    return Stream.of(
        "INCRBYFLOAT {t}a 1e4900",
        "HINCRBYFLOAT {t}h f 1e-4900",
        "RJ.TXN {t} IF {t}long VALUE GT 0",
        "DEL" + (" {t}" + "k".repeat(4_000)).repeat(500));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listSlowRequests")
  void slowRequestLeavesTheLoop(String request) {
    replica.call("SET {t}long " + LONG_NUMBER);
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    SteppedConnection connection = replica.start(request);
    assertThat(replica.call("INCRBYFLOAT other 0.1")).isEqualTo("0.1");
    assertThat(connection.getReplies()).isEmpty();

    replica.deliverResults(replica.runWorkersAndWithholdResults());
    assertThat(connection.getReplies()).singleElement().asString().doesNotStartWith("ERR");
  }
}
