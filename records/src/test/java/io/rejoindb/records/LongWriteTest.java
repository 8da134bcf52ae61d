package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.WatchSet;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Requests that are too long for the loop. A transaction becomes one by the step {@link
 * #LONG_STEP}.
 */
class LongWriteTest {
  private static final String LONG_STEP = "LCS {t}long {t}long LEN";
  private static final String LONG_TXN = "RJ.TXN {t} DO 4 " + LONG_STEP;

  /** Exceeds the work that needs no permit. */
  private static final String UNLIMITED_TXN = "RJ.TXN {t}" + (" DO 4 " + LONG_STEP).repeat(70);

  private static final String WRITING_UNLIMITED_TXN =
      "RJ.TXN {t} DO 2 INCR {t}a" + (" DO 4 " + LONG_STEP).repeat(70);

  private final SteppedReplica replica = new SteppedReplica();

  @BeforeEach
  void holdLongWrites() {
    replica.call("SET {t}long " + "x".repeat(1000));
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
  }

  @Test
  void requestWithoutEffectsNeverDelaysOrRepeatsForWritesToItsSlot() {
    SteppedConnection connection =
        replica.start("SET {t}a 1", LONG_TXN + " DO 2 GET {t}a", "INCR {t}a");
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    assertThat(replica.call("INCR {t}a")).isEqualTo("2");
    replica.deliverResults(results);
    assertThat(connection.getReplies()).containsExactly("OK", "[1 [1000 1]]", "3");
  }

  /** The watched key is absent, so the fork needs a merge even after its rollback. */
  @Test
  void transactionThatStoresALargeValueCompletesAfterReplyMemoryShortages() {
    replica.releaseAll();
    replica.call("SET {t}large " + "x".repeat(1 << 20));
    String fieldValue = "y".repeat(50);
    replica.call("HSET {t}hash field " + fieldValue);
    int readCount = 20_000;
    String[] commands =
        Stream.concat(
                Stream.of(LONG_STEP, "COPY {t}large {t}copy"),
                Stream.generate(() -> "HGET {t}hash field").limit(readCount))
            .toArray(String[]::new);
    WatchSet watchSet = new WatchSet();
    SteppedConnection connection =
        new SteppedConnection(replica, new MemoryBudget(0))
            .sendRequests(
                List.of(createWatch(watchSet, "{t}absent"), createExec(watchSet, commands)));
    for (int stepCount = 0; replica.runStep(); stepCount++) {
      assertThat(stepCount).as("stepCount").isLessThan(3_000);
    }
    assertThat(connection.getReplies())
        .containsExactly("OK", "[1000 1" + (" " + fieldValue).repeat(readCount) + "]");
    assertThat(replica.call("STRLEN {t}copy")).isEqualTo("1048576");
  }

  /** The refusal has stopped the connection's later writes, so the client must learn of it. */
  @Test
  void refusedAttemptIsNotRepeatedAfterAConflict() {
    replica.uncertaintyMillis = Duration.ofHours(1).toMillis();
    WatchSet watchSet = new WatchSet();
    SteppedConnection connection =
        new SteppedConnection(replica, new MemoryBudget(1 << 20))
            .sendRequests(
                List.of(
                    createWatch(watchSet, "{t}absent"),
                    createExec(watchSet, LONG_STEP, "SET {t}a 2 EX 2")));
    replica.runUntilIdle();
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    replica.uncertaintyMillis = 0;
    replica.call("SET {t}a 1");
    replica.deliverResults(results);
    replica.releaseAll();
    assertThat(connection.getReplies().getLast()).startsWith("NOTAPPLIED the clocks");
    assertThat(replica.call("GET {t}a")).isEqualTo("1");
  }

  @Test
  void writeToAnotherSlotIsNoConflict() {
    SteppedConnection connection = replica.start(LONG_TXN + " DO 2 INCR {t}a");
    finishAttemptAfter("SET b 1");
    assertThat(connection.getReplies()).containsExactly("[1 [1000 1]]");
    assertThat(replica.call("DBSIZE")).isEqualTo("3");
    assertThat(replica.call("RJ.VERSION {t}a")).isNotEqualTo(replica.call("RJ.VERSION b"));
  }

  @Test
  void conflictRepeatsTheRequestWithItsSlotLocked() {
    SteppedConnection connection = replica.start(LONG_TXN + " DO 2 INCR {t}a");
    finishAttemptAfter("INCR {t}a");
    SteppedConnection locked = replica.start("INCR {t}a");
    assertThat(locked.getReplies()).isEmpty();
    assertThat(replica.call("GET {t}a")).isEqualTo("1");
    assertThat(replica.call("INCR b")).isEqualTo("1");

    replica.releaseAll();
    assertThat(connection.getReplies()).containsExactly("[1 [1000 2]]");
    assertThat(locked.getReplies()).containsExactly("3");
  }

  @Test
  void firstAttemptWithEffectsAndUnlimitedWorkLocksItsSlot() {
    SteppedConnection connection = replica.start(WRITING_UNLIMITED_TXN);
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    SteppedConnection locked = replica.start("INCR {t}a");
    assertThat(replica.call("INCR b")).isEqualTo("1");

    replica.deliverResults(results);

    assertThat(connection.getReplies()).singleElement().asString().startsWith("[1 [1 1000");
    assertThat(locked.getReplies()).containsExactly("2");
  }

  @Test
  void firstAttemptsThatLockOneSlotOrEndAtAConflictAllComplete() {
    List<SteppedConnection> connections =
        new ArrayList<>(
            List.of(replica.start(WRITING_UNLIMITED_TXN), replica.start(WRITING_UNLIMITED_TXN)));
    replica.deliverResults(replica.runWorkersAndWithholdResults());
    replica.releaseAll();
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    connections.add(replica.start(WRITING_UNLIMITED_TXN));
    assertThat(replica.call("INCR {t}a")).isEqualTo("3");

    replica.releaseAll();

    assertThat(connections)
        .flatMap(SteppedConnection::getReplies)
        .hasSize(3)
        .allMatch(reply -> reply.startsWith("[1 ["));
    assertThat(replica.call("GET {t}a")).isEqualTo("4");
  }

  @Test
  void optimisticAttemptDoesNotMergeIntoALockedSlot() {
    SteppedConnection holder = replica.start(LONG_TXN + " DO 2 INCR {t}a");
    List<Runnable> holderResults = replica.runWorkersAndWithholdResults();
    replica.call("INCR {t}a");
    SteppedConnection optimistic = replica.start(LONG_TXN + " DO 2 INCR {t}a");
    List<Runnable> optimisticResults = replica.runWorkersAndWithholdResults();
    replica.deliverResults(holderResults);
    replica.deliverResults(optimisticResults);
    replica.releaseAll();
    assertThat(holder.getReplies()).containsExactly("[1 [1000 2]]");
    assertThat(optimistic.getReplies()).containsExactly("[1 [1000 3]]");
  }

  /** The sweep has not deleted the key yet, so only its expiry time shows the conflict. */
  @Test
  void keyThatAReadSawExpiredIsNotPersisted() {
    replica.call("SET {t}a 1 PX 10");
    SteppedConnection connection = replica.start(LONG_TXN + " DO 2 PERSIST {t}a");
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    replica.advanceTime(Duration.ofMillis(10));
    assertThat(replica.call("GET {t}a")).isEqualTo("nil");
    replica.deliverResults(results);
    replica.releaseAll();
    assertThat(connection.getReplies()).containsExactly("[1 [1000 0]]");
  }

  @Test
  void keyThatItMakesExpireIsSwept() {
    replica.start(LONG_TXN + " DO 5 SET {t}a 1 PX 10");
    replica.releaseAll();
    replica.advanceTime(Duration.ofMillis(100));
    assertThat(replica.call("DBSIZE")).isEqualTo("1");
  }

  @Test
  void concurrentRepeatsOfATokenGetOneResult() {
    String command = "RJ.ONCE {t} token " + LONG_TXN + " DO 2 INCR {t}a";
    List<SteppedConnection> connections = List.of(replica.start(command), replica.start(command));
    replica.deliverResults(replica.runWorkersAndWithholdResults());
    replica.releaseAll();
    assertThat(connections)
        .flatMap(SteppedConnection::getReplies)
        .containsExactly("[1 [1000 1]]", "[1 [1000 1]]");
    assertThat(replica.call("DBSIZE")).isEqualTo("2");
  }

  @Test
  void changeOfAWatchedKeyInAnotherSlotAbortsTheTransaction() {
    WatchSet watchSet = new WatchSet();
    SteppedConnection connection =
        replica
            .connect()
            .sendRequests(
                List.of(createWatch(watchSet, "b"), createExec(watchSet, LONG_STEP, "SET {t}a 1")));
    replica.runUntilIdle();
    finishAttemptAfter("SET b 1", "DEL b");
    replica.releaseAll();
    assertThat(connection.getReplies()).containsExactly("OK", "nil");
  }

  @Test
  void keyThatItCreatesAndDeletesAbortsAnotherTransaction() {
    WatchSet watchSet = new WatchSet();
    SteppedConnection connection =
        replica.connect().sendRequests(List.of(createWatch(watchSet, "{t}a")));
    replica.releaseAll();
    replica.call(LONG_TXN + " DO 3 SET {t}a 1 DO 2 DEL {t}a");
    connection.sendRequests(List.of(createExec(watchSet, "SET {t}b 1")));
    replica.runUntilIdle();
    assertThat(connection.getReplies()).containsExactly("OK", "nil");
  }

  @Test
  void conflictRepeatsATransactionWithoutASlotWithTheSetOfKeysLocked() {
    SteppedConnection connection = startLongTransaction("DBSIZE", "FLUSHALL");
    finishAttemptAfter("SET b 1");
    SteppedConnection locked = replica.start("INCR c");
    assertThat(locked.getReplies()).isEmpty();
    assertThat(replica.call("GET b")).isEqualTo("1");

    replica.releaseAll();
    assertThat(connection.getReplies()).containsExactly("[" + "1000 ".repeat(9) + "2 OK]");
    assertThat(locked.getReplies()).containsExactly("1");
    assertThat(replica.call("DBSIZE")).isEqualTo("1");
  }

  @Test
  void requestsOfUnlimitedWorkLeaveAForkForOthers() {
    List<SteppedConnection> connections = new ArrayList<>();
    connections.add(replica.start(UNLIMITED_TXN));
    connections.add(replica.start(UNLIMITED_TXN));
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    connections.add(replica.start(UNLIMITED_TXN + " DO 2 INCR {t}a"));
    SteppedConnection shorter = replica.start(LONG_TXN + " DO 2 INCR {t}a");

    replica.releaseAll();
    assertThat(shorter.getReplies()).containsExactly("[1 [1000 1]]");
    assertThat(connections).flatMap(SteppedConnection::getReplies).isEmpty();

    replica.deliverResults(results);
    assertThat(connections).flatMap(SteppedConnection::getReplies).hasSize(3);
    assertThat(replica.call("GET {t}a")).isEqualTo("2");
  }

  @Test
  void requestOfUnlimitedWorkStopsOnceItsConnectionHasClosed() {
    Request request = TestConnection.parseRequest(UNLIMITED_TXN + " DO 2 INCR {t}a");
    replica.connect().sendRequests(List.of(request));
    replica.runUntilIdle();

    request.release(new MemoryBudget(0).openAccount(MemoryUse.REQUESTS).createReservation());
    replica.releaseAll();

    assertThat(request.isDone()).isTrue();
    assertThat(replica.call("GET {t}a")).isEqualTo("nil");
  }

  @Test
  void requestOnAWorkerRunsOnceInTheNextSession() {
    SteppedConnection connection = replica.start(LONG_TXN + " DO 2 INCR {t}a", "INCR {t}a");
    replica.restartSession();
    replica.advanceTime(Duration.ofMillis(1));
    replica.releaseAll();
    replica.advanceTime(Duration.ofMillis(1));
    assertThat(connection.getReplies()).containsExactly("[1 [1000 1]]", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SETRANGE {t}a 8388607 x",
        "SETBIT {t}a 67108857 1;SETRANGE {t}a 8388607 x",
        "SETRANGE {t}b 8388607 x;COPY {t}b {t}a;DEL {t}b",
        "SETRANGE {t}a 200000 y;SETRANGE {t}a 8388607 x",
      })
  void largeValueThatASmallCommandCreatesIsStaged(String commands) {
    replica.start(commands.split(";", -1));
    replica.releaseAll();
    assertThat(replica.log)
        .map(entry -> entry.payload().length)
        .allMatch(length -> length < 2 * ChunkedValue.CHUNK_BYTES);
    assertThat(replica.call("GETRANGE {t}a 8388606 -1")).isEqualTo("\0x");
    assertThat(replica.countRows(RowFamily.CHUNK)).isEqualTo(64);
  }

  @Test
  void longTransactionWithAKeylessCommandDoesNotBlockOtherWrites() {
    assertDoesNotBlockOtherWrites("DBSIZE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"KEYS *", "SCAN 0", "RANDOMKEY"})
  void longTransactionThatListsKeysDoesNotBlockOtherWrites(String keylessCommand) {
    assertDoesNotBlockOtherWrites(keylessCommand);
  }

  @Test
  void longTransactionThatListsKeysDoesNotBlockTheCreationOfKeys() {
    startLongTransaction("KEYS *", "INCR {t}a");
    finishAttemptAfter("SET b 1");

    SteppedConnection other = replica.start("INCR c");
    replica.advanceTime(SteppedReplica.MAX_QUEUE_DELAY);

    assertThat(other.getReplies()).containsExactly("1");
  }

  @Test
  @ExpectedToFail(
      value =
          "The lock on the set of keys ends after 100 ms, and each new key repeats the transaction",
      withExceptions = AssertionError.class)
  void longTransactionThatListsKeysCompletesWhileKeysAreCreated() {
    SteppedConnection connection = startLongTransaction("KEYS *", "INCR {t}a");

    for (int attempt = 0; attempt < 10 && connection.getReplies().isEmpty(); attempt++) {
      List<Runnable> results = replica.runWorkersAndWithholdResults();
      replica.start("SET new" + attempt + " 1");
      replica.advanceTime(Duration.ofMillis(200));
      replica.deliverResults(results);
    }

    assertThat(connection.getReplies()).singleElement().asString().doesNotContain("NOTAPPLIED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET {t}a 5", "SET b1 1", "DEL b", "SET hash 1", "PEXPIRE b 100000"})
  void writeThatAffectsAListingRepeatsItsTransactionAndThenWaits(String write) {
    replica.start("SET b 1", "HSET hash field 1", "SET c 1");
    SteppedConnection connection = startLongTransaction("KEYS new", "INCR {t}a");
    finishAttemptAfter(write);
    assertThat(connection.getReplies()).isEmpty();

    SteppedConnection other = replica.start("INCR c", "MSET c 7 c{c} 1");
    SteppedConnection creator = replica.start("SET new 1");
    assertThat(creator.getReplies()).isEmpty();
    assertThat(replica.call("GET c")).isEqualTo("2");
    replica.releaseAll();

    assertThat(connection.getReplies()).singleElement().asString().contains("1000 [] ");
    assertThat(other.getReplies()).containsExactly("2", "OK");
    assertThat(creator.getReplies()).containsExactly("OK");
  }

  @Test
  void longTransactionThatFlushesDeletesTheKeysOfTheWritesBeforeItsMerge() {
    SteppedConnection connection = startLongTransaction("FLUSHALL", "INCR {t}a");
    finishAttemptAfter("SET {t}b 1");

    finishAttemptAfter("SET b 1", "HSET c field 1", "SET d 1 PX 100000");

    assertThat(connection.getReplies()).singleElement().asString().endsWith(" OK 1]");
    assertThat(replica.start("KEYS *", "DBSIZE").getReplies()).containsExactly("[{t}a]", "1");
  }

  @Test
  void flushOfAnEmptySnapshotDeletesTheKeysOfTheWritesBeforeItsMerge() {
    replica.call("FLUSHALL");
    List<String> commands = new ArrayList<>(List.of("FLUSHALL", "SET {t}long " + "x".repeat(1000)));
    commands.addAll(Collections.nCopies(9, LONG_STEP));
    SteppedConnection connection = replica.connect().sendTransaction(commands);
    replica.runUntilIdle();

    finishAttemptAfter("SET b 1");

    assertThat(connection.getReplies()).hasSize(1);
    assertThat(replica.start("KEYS *", "DBSIZE").getReplies()).containsExactly("[{t}long]", "1");
  }

  @Test
  void keyCountsIncludeTheChangesToOtherSlotsBeforeTheMerge() {
    List<String> commands = new ArrayList<>(List.of("DBSIZE", "INCR {t}a", "DBSIZE"));
    commands.addAll(Collections.nCopies(9, LONG_STEP));
    SteppedConnection connection = replica.connect().sendTransaction(commands);
    replica.runUntilIdle();

    finishAttemptAfter("SET b 1", "SET c 1");

    assertThat(connection.getReplies()).containsExactly("[3 1 4" + " 1000".repeat(9) + "]");
    assertThat(replica.call("DBSIZE")).isEqualTo("4");
  }

  /** The second repeat runs 20 ms ahead, and the next entry is 50 ms later. */
  @Test
  void repeatAfterAnExpiryTakesEffectAtTheTimeAtWhichItRan() {
    replica.start("SET {t}a 1 PX 10", "SET {t}b 1 PX 25", "SET {t}c 1 PX 35");
    SteppedConnection connection =
        replica.start(
            LONG_TXN + " DO 2 GET {t}a DO 2 GET {t}b DO 2 PTTL {t}c DO 2 INCR {t}d", "GETDEL {t}c");
    finishAttemptAfter("SET {t}e 1");
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    replica.advanceTime(Duration.ofMillis(10));
    replica.start("SET other 1"); // Advances the logged clock.
    replica.deliverResults(results);
    replica.releaseAll();
    assertThat(connection.getReplies()).isEmpty();
    assertThat(replica.call("MGET {t}b {t}d")).isEqualTo("[1 nil]");

    replica.loop.advanceTime(Duration.ofMillis(50));
    replica.runUntilIdle();

    assertThat(connection.getReplies()).containsExactly("[1 [1000 nil nil 5 1]]", "nil");
  }

  @Test
  void smallWriteDoesNotWaitForTheApplyOfALargeMset() {
    replica.start(createLargeMset("a"));
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    replica.isApplyHeld = true;
    replica.deliverResults(results);

    assertThat(replica.start("INCR b").getReplies()).containsExactly("1");
  }

  @Test
  void largeMergeWaitsForTheApplyOfAnotherWhileSmallWritesPass() {
    List<SteppedConnection> connections =
        List.of(replica.start(createLargeMset("a")), replica.start(createLargeMset("b")));
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    replica.isApplyHeld = true;
    replica.deliverResults(results);

    assertThat(replica.start("INCR c").getReplies()).containsExactly("1");
    replica.advanceTime(SteppedReplica.MAX_QUEUE_DELAY);
    assertThat(connections).flatMap(SteppedConnection::getReplies).containsExactly("OK");

    replica.releaseAll();
    assertThat(connections).flatMap(SteppedConnection::getReplies).containsExactly("OK", "OK");
  }

  @Test
  @ExpectedToFail(
      value = "A read waits until every committed entry is applied",
      withExceptions = AssertionError.class)
  void smallReadDoesNotWaitForTheApplyOfALargeMset() {
    replica.start(createLargeMset("a"));
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    replica.isApplyHeld = true;
    replica.deliverResults(results);

    assertThat(replica.start("GET b").getReplies()).containsExactly("nil");
  }

  private static String createLargeMset(String tag) {
    return "MSET"
        + String.join(
            "", SchedulingTest.createCommands(65_000, index -> " {" + tag + "}" + index + " v"));
  }

  private SteppedConnection startLongTransaction(String... lastCommands) {
    List<String> commands = new ArrayList<>(Collections.nCopies(9, LONG_STEP));
    Collections.addAll(commands, lastCommands);
    SteppedConnection connection = replica.connect().sendTransaction(commands);
    replica.runUntilIdle();
    return connection;
  }

  private void assertDoesNotBlockOtherWrites(String keylessCommand) {
    startLongTransaction(keylessCommand, "INCR {t}a");
    finishAttemptAfter("SET b 1");

    SteppedConnection other = replica.start("INCR b");
    replica.advanceTime(SteppedReplica.MAX_QUEUE_DELAY);

    assertThat(other.getReplies()).containsExactly("2");
  }

  @Test
  void thirdRequestOfUnlimitedWorkIsNotRefused() {
    replica.start(UNLIMITED_TXN);
    replica.start(UNLIMITED_TXN);
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    SteppedConnection third = replica.start(UNLIMITED_TXN + " DO 2 INCR {t}a");
    replica.releaseAll();

    replica.advanceTime(SteppedReplica.MAX_QUEUE_DELAY);
    replica.deliverResults(results);

    assertThat(third.getReplies()).singleElement().asString().endsWith(" 1]]");
  }

  @Test
  void thirdRequestOfUnlimitedWorkWaitsWithoutItsStagedValue() {
    String value = "v".repeat(2 * ChunkedValue.CHUNK_BYTES);
    replica.start(UNLIMITED_TXN);
    replica.start(UNLIMITED_TXN);
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    List<String> commands = new ArrayList<>(Collections.nCopies(70, LONG_STEP));
    commands.add("SET {t}a " + value);
    SteppedConnection third = replica.connect().sendTransaction(commands);
    replica.releaseAll();

    assertThat(third.getReplies()).isEmpty();
    assertThat(replica.call("SET b " + value)).isEqualTo("OK");
    replica.advanceTime(SteppedReplica.MAX_QUEUE_DELAY);
    replica.deliverResults(results);

    assertThat(third.getReplies()).singleElement().asString().endsWith(" OK]");
    assertThat(replica.call("GET {t}a")).isEqualTo(value);
    assertThat(replica.countRows(RowFamily.CHUNK)).isEqualTo(4);
    assertThat(replica.log)
        .map(entry -> entry.payload().length)
        .allMatch(length -> length < value.length());
  }

  @Test
  void transactionCompletesAlthoughOneOfItsKeysExpiresInEachAttempt() {
    int keyCount = 200;
    replica.start(
        SchedulingTest.createCommands(
            keyCount, index -> "SET {t}" + index + " v PX " + (index + 1)));
    String reads =
        String.join("", SchedulingTest.createCommands(keyCount, index -> " DO 2 GET {t}" + index));
    SteppedConnection connection = replica.start(LONG_TXN + reads + " DO 2 INCR {t}a");

    while (connection.getReplies().isEmpty()) {
      List<Runnable> results =
          replica.hasWorkerTasks() ? replica.runWorkersAndWithholdResults() : List.of();
      replica.advanceTime(Duration.ofMillis(1));
      replica.deliverResults(results);
    }

    assertThat(connection.getReplies()).singleElement().asString().endsWith(" 1]]");
  }

  /** Lets the held attempt read its snapshot, and runs {@code commands} before its merge. */
  private void finishAttemptAfter(String... commands) {
    List<Runnable> results = replica.runWorkersAndWithholdResults();
    assertThat(replica.start(commands).getReplies()).hasSameSizeAs(commands);
    replica.deliverResults(results);
  }

  private static Request createWatch(WatchSet watchSet, String key) {
    byte[][] words = TestConnection.splitWords("WATCH " + key);
    return Request.watch(watchSet, words, HashSlots.computeSlot(words[1]));
  }

  private static Request createExec(@Nullable WatchSet watchSet, String... commands) {
    return Request.exec(Stream.of(commands).map(TestConnection::parseRequest).toList(), watchSet);
  }
}
