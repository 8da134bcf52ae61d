package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches and transactions as single commands, within one group. */
class RouterCommandsTest extends ServingFixture {
  @Test
  void batchRunsEachCommandInOrderAndOnceOnAnyLeader() {
    String batch = "RJ.ONCE a t RJ.BATCH a DO 2 INCR a DO 2 GET a DO 4 HSET a f v DO 2 INCR a";
    String reply = client.call(batch);
    client.call("INCR a");
    failOver();

    assertThat(reply).startsWith("[1 1 WRONGTYPE").endsWith(" 2]");
    assertThat(client.call(batch)).isEqualTo(reply);
    assertThat(client.call("GET a")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DO 2 GET {a}big", "DO 2 GETDEL {a}big", "DO 5 RJ.ONCE a u GETDEL {a}big"})
  void batchEndsBeforeALaterCommandWithALargeReply(String step) {
    client.call("SETRANGE {a}big 100000 x");

    assertThat(client.call("RJ.ONCE a t RJ.BATCH a DO 2 INCR a " + step + " DO 2 INCR a"))
        .isEqualTo("[1]");

    assertThat(client.call("GET a")).isEqualTo("1");
    assertThat(client.call("STRLEN {a}big")).isEqualTo("100001");
    assertThat(client.call("RJ.ONCE a u INCR a")).isEqualTo("2");
  }

  @Test
  void batchEndsAfterAFirstCommandWithALargeReply() {
    client.call("SETRANGE {a}big 600000 x");

    assertThat(callForElements("RJ.BATCH_RO a DO 2 GET {a}big DO 2 GET a")).hasSize(1);
    assertThat(callForElements("RJ.ONCE a t RJ.BATCH a DO 2 GETDEL {a}big DO 2 INCR a")).hasSize(1);
    assertThat(client.call("EXISTS a {a}big")).isEqualTo("0");
  }

  @Test
  void tokenWithinABatchIsSharedWithOtherRequests() {
    assertThat(client.call("RJ.ONCE a t RJ.BATCH a DO 9 RJ.EXEC a DO 5 RJ.ONCE a u INCR a"))
        .isEqualTo("[[1]]");

    assertThat(client.call("RJ.ONCE a u INCR a")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RJ.BATCH_RO a DO 2 INCR a",
        "RJ.EXEC_RO a DO 2 INCR a",
        "RJ.BATCH_RO a DO 6 RJ.EXEC a DO 2 INCR a",
        "RJ.BATCH a DO 6 RJ.BATCH a DO 2 INCR a",
        "RJ.EXEC a DO 6 RJ.EXEC a DO 2 INCR a",
        "RJ.TXN a DO 6 RJ.EXEC a DO 2 INCR a",
        "RJ.BATCH a DO 9 RJ.ONCE a t RJ.BATCH a DO 2 INCR a",
        "RJ.ONCE a t RJ.ONCE a u INCR a",
        "RJ.ONCE a t RJ.FLUSH a 0-16383 u",
        "RJ.BATCH a DO 2 INCR a DO 2 INCR b",
        "RJ.EXEC a WATCH b 1 DO 2 INCR a",
        "RJ.EXEC a WATCH a",
        "RJ.OWNED a FLUSHALL",
        "RJ.OWNED a KEYS",
        "RJ.SCAN a 0"
      })
  void malformedCommandHasNoEffect(String command) {
    assertThat(client.call(command)).matches("(ERR|CROSSSLOT) .*");
    assertThat(client.call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void readOnlyBatchRunsOnlyTransactionsWithoutWrites() {
    assertThat(client.call("RJ.BATCH_RO a DO 6 RJ.TXN a DO 2 GET a DO 6 RJ.TXN a DO 2 INCR a"))
        .startsWith("[[1 [nil]] NOPERM");
  }

  @ParameterizedTest
  @CsvSource({
    "SET a 1, GET a, SET b 1, [1]",
    "SET a 1, SET a 1, GET a, nil",
    "SET a 1, DEL a, SET a 1, nil",
    "SET a 1, EXPIRE a 100, GET a, nil",
    "SET a 1, FLUSHALL, GET a, nil",
    "SET b 1, SET {a}b 1, DEL {a}b, [1]",
    "SET b 1, SET a 1, GET a, nil",
    "SET b 1, SET a 1, DEL a, nil",
    "SET b 1, SET a 1, RENAME a {a}b, nil",
    "SET b 1, SET a 1, FLUSHALL, nil",
    "SET b 1, HSET a f v, HDEL a f, nil",
    "SET b 1, RJ.TXN a DO 3 SET a 1 DO 2 DEL a, GET a, nil",
  })
  void laterLeaderAbortsExactlyIfAWatchedKeyChanged(
      String setup, String firstChange, String secondChange, String expected) {
    client.call(setup);
    String exec = watchKey();
    client.call(firstChange);
    failOver();
    client.call(secondChange);
    failOver();

    assertThat(client.call(exec)).isEqualTo(expected);
  }

  @Test
  void expiryAfterTheWatchAborts() {
    client.call("SET a 1 EX 10");
    String exec = watchKey();
    leader.timeMillis.addAndGet(10_000);

    assertThat(client.call(exec)).isEqualTo("nil");
  }

  @Test
  void keyThatWasCreatedAndHasExpiredAborts() {
    String exec = watchKey();
    client.call("SET a 1 EX 10");
    leader.timeMillis.addAndGet(10_000);

    assertThat(client.call(exec)).isEqualTo("nil");
  }

  @Test
  void deletionOfAKeyThatHadExpiredBeforeTheWatchDoesNotAbort() {
    client.call("SET a 1 EX 10");
    leader.timeMillis.addAndGet(10_000);
    String exec = watchKey();
    client.call("DEL a");

    assertThat(client.call(exec)).isEqualTo("[1]");
  }

  @Test
  void retryOfAnAbortedTransactionGetsTheNullArray() {
    byte[][] words = TestConnection.splitWords("RJ.ONCE a t RJ.EXEC a WATCH a 7 DO 2 INCR a");

    assertThat(client.execute(words)).isEqualTo(Reply.NULL_ARRAY);
    assertThat(client.execute(words)).isEqualTo(Reply.NULL_ARRAY);
  }

  @Test
  void batchEndsBeforeItDoesMoreWorkThanOneScriptMay() {
    // Each run does about a seventh of that work.
    String loop = "for\ti=1,600\tdo\tstring.rep(string.rep('x',1000),1000)end";

    assertThat(callForElements("RJ.BATCH_RO a" + (" DO 4 EVAL_RO " + loop + " 1 a").repeat(10)))
        .hasSizeLessThan(10);
  }

  @Test
  void transactionWithATokenReturnsAndDeletesAListOf210000Elements() {
    callAll(210, _ -> "RPUSH a" + " job".repeat(1_000));

    String transaction = "RJ.ONCE a t RJ.EXEC a DO 4 LRANGE a 0 -1 DO 2 DEL a";

    assertThat(client.call(transaction)).endsWith(" job] 1]").isEqualTo(client.call(transaction));
  }

  /** Returns a transaction that depends on the present stamp of the key {@code a}. */
  private String watchKey() {
    String stamp = ((Reply.Bulk) callForElements("RJ.WATCH a").getFirst()).toText();
    return "RJ.ONCE a t RJ.EXEC a WATCH a " + stamp + " DO 2 INCR {a}count";
  }

  private List<Reply> callForElements(String command) {
    return TestConnection.getElements(client.execute(TestConnection.splitWords(command)));
  }
}
