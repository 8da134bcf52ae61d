package io.rejoindb.records;

import static io.rejoindb.records.TestConnection.format;
import static io.rejoindb.records.TestConnection.getElements;
import static io.rejoindb.records.TestConnection.splitWords;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCommandsTest extends ServingFixture {
  @Test
  void versionsNeverRepeat() {
    assertThat(client.call("RJ.GET a")).isEqualTo("nil");
    List<Long> versions = new ArrayList<>();
    for (String command : List.of("SET a 1", "SET a 1", "EXPIRE a 100", "GETSET a 2")) {
      client.call(command);
      versions.add(getVersion("a"));
    }
    client.call("FLUSHALL");
    failOver();
    client.call("HSET a f v");
    versions.add(getVersion("a"));
    assertThat(client.call("RJ.GET a")).isEqualTo("[" + versions.getLast() + " {f v}]");

    // A forced recovery that loses the last write.
    leader.stopServing(ProposalCallback::onOutcomeUnknown);
    follower.startNewHistory();
    client = follower.startServing().connect();
    client.call("SET a 1");
    versions.add(getVersion("a"));
    assertThat(versions).isSorted().doesNotHaveDuplicates().allMatch(each -> each < 1L << 53);
  }

  @Test
  void rangePagesThroughAPrefixInBothDirections() {
    callAll(3, index -> "SET {s}:e" + index + " v" + index);
    client.call("MSET {s}:d x {s}:f x");
    client.call("HSET {s}:e3 f v");
    assertThat(client.call("RJ.RANGE {s}:e LIMIT 2"))
        .isEqualTo("[{s}:e1 [[{s}:e0 1 v0] [{s}:e1 2 v1]]]");
    assertThat(client.call("RJ.RANGE {s}:e LIMIT 2 AFTER {s}:e1"))
        .isEqualTo("[nil [[{s}:e2 3 v2] [{s}:e3 6 {f v}]]]");
    assertThat(client.call("RJ.RANGE {s}:e REVERSE AFTER {s}:e2 LIMIT 1"))
        .isEqualTo("[{s}:e1 [[{s}:e1 2 v1]]]");
    assertThat(client.call("RJ.RANGE {s}:e AFTER {s}:z")).isEqualTo("[nil []]");
    assertThat(client.call("RJ.RANGE {s")).contains("{tag}");
    assertThat(client.call("RJ.RANGE {}s}")).contains("{tag}");
    assertThat(client.call("RJ.RANGE {s} LIMIT 0")).contains("LIMIT must be positive");
  }

  @Test
  void rangeEndsBeforeItsBoundInBothDirections() {
    callAll(4, index -> "SET {s}" + index + " v");
    assertThat(client.call("RJ.RANGE {s} BEFORE {s}2 LIMIT 2"))
        .isEqualTo("[nil [[{s}0 1 v] [{s}1 2 v]]]");
    assertThat(client.call("RJ.RANGE {s} AFTER {s}0 BEFORE {s}15")).isEqualTo("[nil [[{s}1 2 v]]]");
    assertThat(client.call("RJ.RANGE {s} REVERSE BEFORE {s}2")).isEqualTo("[nil [[{s}3 4 v]]]");
    assertThat(client.call("RJ.RANGE {s} AFTER {s}2 BEFORE {s}1")).isEqualTo("[nil []]");
    assertThat(client.call("RJ.RANGE {s} BEFORE")).startsWith("ERR syntax error");
  }

  @Test
  void rangeInATransactionMergesUnappliedChanges() {
    callAll(4, index -> "SET {s}" + index + " v");
    leader.setApplyHeld(true);
    client.call("DEL {s}0 {s}2");
    client.call("MSET {s}1 w {s}5 w");
    assertThat(client.call("RJ.TXN {s} DO 2 RJ.RANGE {s} DO 3 RJ.RANGE {s} REVERSE"))
        .isEqualTo(
            "[1 [[nil [[{s}1 5 w] [{s}3 4 v] [{s}5 6 w]]] [nil [[{s}5 6 w] [{s}3 4 v] [{s}1 5 w]]]]]");
    client.call("FLUSHALL");
    assertThat(client.call("RJ.TXN {s} DO 3 SET {s}9 x DO 2 RJ.RANGE {s}"))
        .isEqualTo("[1 [OK [nil [[{s}9 8 x]]]]]");
  }

  @Test
  void rangePageIsBoundedInRowsAndBytes() {
    callAll(1100, index -> "SET {small}" + index + " v");
    callAll(5, index -> "SET {large}" + index + " " + "x".repeat(600_000));
    assertThat(readPageRows("RJ.RANGE {small} LIMIT 5000")).hasSize(1000);
    assertThat(readPageRows("RJ.RANGE {large}")).hasSize(2);
    assertThat(client.call("RJ.RANGE {large} AFTER {large}2")).startsWith("[{large}4 [[{large}3 ");
    assertThat(client.call("RJ.RANGE {large} AFTER {large}4")).isEqualTo("[nil []]");
  }

  /** Scans remember runs of tombstones, which must never hide a row that is written later. */
  @Test
  void rangeStaysCorrectWhileRowsAreDeletedAndInsertedAgain() {
    Random random = new Random(1);
    TreeSet<String> model = new TreeSet<>();
    for (int round = 0; round < 120; round++) {
      int first = random.nextInt(3000);
      boolean isDeletion = round % 3 != 0;
      List<String> keys =
          IntStream.range(first, first + random.nextInt(1, 1500))
              .mapToObj("{q}%05d"::formatted)
              .toList();
      callAll(
          keys.size(), index -> (isDeletion ? "DEL %s" : "SET %s v").formatted(keys.get(index)));
      keys.forEach(isDeletion ? model::remove : model::add);
      boolean isReverse = random.nextBoolean();
      assertThat(readPageRows("RJ.RANGE {q} LIMIT 300" + (isReverse ? " REVERSE" : "")))
          .map(row -> format(getElements(row).getFirst()))
          .isEqualTo((isReverse ? model.descendingSet() : model).stream().limit(300).toList());
    }
  }

  /** One row moves through a partition and leaves tombstones, while other connections scan. */
  @ParameterizedTest
  @ValueSource(strings = {"RJ.RANGE {q}", "RJ.RANGE {q} REVERSE"})
  void concurrentRangeAlwaysFindsAMovingRow(String range) {
    client.call("SET {q}50000 v");
    AtomicBoolean isDone = new AtomicBoolean();
    Runnable scanRepeatedly =
        () -> {
          TestConnection reader = leader.connect();
          do {
            assertThat(getElements(getElements(reader.execute(splitWords(range))).get(1)))
                .hasSize(1);
          } while (!isDone.get());
        };
    List<CompletableFuture<Void>> readers =
        Stream.generate(
                () -> CompletableFuture.runAsync(scanRepeatedly, task -> new Thread(task).start()))
            .limit(2)
            .toList();
    Random random = new Random(1);
    int position = 50000;
    for (int round = 0; round < 300; round++) {
      List<String> moves = new ArrayList<>();
      for (int step = random.nextInt(-4, 5), count = 0; count < 100; count++, position += step) {
        moves.add("RENAME {q}" + position + " {q}" + (position + step));
      }
      assertThat(callAll(moves.size(), moves::get)).containsOnly("OK");
    }
    isDone.set(true);
    readers.forEach(CompletableFuture::join);
  }

  @Test
  void transactionRunsOnlyIfAllConditionsHold() {
    String create = "RJ.TXN {o} IF {o} MISSING DO 4 HSET {o} free 10 DO 3 SET {o}:line a";
    assertThat(client.call(create)).isEqualTo("[1 [1 OK]]");
    assertThat(client.call(create)).isEqualTo("[0 0]");
    String book = "RJ.TXN {o} IF {o} EXISTS IF {o} FIELD free GE 6 DO 4 HINCRBY {o} free -6";
    assertThat(client.call(book)).isEqualTo("[1 [4]]");
    assertThat(client.call(book)).isEqualTo("[0 1]");
    String advance =
        "RJ.TXN {o} IF {o} VERSION " + getVersion("{o}") + " DO 4 HSET {o} state shipped";
    assertThat(client.call(advance)).isEqualTo("[1 [1]]");
    assertThat(client.call(advance)).isEqualTo("[0 0]");
  }

  @ParameterizedTest
  @CsvSource({
    "{o}s VALUE EQ 10, 1", "{o}s VALUE EQ 10.0, 0", "{o}s VALUE NE 9, 1", "{o}s VALUE GT 9, 1",
    "{o}s VALUE LE 1e1, 1", "{o}s VALUE LT 10, 0", "{o}s FIELD f NE x, 0", "{o}h VALUE NE x, 0",
    "{o}h FIELD f GE 0, 0", "{o}h FIELD g NE x, 0", "{o}h FIELD f EQ text, 1", "{o}x VERSION 0, 1",
    "{o}h NOFIELD f, 0", "{o}h NOFIELD g, 1", "{o}x NOFIELD f, 1", "{o}s NOFIELD f, 0"
  })
  void evaluatesConditions(String condition, int expected) {
    client.call("SET {o}s 10");
    client.call("HSET {o}h f text");
    assertThat(client.call("RJ.TXN {o} IF " + condition)).startsWith("[" + expected);
  }

  @Test
  void failedTransactionChangesNothing() {
    callAll(300, index -> "HSET {o}hash f" + index + " v");
    client.call("SET {o}text abc EX 100");
    assertThat(
            client.call(
                "RJ.TXN {o} DO 3 SET {o}new 1 DO 2 DEL {o}hash DO 2 PERSIST {o}text DO 2 INCR {o}text"))
        .startsWith("TXNABORT the command at index 3 failed: ERR value is not an integer");
    client.call("HSET {o}hash f0 w");
    failOver();
    assertThat(client.call("DBSIZE")).isEqualTo("2");
    assertThat(client.call("HMGET {o}hash f0 f299")).isEqualTo("[w v]");
    assertThat(client.call("TTL {o}text")).isEqualTo("100");
  }

  @ParameterizedTest
  @CsvSource({
    "DO 2 INCR other, CROSSSLOT",
    "IF other EXISTS, CROSSSLOT",
    "DO 1 FLUSHALL, ERR 'FLUSHALL' is not a command",
    "DO 2 RJ.TXN {o}, ERR 'RJ.TXN' is not a command",
    "DO 3 PFADD {o} 0, ERR unsupported command 'pfadd': HyperLogLogs are out of scope",
    "DO 9 INCR {o}, ERR the count of DO is 9",
    "DO 1 INCR, ERR wrong number of arguments",
    "DO 2 INCR {o} IF {o} EXISTS, ERR syntax error at 'IF'",
    "IF {o} FIELD f GE many, ERR the operand",
    "IF {o} LARGE, ERR unknown condition",
  })
  void rejectsMalformedTransactions(String clauses, String expectedError) {
    assertThat(client.call("RJ.TXN {o} " + clauses)).startsWith(expectedError);
    assertThat(client.call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void updatingOneFieldOfALargeHashLogsOnlyThatField() {
    callAll(1000, index -> "HSET hash f" + index + " " + "x".repeat(1000));
    client.call("HSET hash f7 short");
    assertThat(((DataEntry) leader.getLog().getLast()).payload().length).isLessThan(200);
  }

  @Test
  void memoryUsageCountsTheKeyAndTheValue() {
    client.call("SET key value");
    callAll(1000, index -> "HSET hash %03d 1234567".formatted(index));
    assertThat(client.call("MEMORY USAGE key")).isEqualTo("8");
    assertThat(client.call("MEMORY USAGE hash SAMPLES 0")).isEqualTo("10004");
    assertThat(client.call("MEMORY USAGE missing")).isEqualTo("nil");
  }

  @Test
  void enforcesTheLimitsOfKeysAndValues() {
    assertThat(client.call("SET " + "k".repeat(4096) + " v")).isEqualTo("OK");
    assertThat(client.call("GET " + "k".repeat(4097))).contains("exceeds the limit of 4096");
    assertThat(client.call("HSET h " + "f".repeat((8 << 20) + 1) + " v"))
        .contains("exceeds the limit");
    assertThat(client.call("SETRANGE {a} 8388607 x")).isEqualTo("8388608");
    assertThat(client.call("APPEND {a} x")).contains("exceeds maximum allowed size");
    assertThat(client.call("RJ.TXN {a} DO 3 COPY {a} {a}1 DO 3 COPY {a} {a}2 DO 3 COPY {a} {a}3"))
        .contains("writes more than");
    assertThat(client.call("DBSIZE")).isEqualTo("2");
  }

  private List<Reply> readPageRows(String command) {
    return getElements(getElements(client.execute(splitWords(command))).get(1));
  }
}
