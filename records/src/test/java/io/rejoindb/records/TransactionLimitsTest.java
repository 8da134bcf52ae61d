package io.rejoindb.records;

import static io.rejoindb.records.SchedulingTest.createCommands;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits of a transaction count its result and its reply, not its intermediate states. */
class TransactionLimitsTest {
  private final SteppedReplica replica = new SteppedReplica();

  @ParameterizedTest
  @CsvSource({"125000, false", "125000, true", "1000000, false"})
  void repeatedUpdatesOfOneValueCountOnce(int valueBytes, boolean isTxn) {
    replica.call("SETRANGE {t}a " + (valueBytes - 1) + " x");
    List<String> commands = List.of(createCommands(1000, index -> "SETBIT {t}a " + index + " 1"));
    int entryCount = replica.log.size();
    assertNoErrors(
        isTxn ? List.of("RJ.TXN {t} DO 4 " + String.join(" DO 4 ", commands)) : commands);
    assertThat(replica.call("GETRANGE {t}a 0 125")).isEqualTo("\u00ff".repeat(125) + "\0");
    assertThat(replica.log.subList(entryCount, replica.log.size()))
        .allMatch(entry -> entry.payload().length < 200_000);
  }

  @Test
  void repeatedCopiesToOneKeyCountOnce() {
    replica.call("SETRANGE {t}a 999999 x");
    assertNoErrors(Collections.nCopies(50, "COPY {t}a {t}b REPLACE"));
    assertThat(replica.call("GETRANGE {t}b 999998 -1")).isEqualTo("\0x");
    assertThat(replica.countRows(RowFamily.CHUNK)).isEqualTo(16);
  }

  @Test
  void repeatedCopiesOfALargeHashCountOnce() {
    replica.call("HSET {t}a" + String.join("", createCommands(2000, index -> " " + index + " 1")));
    assertNoErrors(Collections.nCopies(200, "COPY {t}a {t}b REPLACE"));
    assertThat(replica.call("HGET {t}b 1999")).isEqualTo("1");
    assertThat(replica.countRows(RowFamily.FIELD)).isEqualTo(4000);
  }

  @Test
  void abortedTxnRestoresALargeHashThatItDeleted() {
    replica.call("HSET {t}a" + String.join("", createCommands(300, index -> " " + index + " 1")));
    List<Reply> replies =
        runTransaction(
            List.of(
                "COPY {t}a {t}b",
                "RJ.TXN {t} DO 2 DEL {t}b DO 3 COPY {t}a {t}c DO 2 DEL {t}c DO 2 INCR {t}a",
                "HGET {t}b 299"));
    assertThat(TestConnection.format(replies.get(1))).startsWith("TXNABORT");
    assertThat(TestConnection.format(replies.get(2))).isEqualTo("1");
    assertThat(replica.countRows(RowFamily.FIELD)).isEqualTo(600);
  }

  /** The changed rows of all rounds exceed the 256 MiB that a reply may hold. */
  @ParameterizedTest
  @CsvSource({"125000, 0", "1000000, 0", "1000000, 500000"})
  void partOfAChangedValueCountsOnlyItsLength(int valueBytes, int offset) {
    replica.call("SETRANGE {t}a " + (valueBytes - 1) + " x");
    List<String> commands = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      commands.add("SETBIT {t}a " + index + " 1");
      commands.add("GETRANGE {t}a %d %d".formatted(offset, offset + 2999));
    }
    assertNoErrors(commands);
  }

  @Test
  void abortedTxnRestoresTheValueThatEarlierCommandsLeft() {
    replica.call("SET {t}a 10");
    List<Reply> replies =
        runTransaction(
            List.of(
                "INCR {t}a",
                "INCR {t}a",
                "RJ.TXN {t} DO 2 INCR {t}a DO 2 INCR {t}a DO 2 DEL {t}a DO 2 INCR {t}a DO 2 HLEN {t}a",
                "GET {t}a"));
    assertThat(TestConnection.format(replies.get(2))).startsWith("TXNABORT");
    assertThat(TestConnection.format(replies.get(3))).isEqualTo("12");
    assertThat(replica.call("GET {t}a")).isEqualTo("12");
  }

  @Test
  void stagedValuesOfFailedCommandsDoNotCount() {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    group.call("SETRANGE {t}large 8000000 x");
    String abortedTxn = "RJ.TXN {t} DO 3 SET {t}a " + "x".repeat(7_000_000) + " DO 2 HLEN {t}a";
    List<Reply> replies =
        group.executeRequest(List.of(abortedTxn, abortedTxn, "COPY {t}large {t}b"));
    assertThat(TestConnection.format(replies.getFirst())).startsWith("TXNABORT");
    assertThat(TestConnection.format(replies.getLast())).isEqualTo("1");
  }

  /** With the longer values, the second element of each aggregate is streamed. */
  @ParameterizedTest
  @CsvSource({
    "MSET, MGET, 100",
    "HSET {t}h, HMGET {t}h, 100",
    "MSET, MGET, 600",
    "HSET {t}h, HMGET {t}h, 600"
  })
  void aggregatesCountOnlyTheirOwnPendingRows(String write, String read, int valueBytes) {
    List<String> commands = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      commands.add(write + " {t}a%1$d %2$s {t}b%1$d %2$s".formatted(index, "v".repeat(valueBytes)));
      commands.add(read + " {t}a%1$d {t}b%1$d".formatted(index));
    }
    assertNoErrors(commands);
  }

  @Test
  void streamedRangesReserveTheRecordsThatTheyKeep() {
    replica.call("RPUSH {t}a" + " 0123456789".repeat(100));

    Request request =
        startTransaction(Collections.nCopies(2000, "LRANGE {t}a 0 -1")).calls.getFirst().request;

    // The reservation of 384 KiB for the first replies covers fewer than 100 of the commands.
    assertThat(request.getReplyMemory().getResources().getReservation().getBytes())
        .isGreaterThan(1900 * (1500 + 1024));
  }

  @Test
  void streamedValuesDoNotCountAsRead() {
    List<String> commands = new ArrayList<>(List.of("SET {t}a " + "v".repeat(100_000)));
    commands.addAll(Collections.nCopies(3000, "GET {t}a"));
    assertNoErrors(commands);
  }

  @Test
  void aReadThatFailedOnTheLimitDoesNotPayForTheNextOne() {
    int valueBytes = 7 << 20;
    int roundCount = 40; // The values of all rounds exceed the 256 MiB that a reply may hold.
    List<String> round =
        List.of("SETRANGE {t}a " + (valueBytes - 1) + " x", "GET {t}a", "GETDEL {t}a");

    assertThat(
            getTransactionError(
                Collections.nCopies(roundCount, round).stream().flatMap(List::stream).toList()))
        .startsWith("ERR the request reads more than");
  }

  @Test
  void valuesThatFailedCommandsHaveLoadedCountAsRead() {
    replica.call("SETRANGE {t}a " + ((7 << 20) - 1) + " x");

    assertThat(getTransactionError(Collections.nCopies(40, "INCR {t}a")))
        .startsWith("ERR the request reads more than");
  }

  @Test
  void retryGetsTheFirstReplyAtTheReadLimit() {
    replica.call("SETRANGE {t}a " + ((7 << 20) - 1) + " x");
    replica.call("COPY {t}a {t}b");
    String once = "RJ.ONCE {t} token GETDEL {t}b";
    String firstReply = replica.call(once);
    // One more value of 7 MiB would exceed the limit of 256 MiB.
    List<String> commands = new ArrayList<>(Collections.nCopies(36, "INCR {t}a"));
    commands.add(once);

    String retryReply = TestConnection.format(runTransaction(commands).getLast());

    assertThat(retryReply.equals(firstReply)).as("%.80s", retryReply).isTrue();
  }

  @Test
  void retryWhoseReplyATransactionCannotHoldIsNotReportedAsRejected() {
    replica.call("SETRANGE {t}a " + ((7 << 20) - 1) + " x");
    String once = "RJ.ONCE {t} token GETDEL {t}a";
    String smallOnce = "RJ.ONCE {t} small INCR {t}b";
    replica.call(once);
    replica.call(smallOnce);
    List<String> commands = new ArrayList<>(Collections.nCopies(40, once));
    commands.add(smallOnce);

    List<Reply> replies = runTransaction(commands);

    assertThat(TestConnection.format(replies.get(39))).startsWith("UNKNOWNOUTCOME");
    assertThat(TestConnection.format(replies.get(40))).isEqualTo("1");
  }

  @Test
  void retryGetsTheErrorOfAReplyThatWasTooLargeToStore() {
    replica.call("SETRANGE {t}a " + ((7 << 20) - 1) + " x");
    String once = "RJ.ONCE {t} token RJ.TXN {t} DO 2 INCR {t}b DO 4 MGET {t}a {t}a {t}a";
    String error = replica.call(once);
    replica.call("DEL {t}a");

    assertThat(replica.call(once)).isEqualTo(error).startsWith("ERR the request writes");
    assertThat(replica.call("EXISTS {t}b")).isEqualTo("0");
  }

  @Test
  void dataThatACommandOnlyInspectsIsNotHeldAfterIt() {
    replica.call("SET {t}a " + "v".repeat(100_000));
    MemoryBudget budget = new MemoryBudget(16 << 20);
    SteppedConnection connection =
        new SteppedConnection(replica, budget) {
          @Override
          public boolean reserveReplyMemory(Call call) {
            throw new AssertionError("the reply needs more than the budget");
          }
        };
    connection.send("RJ.TXN {t}" + " IF {t}a VALUE NE x".repeat(2000) + " DO 2 INCR {t}b");
    replica.runUntilIdle();
    assertThat(connection.getReplies()).containsExactly("[1 [1]]");
  }

  /** Deleting the fields would take 30 MB. */
  @Test
  void readsOfExpiredHashesWriteNothing() {
    String fields =
        String.join("", createCommands(250, index -> " " + index + "n".repeat(4000) + " 1"));
    replica.start(createCommands(30, index -> "HSET {t}" + index + fields));
    replica.start(createCommands(30, index -> "PEXPIRE {t}" + index + " 10"));
    // The sweeper starts 50 ms after the first expiry.
    replica.advanceTime(Duration.ofMillis(20));
    List<String> commands =
        new ArrayList<>(List.of(createCommands(30, index -> "EXISTS {t}" + index)));
    commands.add("SET {t}written 1");
    int entryCount = replica.log.size();
    assertNoErrors(commands);
    assertThat(replica.log.subList(entryCount, replica.log.size()))
        .allMatch(entry -> entry.payload().length < 1000);
    replica.advanceTime(Duration.ofMillis(100));
    assertThat(replica.call("DBSIZE")).isEqualTo("1");
  }

  @Test
  void streamedMgetDoesNotConflictWithTheExpiryOfAnotherKey() {
    replica.call("SET {t}a " + "v".repeat(1000));
    replica.call("SET {t}unrelated 1 PX 10");
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    SteppedConnection connection =
        startTransaction(List.of("LCS {t}a {t}a LEN", "INCR {t}c", "MGET" + " {t}a".repeat(1000)));
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    replica.advanceTime(Duration.ofMillis(20));
    replica.deliverResults(results);
    assertThat(connection.getReplies()).hasSize(1);
    assertThat(replica.call("GET {t}c")).isEqualTo("1");
  }

  @Test
  void streamedMgetConflictsWithTheExpiryOfItsLastKey() {
    replica.call("SET {t}a " + "v".repeat(1000));
    replica.call("SET {t}last 1 PX 10");
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    SteppedConnection connection =
        startTransaction(
            List.of("LCS {t}a {t}a LEN", "INCR {t}c", "MGET" + " {t}a".repeat(1000) + " {t}last"));
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    replica.advanceTime(Duration.ofMillis(20));
    replica.deliverResults(results);
    assertThat(connection.getReplies()).isEmpty();
    replica.releaseAll();
    assertThat(replica.call("GET {t}c")).isEqualTo("1");
  }

  private String getTransactionError(List<String> commands) {
    return startTransaction(commands).getReplies().getFirst();
  }

  private void assertNoErrors(List<String> commands) {
    assertThat(
            runTransaction(commands).stream().filter(Reply.SimpleError.class::isInstance).limit(1))
        .isEmpty();
  }

  private List<Reply> runTransaction(List<String> commands) {
    return TestConnection.getElements(
        startTransaction(commands).calls.getFirst().request.getReply());
  }

  private SteppedConnection startTransaction(List<String> commands) {
    SteppedConnection connection =
        new SteppedConnection(replica, new MemoryBudget(1L << 30)).sendTransaction(commands);
    replica.runUntilIdle();
    return connection;
  }
}
