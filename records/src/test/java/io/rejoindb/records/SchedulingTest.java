package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchedulingTest {
  private final SteppedReplica replica = new SteppedReplica();

  @Test
  void writesShareAnEntryOnASaturatedMachine() {
    replica.isCpuSaturated = true;
    replica.isCommitHeld = true;
    int entryCount = replica.log.size();
    List<SteppedConnection> connections =
        Stream.generate(() -> replica.start("INCR a")).limit(10).toList();

    replica.isCommitHeld = false;
    replica.runUntilIdle();

    assertThat(connections).flatMap(SteppedConnection::getReplies).hasSize(10).contains("10");
    assertThat(replica.log).hasSize(entryCount + 3);
  }

  @Test
  void cachedRequestsNeedNoWorker() {
    replica.submittedPools.clear();
    assertThat(replica.start("RJ.ONCE a token SET a 1 EX 100", "HSET b f 1", "GET a").getReplies())
        .containsExactly("OK", "1", "1");
    assertThat(replica.call("HGETALL b")).isEqualTo("{f 1}");
    assertThat(replica.submittedPools).isEmpty();
  }

  @Test
  void singleWritePassesTheBacklogsOfOtherConnections() {
    replica.isCommitHeld = true;
    for (int count = 0; count < 50; count++) {
      replica.start(createCommands(2000, _ -> "INCR a"));
    }
    SteppedConnection single = replica.start("INCR a");
    replica.releaseAll();
    // The entries that were proposed before it arrived hold about 10,000 of the 100,000.
    assertThat(Integer.parseInt(single.getReplies().getFirst())).isLessThan(12_000);
    assertThat(replica.call("GET a")).isEqualTo("100001");
  }

  @Test
  void smallWritePassesTheSingleLargeWritesOfManyConnections() {
    replica.isCommitHeld = true;
    for (int index = 0; index < 200; index++) {
      replica.start("SET k" + index + " " + "x".repeat(100_000));
    }
    SteppedConnection small = replica.start("SETNX k199 small");

    replica.releaseAll();
    assertThat(small.getReplies()).containsExactly("1");
  }

  @Test
  void oneConnectionLeavesRoomInTheLogForOthers() {
    replica.isApplyHeld = true;
    String value = "x".repeat(100_000);
    SteppedConnection bulk =
        replica.start(createCommands(200, index -> "SET k" + index + " " + value));
    assertThat(bulk.getReplies()).hasSizeBetween(1, 50);
    assertThat(replica.call("INCR a")).isEqualTo("1");
    replica.releaseAll();
    assertThat(bulk.getReplies()).hasSize(200).containsOnly("OK");
  }

  @Test
  void refusesWritesThatGetNoTurnAndRecovers() {
    replica.isCommitHeld = true;
    SteppedConnection connection = replica.connect();
    for (int count = 0; count < 16; count++) {
      connection.send("INCR a");
      replica.runUntilIdle();
    }
    SteppedConnection overdue = replica.start("INCR a", "INCR a");
    replica.advanceTime(SteppedReplica.MAX_QUEUE_DELAY.minusMillis(50));
    connection.send("SET b 1");
    replica.runUntilIdle();
    assertThat(overdue.getReplies()).isEmpty();
    replica.advanceTime(Duration.ofMillis(50));
    assertThat(overdue.getReplies())
        .hasSize(2)
        .allMatch(reply -> reply.startsWith("NOTAPPLIED overload"));

    replica.releaseAll();
    assertThat(connection.getReplies()).endsWith("16", "OK");
    assertThat(replica.call("INCR a")).isEqualTo("17");
  }

  @Test
  void refusesLargeWritesInOverloadButNotSmallOnes() {
    String value = "x".repeat(1 << 20);
    replica.isCommitHeld = true;
    SteppedConnection staged = replica.start("SET a " + value);
    SteppedConnection refused = replica.start("SET b " + value);
    SteppedConnection small = replica.start("SET c 1");
    replica.advanceTime(SteppedReplica.MAX_QUEUE_DELAY);
    assertThat(refused.getReplies()).singleElement().asString().startsWith("NOTAPPLIED");

    replica.releaseAll();
    assertThat(staged.getReplies()).containsExactly("OK");
    assertThat(small.getReplies()).containsExactly("OK");
    assertThat(replica.call("SET b " + value)).isEqualTo("OK");
  }

  @Test
  void refusesAnOverdueBatchBehindAStartedRequest() {
    replica.isCommitHeld = true;
    SteppedConnection connection =
        replica.start("SET a " + "x".repeat(1 << 20), "INCR b").send("INCR b");
    replica.runUntilIdle();
    replica.advanceTime(SteppedReplica.MAX_QUEUE_DELAY);
    replica.releaseAll();
    assertThat(connection.getReplies())
        .map(reply -> reply.split(" ", 2)[0])
        .containsExactly("OK", "1", "NOTAPPLIED");
    assertThat(replica.call("GET b")).isEqualTo("1");
  }

  @Test
  void longReadEndsWhenTheStoreCloses() {
    replica.start(createCommands(10_000, index -> "SET {t}" + index + " v"));
    replica.missRate = 1;
    replica.heldPools.add(Workers.Pool.LONG_READS);
    SteppedConnection scan = replica.start("KEYS *9999");
    replica.countingStore.onSnapshotOpened = replica.store::close;

    replica.releaseAll();
    replica.advanceTime(Duration.ofSeconds(3)); // The rejected read waits for another leader.

    assertThat(scan.getReplies()).hasSize(1).doesNotContain("[{t}9999]");
  }

  @Test
  void longReadDoesNotHoldUpShortOnes() {
    replica.start(createCommands(10_000, index -> "SET {t}" + index + " v"));
    replica.missRate = 1;
    replica.heldPools.add(Workers.Pool.LONG_READS);
    SteppedConnection scan = replica.start("KEYS *9999");
    assertThat(scan.getReplies()).isEmpty();
    assertThat(replica.call("RJ.RANGE {t} LIMIT 1")).startsWith("[{t}0 ");
    replica.releaseAll();
    assertThat(scan.getReplies()).containsExactly("[{t}9999]");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01, 1})
  void massExpiryHasTwoBatchesUnappliedAtATime(double missRate) {
    replica.start(createCommands(5000, index -> "SET k" + index + " v PX 100"));
    replica.missRate = missRate;
    replica.isApplyHeld = true;
    int startIndex = replica.log.size();
    replica.advanceTime(Duration.ofMillis(200));
    assertThat(
            replica.log.stream().skip(startIndex).mapToInt(entry -> entry.payload().length).sum())
        .isBetween(32_000, 64_000);
    replica.releaseAll();
    assertThat(replica.call("DBSIZE")).isEqualTo("0");
    assertThat(replica.countRows(RowFamily.EXPIRY)).isZero();
  }

  @Test
  void refusesARequestThatWaitsTenSecondsForReplyMemory() {
    replica.call("SET a " + "v".repeat(1 << 20));
    MemoryBudget budget = new MemoryBudget(0);
    Reservation otherReplies = budget.openAccount(MemoryUse.REPLIES).createReservation();
    assertThat(otherReplies.resizeOrWait(16 << 20, () -> {})).as("holds the overcommit").isTrue();
    SteppedConnection connection =
        new SteppedConnection(replica, budget).send("RJ.ONCE a token SET a new GET");
    replica.runUntilIdle();

    replica.advanceTime(Duration.ofMillis(9999));
    connection.onProgress();
    assertThat(connection.getReplies()).isEmpty();
    replica.advanceTime(Duration.ofMillis(1));

    assertThat(connection.getReplies())
        .singleElement()
        .asString()
        .startsWith("NOTAPPLIED overload");
    assertThat(replica.call("STRLEN a")).isEqualTo("1048576");
    otherReplies.release();
    assertThat(otherReplies.resizeOrWait(16 << 20, () -> {})).as("no waiter is left").isTrue();
  }

  static String[] createCommands(int count, IntFunction<String> createCommand) {
    return IntStream.range(0, count).mapToObj(createCommand).toArray(String[]::new);
  }
}
