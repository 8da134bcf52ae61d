package io.rejoindb.records;

import static io.rejoindb.records.TestConnection.splitWords;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OnceTest extends ServingFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryGetsTheFirstReplyOnAnyLeader(boolean isSequenced) {
    byte[] token = createToken(isSequenced, 7);
    assertThat(callOnce(client, token, "INCR a")).isEqualTo("1");
    assertThat(callOnce(client, token, "incr a")).isEqualTo("1");
    failOver();
    assertThat(callOnce(client, token, "INCR a")).isEqualTo("1");
    assertThat(callOnce(client, token, "DECR a")).startsWith("TOKENREUSED");
    assertThat(callOnce(client, token, "INCR b")).startsWith("TOKENREUSED");
    assertThat(client.call("GET a")).isEqualTo("1");
  }

  @Test
  void remembersErrorsAndTransactionReplies() {
    client.call("SET a text");
    String error = client.call("RJ.ONCE a t1 INCR a");
    client.call("FLUSHALL");
    assertThat(client.call("RJ.ONCE a t1 INCR a")).isEqualTo(error).startsWith("ERR value");
    String transaction = "RJ.ONCE a t2 RJ.TXN a IF a MISSING DO 4 HSET a f v DO 2 HGETALL a";
    assertThat(client.call(transaction)).isEqualTo("[1 [1 {f v}]]");
    assertThat(client.call(transaction)).isEqualTo("[1 [1 {f v}]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HRANDFIELD a 2 WITHVALUES",
        "HRANDFIELD a 2",
        "HRANDFIELD a 2 INVALID",
        "RJ.TXN a DO 4 HMGET a f g DO 4 HRANDFIELD a -3 WITHVALUES",
        "RJ.TXN a IF a MISSING DO 4 HRANDFIELD a 2 WITHVALUES",
        "RJ.TXN a INVALID"
      })
  void retryGetsTheSameBytesInEachProtocolVersion(String command) {
    client.call("HSET a f 1 g 2");
    byte[][] words = splitWords("RJ.ONCE a t " + command);
    Reply expected = Reply.preEncode(client.execute(words));
    assertThat(Reply.preEncode(client.execute(words)))
        .usingRecursiveComparison()
        .isEqualTo(expected);
  }

  @Test
  void storedRepliesCountAgainstTheWriteLimitOfATransaction() {
    client.call("SETRANGE a 8000000 x");
    List<Request> reads =
        IntStream.range(0, 3).mapToObj(n -> createRequest(createToken(true, n), "GET a")).toList();
    Reply replies =
        TestConnection.getReply(client.send(List.of(Request.exec(reads, null))).getFirst());
    assertThat(TestConnection.format(replies)).startsWith("ERR the request writes more than");
  }

  @Test
  void tokenOfAnEntryThatWasLostRunsAgain() {
    leader.setCommitHeld(true);
    client.send("RJ.ONCE a t INCR a");
    TestReplica.waitUntil(() -> leader.getUncommittedCount() == 1);
    failOver();
    assertThat(client.call("RJ.ONCE a t INCR a")).isEqualTo("1");
  }

  /** Numbers arrive in order, late and repeated, within one entry and across leaders. */
  @Test
  void sequencedTokensRunOnceInAnyOrder() {
    Random random = new Random(1);
    Map<Long, String> firstReplies = new HashMap<>();
    for (int round = 0; round < 60; round++) {
      List<Long> numbers = random.longs(40, round * 5L, round * 30L + 30).boxed().toList();
      List<Request> requests =
          numbers.stream()
              .map(number -> createRequest(createToken(true, number), "INCR a"))
              .toList();
      List<String> expected = new ArrayList<>();
      for (long number : numbers) {
        firstReplies.putIfAbsent(number, Integer.toString(firstReplies.size() + 1));
        expected.add(firstReplies.get(number));
      }
      assertThat(TestConnection.formatAll(client.send(requests))).isEqualTo(expected);
      if (round % 7 == 0) {
        failOver();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgetsATokenOnlyAfterItsWindow(boolean isSequenced) throws IOException {
    Duration window = Duration.ofMillis(200);
    TokenPolicy policy = new TokenPolicy(window, 1 << 20);
    try (TestReplica replica = new TestReplica(directory.resolve("short"), policy)) {
      TestConnection connection = replica.startServing().connect();
      byte[] token = createToken(isSequenced, 1);
      long startNanos = System.nanoTime();
      assertThat(callOnce(connection, token, "INCR a")).isEqualTo("1");
      advanceAgreedTimeUntil(replica, () -> callOnce(connection, token, "INCR a").equals("2"));
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(window.minusMillis(1));
    }
  }

  @Test
  void keepsATokenBeyondItsOwnWindowWithoutReplicatedSettings() throws IOException {
    Duration window = Duration.ofMillis(10);
    try (TestReplica replica =
        new TestReplica(directory.resolve("short"), TokenPolicy.createForServer(window))) {
      TestConnection connection = replica.startServing().connect();
      long startNanos = System.nanoTime();
      advanceAgreedTimeUntil(
          replica,
          () -> {
            assertThat(connection.call("RJ.ONCE a token INCR a")).isEqualTo("1");
            return System.nanoTime() - startNanos > window.multipliedBy(30).toNanos();
          });
    }
  }

  /** The higher token is forgotten first, and with it the row that showed the stream's numbers. */
  @Test
  void lateSequencedTokenOutlivesTheHigherOnesOfItsStream() throws IOException {
    TokenPolicy policy = new TokenPolicy(Duration.ofMillis(500), 1 << 20);
    try (TestReplica replica = new TestReplica(directory.resolve("short"), policy)) {
      TestConnection connection = replica.startServing().connect();
      assertThat(callOnce(connection, createToken(true, 9), "INCR a")).isEqualTo("1");
      assertThat(connection.call("RJ.ONCE b marker INCR b")).isEqualTo("1");
      advanceAgreedTimeUntil(replica, () -> connection.call("RJ.ONCE b marker INCR b").equals("2"));

      assertThat(callOnce(connection, createToken(true, 5), "INCR a")).isEqualTo("2");
      replica.stopServing(ProposalCallback::onOutcomeUnknown);
      replica.startServing();
      assertThat(callOnce(connection, createToken(true, 5), "INCR a")).isEqualTo("2");
    }
  }

  @Test
  void fullTableRefusesNewTokensAndKeepsOldOnes() throws IOException {
    TokenPolicy policy = new TokenPolicy(Duration.ofHours(1), 10);
    try (TestReplica replica = new TestReplica(directory.resolve("full"), policy)) {
      TestConnection connection = replica.startServing().connect();
      assertThat(connection.call("RJ.ONCE a t1 INCR a")).isEqualTo("1");
      assertThat(connection.call("RJ.ONCE a t2 INCR a")).startsWith("NOTAPPLIED");
      assertThat(connection.call("RJ.ONCE a t1 INCR a")).isEqualTo("1");
      assertThat(connection.call("GET a")).isEqualTo("1");
    }
  }

  @Test
  void tokenOutlivesItsWindowOnAMonotonicClockThatRunsAhead() throws IOException {
    Duration window = Duration.ofMillis(10);
    try (TestReplica replica =
        new TestReplica(directory.resolve("short"), new TokenPolicy(window, 1 << 20))) {
      TestConnection connection = replica.startServing().connect();
      for (int windowCount = 0; windowCount < 5; windowCount++) {
        assertThat(connection.call("RJ.ONCE a token INCR a")).isEqualTo("1");
        long startNanos = System.nanoTime();
        TestReplica.waitUntil(() -> System.nanoTime() - startNanos > window.toNanos());
      }
    }
  }

  /** Advances the agreed time by a day before each check of {@code condition}. */
  private static void advanceAgreedTimeUntil(TestReplica replica, BooleanSupplier condition) {
    TestReplica.waitUntil(() -> {
      replica.timeMillis.addAndGet(Duration.ofDays(1).toMillis());
      return condition.getAsBoolean();
    });
  }

  private static String callOnce(TestConnection connection, byte[] token, String command) {
    return connection.call(createRequest(token, command));
  }

  private static Request createRequest(byte[] token, String command) {
    byte[][] words = splitWords("RJ.ONCE key token " + command);
    words[1] = words[4];
    words[2] = token;
    return TestConnection.createRequest(words);
  }

  private static byte[] createToken(boolean isSequenced, long number) {
    return ByteBuffer.allocate(25)
        .put((byte) (isSequenced ? 1 : 2))
        .putLong(-1)
        .putLong(-1)
        .putLong(number)
        .array();
  }
}
