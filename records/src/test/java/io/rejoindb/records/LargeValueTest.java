package io.rejoindb.records;

import static io.rejoindb.records.TestConnection.formatAll;
import static io.rejoindb.records.TestConnection.parseRequest;
import static io.rejoindb.records.TestReplica.waitUntil;
import static io.rejoindb.records.row.ChunkedValue.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In commands and expected replies, {@code $} stands for {@link #VALUE}. */
class LargeValueTest extends ServingFixture {
  private static final int MIN_CHUNK_WINDOW = 4;
  private static final int MAX_CHUNK_WINDOW = 12;
  private static final int CHUNK_COUNT = 8;
  private static final String VALUE = createValue(1, CHUNK_COUNT * CHUNK_BYTES - 7);

  @ParameterizedTest
  @CsvSource({
    "SET a $, GET a, $",
    "HSET a small 1 large $, HMGET a small large, [1 $]",
    "HSET a large $, RJ.GET a, {large $}]",
    "MSET {t}a $ {t}b $, MGET {t}a {t}b, [$ $]",
    "RJ.ONCE a token SET a $, GET a, $",
    "RJ.ONCE {t}a token RJ.TXN {t}a IF {t}a MISSING DO 3 SET {t}a $, RJ.RANGE {t}, $]]]",
  })
  void valueTakesOneEntryForEachChunkAndSurvivesAFailover(
      String write, String read, String expectedSuffix) {
    call(write);
    assertEntriesAreBounded();
    failOver();
    assertThat(call(read)).endsWith(expectedSuffix);
  }

  @ParameterizedTest
  @CsvSource({
    "SET a 1 IFEQ $, OK",
    "RJ.ONCE a token delifeq a $, 1",
    "RJ.TXN a IF a VALUE EQ $ DO 2 DEL a, [1 [1]]",
    "RJ.TXN a IF a FIELD f NE $ DO 2 DEL a, [0 0]"
  })
  void operandOfAComparisonIsNotLogged(String write, String expectedReply) {
    call("SET a $");
    int entryCount = leader.getLog().size();

    assertThat(call(write)).isEqualTo(expectedReply);
    assertThat(
            leader.getLog().stream()
                .skip(entryCount)
                .mapToInt(entry -> entry.payload().length)
                .sum())
        .isLessThan(CHUNK_BYTES);
  }

  @Test
  void execStagesTheValuesOfAllItsCommands() {
    List<Request> queued =
        Stream.of("SET {t}a $", "HSET {t}a f $", "HSET {t}b f $", "STRLEN {t}a")
            .map(command -> parseRequest(expand(command)))
            .toList();
    assertThat(client.call(Request.exec(queued, null)))
        .startsWith("[OK WRONGTYPE")
        .endsWith(" 1 " + VALUE.length() + "]");
    assertEntriesAreBounded();
    assertThat(call("HGET {t}b f")).isEqualTo("$");
    assertChunkCount(2 * CHUNK_COUNT);
  }

  @Test
  void otherConnectionsPassALargeWriteAndItsOwnDoesNot() {
    client.call("SET a old");
    var replies = startStaging("SET a $", "INCR counter");
    var laterReplies = client.send("INCR counter", "STRLEN a");
    client.waitForSubmission();
    int uncommittedCount = leader.getUncommittedCount();
    var passingReplies = leader.connect().send("INCR counter");
    waitUntil(() -> leader.getUncommittedCount() > uncommittedCount);
    assertThat(leader.connect().call("GET a")).isEqualTo("old");

    leader.setCommitHeld(false);
    assertThat(formatAll(passingReplies)).containsExactly("1");
    assertThat(formatAll(replies)).containsExactly("OK", "2");
    assertThat(formatAll(laterReplies)).containsExactly("3", String.valueOf(VALUE.length()));
  }

  @Test
  void backlogWidensTheWindowButLeavesEntriesForSmallWrites() {
    var replies = new ArrayList<>(startStaging("SET a $"));
    for (int index = 0; index < 16; index++) {
      replies.addAll(leader.connect().send(expand("SET key" + index + " $")));
    }
    waitUntil(() -> leader.getUncommittedCount() == MAX_CHUNK_WINDOW);
    replies.addAll(leader.connect().send("SET small 1"));
    waitUntil(() -> leader.getUncommittedCount() == MAX_CHUNK_WINDOW + 1);
    leader.setCommitHeld(false);
    assertThat(formatAll(replies)).containsOnly("OK");
  }

  @Test
  void conditionsSeeTheWritesThatPassed() {
    var replies = startStaging("SET a $ NX");
    int uncommittedCount = leader.getUncommittedCount();
    leader.connect().send("SET a first");
    waitUntil(() -> leader.getUncommittedCount() > uncommittedCount);
    leader.setCommitHeld(false);
    assertThat(formatAll(replies)).containsExactly("nil");
    assertThat(call("GET a")).isEqualTo("first");
    assertChunkCount(0);
  }

  /** The old leader's log is cut after each of the entries of one write. */
  @Test
  void nextLeaderSeesAllOrNothingAndDeletesAbandonedChunks() throws IOException {
    String write = "RJ.ONCE {t}a token RJ.TXN {t}a DO 3 SET {t}a $ DO 2 INCR {t}n";
    call(write);
    List<DataEntry> log = leader.getLog();
    for (int count = 1; count <= log.size(); count++) {
      try (TestReplica successor = new TestReplica(directory.resolve("cut-" + count))) {
        successor.appendEntries(log.subList(0, count));
        successor.reopenFromCheckpoint();
        successor.startServing();
        boolean isComplete = count == log.size();
        waitUntil(() -> successor.countRows(RowFamily.CHUNK) == (isComplete ? CHUNK_COUNT : 0));
        client = successor.connect();
        assertThat(call("MGET {t}a {t}n")).isEqualTo(isComplete ? "[$ 1]" : "[nil nil]");
        assertThat(call(write)).isEqualTo("[1 [OK 1]]");
        assertThat(call("MGET {t}a {t}n")).isEqualTo("[$ 1]");
        assertThat(successor.countRows(RowFamily.CHUNK)).isEqualTo(CHUNK_COUNT);
      }
    }
  }

  @Test
  void writeThatWasOnlyStagedIsNotApplied() {
    var replies = startStaging("SET a $", "SET b 1");
    leader.stopServing(ProposalCallback::onOutcomeUnknown);
    assertThat(formatAll(replies)).containsOnly("NOT_LEADER");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET a $;SET a small",
        "SET a $;DEL a",
        "SET a $ XX",
        "SET a $ PXAT 1",
        "SET a $ BADOPTION",
        "SET a $;FLUSHALL",
        "SET {t}a $;SET {t}b 1;RENAME {t}b {t}a",
        "SET {t}a $;COPY {t}a {t}b;DEL {t}a {t}b",
        "MSET a $ a small",
        "HSET a f $ g 1;HSET a f small",
        "HSET a f $ g $;HDEL a f g",
        "HSET a f $;SET a small",
        "HSET a f $;FLUSHALL",
        "RJ.TXN a IF a EXISTS DO 3 SET a $",
        "RJ.TXN a DO 3 SET a $ DO 2 INCR a",
        "RJ.ONCE a token SET a $;DEL a;RJ.ONCE a token SET a $",
      })
  void noChunkOutlivesItsValue(String commands) {
    Stream.of(commands.split(";", -1)).forEach(this::call);
    assertChunkCount(0);
    assertThat(leader.countRows(RowFamily.CHUNKED_FIELD)).isZero();
  }

  @Test
  void expiryDeletesTheChunksOfAHashWithManyFields() {
    callAll(300, index -> "HSET a field" + index + " 1");
    call("HSET a large $");
    call("PEXPIRE a 10");
    leader.timeMillis.addAndGet(1000);
    assertThat(call("EXISTS a")).isEqualTo("0");
    waitUntil(() -> leader.countRows(RowFamily.CHUNK) == 0);
    assertThat(leader.countRows(RowFamily.CHUNKED_FIELD)).isZero();
  }

  @Test
  void flushDuringStagingLosesNoChunkOfTheLaterWrite() {
    client.call("SET b 1");
    var replies = startStaging("SET a $");
    int uncommittedCount = leader.getUncommittedCount();
    leader.connect().send("FLUSHALL");
    waitUntil(() -> leader.getUncommittedCount() > uncommittedCount);
    leader.setCommitHeld(false);
    assertThat(formatAll(replies)).containsExactly("OK");
    assertThat(call("GET a")).isEqualTo("$");
    assertChunkCount(CHUNK_COUNT);
  }

  @Test
  void partialWritesLogOnlyTheChunksThatTheyChange() {
    call("SET {t}a $");
    Stream.of("APPEND {t}a xyz", "SETRANGE {t}a 5 xyz", "EXPIRE {t}a 100", "RENAME {t}a {t}b")
        .forEach(client::call);
    assertEntriesAreBounded();
    assertThat(client.call("GET {t}b"))
        .isEqualTo(VALUE.substring(0, 5) + "xyz" + VALUE.substring(8) + "xyz");
  }

  @Test
  void refusesAnOverdueWriteUnlessItsStagingHasBegun() throws IOException {
    leader.close();
    leader =
        new TestReplica(directory.resolve("slow"), TokenPolicy.DEFAULT, Duration.ofSeconds(1))
            .startServing();
    client = leader.connect();
    var replies = startStaging("SET a $");
    assertThat(leader.connect().call(expand("SET b $"))).startsWith("NOTAPPLIED");
    leader.setCommitHeld(false);
    assertThat(formatAll(replies)).containsExactly("OK");
    assertChunkCount(CHUNK_COUNT);
  }

  /** Each reply of GETSET must be the value that the same connection wrote before. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void randomPipelinesOfLargeAndSmallWritesKeepTheirOrder(long seed) {
    Random random = new Random(seed);
    List<TestConnection> connections = Stream.generate(leader::connect).limit(3).toList();
    String[] lastValues = {"nil", "nil", "nil"};
    List<String> expected = new ArrayList<>();
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int batch = 0; batch < 60; batch++) {
      int index = random.nextInt(connections.size());
      List<String> commands = new ArrayList<>();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        expected.add(lastValues[index]);
        int maxLength = random.nextInt(4) == 0 ? 4 * CHUNK_BYTES : 100;
        lastValues[index] = createValue(random.nextLong(), random.nextInt(1, maxLength));
        commands.add("GETSET key" + index + " " + lastValues[index]);
      }
      replies.addAll(connections.get(index).send(commands.toArray(String[]::new)));
      connections.get(index).waitForSubmission();
      leader.setCommitHeld(random.nextInt(4) == 0);
      leader.setApplyHeld(random.nextInt(4) == 0);
    }
    leader.setCommitHeld(false);
    leader.setApplyHeld(false);
    assertThat(formatAll(replies).stream().map(String::hashCode))
        .containsExactlyElementsOf(expected.stream().map(String::hashCode).toList());
    IntStream.range(0, connections.size()).forEach(index -> client.call("DEL key" + index));
    assertChunkCount(0);
  }

  /** Holds all commits, and returns once the first command has as many chunks out as it may. */
  private List<CompletableFuture<Reply>> startStaging(String... commands) {
    client.call("DBSIZE");
    leader.setCommitHeld(true);
    var replies =
        client.send(Stream.of(commands).map(LargeValueTest::expand).toArray(String[]::new));
    waitUntil(() -> leader.getUncommittedCount() == MIN_CHUNK_WINDOW);
    return replies;
  }

  private String call(String command) {
    return client.call(expand(command)).replace(VALUE, "$");
  }

  private void assertChunkCount(int expectedCount) {
    client.call("DBSIZE"); // Waits for the store.
    assertThat(leader.countRows(RowFamily.CHUNK)).isEqualTo(expectedCount);
  }

  private void assertEntriesAreBounded() {
    assertThat(leader.getLog().stream().map(entry -> entry.payload().length))
        .allMatch(length -> length < CHUNK_BYTES + 1024);
  }

  private static String expand(String command) {
    return command.replace("$", VALUE);
  }

  static String createValue(long seed, int length) {
    return new Random(seed)
        .ints(length, 'a', 'z' + 1)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }
}
