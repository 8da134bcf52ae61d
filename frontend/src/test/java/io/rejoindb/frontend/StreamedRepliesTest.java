package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.rejoindb.connection.RespSocket;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.resp.Reply;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large replies, with a budget that holds them, and with none beyond the allowances. */
class StreamedRepliesTest extends FrontendTestBase {
  private static final String ROW_VALUE = createValue(1, 100_000);
  private static final String CHUNKED_VALUE = createValue(2, 700_000);

  @ParameterizedTest
  @ValueSource(ints = {0, 64 << 20})
  void eachCommandOfATransactionRepliesItsOwnState(int budgetBytes) throws IOException {
    startLeaderWithBudget(budgetBytes);
    client.callAll(
        "MSET b %s {b}row %s".formatted(CHUNKED_VALUE, ROW_VALUE),
        "HSET {b}hash field " + CHUNKED_VALUE);
    String changed = "x" + CHUNKED_VALUE.substring(1);
    String[][] steps = {
      {"GET b", CHUNKED_VALUE},
      {"SETRANGE b 0 x", "700000"},
      {
        "MGET b {b}hash" + " {b}row".repeat(6) + " b",
        "[" + changed + ", nil, " + (ROW_VALUE + ", ").repeat(6) + changed + "]"
      },
      {"GETRANGE b 5 -6", changed.substring(5, changed.length() - 5)},
      {"GETSET {b}row new", ROW_VALUE},
      {"GETDEL b", changed},
      {"MGET b {b}row", "[nil, new]"},
      {"HGETALL {b}hash", "[field, " + CHUNKED_VALUE + "]"},
      {"HSET {b}hash field " + ROW_VALUE, "0"},
      {"HMGET {b}hash field other", "[" + ROW_VALUE + ", nil]"},
      {"KEYS *", "[{b}hash, {b}row]"},
      {"FLUSHALL", "OK"},
      {"MGET {b}row", "[nil]"}
    };

    client.call("MULTI");
    client.callAll(Stream.of(steps).map(step -> step[0]).toArray(String[]::new));

    assertThat(client.call("EXEC"))
        .isEqualTo(Stream.of(steps).map(step -> step[1]).toList().toString());
    await().until(() -> getReservedBytes(client) == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 64 << 20})
  void listsEveryFieldAndKeyOnce(int budgetBytes) throws IOException {
    startLeaderWithBudget(budgetBytes);
    List<String> names = IntStream.range(10_000, 30_000).mapToObj(index -> "{b}" + index).toList();
    String pairs = names.stream().map(name -> name + " v" + name).collect(Collectors.joining(" "));
    client.callAll("HSET c " + pairs, "MSET " + pairs);

    assertThat(client.call("KEYS {b}*")).isEqualTo(names.toString());
    String listed = client.call("HKEYS c");
    List<String> order = List.of(listed.substring(1, listed.length() - 1).split(", ", -1));
    assertThat(order.stream().sorted().toList()).isEqualTo(names);
    assertThat(client.call("HVALS c"))
        .isEqualTo(order.stream().map(name -> "v" + name).toList().toString());
    assertThat(client.call("HGETALL c"))
        .isEqualTo(order.stream().map(name -> name + ", v" + name).toList().toString());
  }

  @Test
  void replyComesFromOneStateAndHoldsLittleMemory() throws IOException {
    RespSocket reader = startUnreadMget();

    assertThat(client.callAll("SET b changed", "FLUSHALL")).containsOnly("OK");
    server.replica.stopServing(ProposalCallback::onOutcomeUnknown);

    assertThat(getReservedBytes(client)).isLessThan(2 << 20);
    assertThat(((Reply.Array) reader.receiveReply()).elements())
        .hasSize(500)
        .allMatch(Reply.bulk(ROW_VALUE)::equals);
  }

  @Test
  void unreadReplyDoesNotKeepTheStoreOpen() throws IOException {
    RespSocket reader = startUnreadMget();

    server.replica.closeStore();

    assertThatThrownBy(reader::receiveReply).isInstanceOf(EOFException.class);
    await().until(() -> getReservedBytes(client) == 0);
  }

  @Test
  void transactionThatLacksMemoryIsAppliedOnceAndInOrder() throws IOException {
    startLeaderWithBudget(0);
    client.call("SET b " + ROW_VALUE);
    String increment = "RJ.ONCE b \1" + "0".repeat(24) + " INCR {b}count";

    client.send(
        "WATCH {b}count",
        "MULTI",
        increment,
        "RJ.ONCE b token GET b",
        "EXEC",
        "INCR {b}count",
        increment,
        "DBSIZE");

    assertThat(client.receive(8)).endsWith("[1, " + ROW_VALUE + "]", "2", "1", "2");
  }

  private RespSocket startUnreadMget() throws IOException {
    startLeader();
    client.call("SET b " + ROW_VALUE);
    RespSocket reader = server.connect();
    reader.send("MGET" + " b".repeat(500));
    await().until(() -> getReservedBytes(client) > 512 << 10);
    return reader;
  }

  private static String createValue(long seed, int length) {
    return new String(new Random(seed).ints(length, 'a', 'w').toArray(), 0, length);
  }
}
