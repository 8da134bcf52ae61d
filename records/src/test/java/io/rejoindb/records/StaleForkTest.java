package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.keyspace.KeyspaceFork;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.hash.HashType;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What changes between the opening of a fork and its end, apart from its records. */
class StaleForkTest {
  /** Executes every request in a fork. */
  private final SteppedReplica replica = new SteppedReplica(1, 0);

  @Test
  void aWriteThatWasRefusedMeanwhileIsNotMerged() {
    SteppedConnection connection = new SteppedConnection(replica, new MemoryBudget(1 << 20));
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    connection.send("SET key value");
    replica.runUntilIdle();
    List<Runnable> results = replica.runWorkersAndWithholdResults();

    connection.sequence.endRefusal();
    replica.deliverResults(results);

    assertThat(replica.call("GET key")).isEqualTo("nil");
  }

  @Test
  void aForkFromBeforeACorrectionOfTheClockIsRepeated() {
    replica.clockSkewMillis = Duration.ofHours(1).toMillis();
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    replica.start("SET key value EX 10");
    List<Runnable> results = replica.runWorkersAndWithholdResults();

    replica.clockSkewMillis = 0;
    replica.deliverResults(results);
    replica.releaseAll();

    assertThat(replica.call("TTL key")).isEqualTo("10");
  }

  @Test
  void aForkThatOnlyReadsUsesTheClockOfItsSnapshot() {
    SteppedReplica leader = new SteppedReplica(1, 5_000);
    leader.clockSkewMillis = Duration.ofHours(1).toMillis();
    leader.heldPools.add(Workers.Pool.LONG_WRITES);
    SteppedConnection reader =
        leader.start("RJ.TXN {a}" + " IF {a}other MISSING".repeat(20) + " DO 2 RJ.RANGE {a}");

    leader.clockSkewMillis = 0;
    leader.call("SET {a}key value EX 10");
    leader.releaseAll();

    assertThat(reader.getReplies()).singleElement().asString().contains("value");
  }

  @Test
  void aDryRunTakesNoIdOfAValueThatWasStoredSinceItsStart() {
    SteppedReplica leader = new SteppedReplica();
    leader.heldPools.add(Workers.Pool.SHORT_READS);
    leader.missRate = 1;
    SteppedConnection fetching =
        leader.start("SETRANGE {a}own 140000 x", "DEL {a}own", "GETRANGE {a}other 140000 140000");

    leader.missRate = 0;
    leader.call("SETRANGE {a}other 140000 y");
    leader.releaseAll();

    assertThat(fetching.getReplies()).containsExactly("140001", "1", "y");
  }

  @Test
  void aForkPastItsReservedVersionsTakesNoIdOfItsSnapshot() {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    KeyspaceFork fork = group.keyspace.getForks().openFork(new BitSet(), 1, false);
    String value = "v".repeat(3_000);
    group.call("HSET {a}other foreign " + value);
    KeyspaceWriter forkWriter = fork.openWriter(group.openSnapshot());
    MemoryGroup.executeCommand(forkWriter, TestConnection.splitWords("SET {a}first 1"));
    MemoryGroup.executeCommand(forkWriter, TestConnection.splitWords("HSET {a}own field " + value));

    assertThat(
            HashType.INSTANCE.openReader(forkWriter, "{a}own".getBytes(US_ASCII)).readAllElements())
        .hasSize(1);
    assertThat(group.keyspace.getForks().tryMergeFork(fork)).isFalse();
  }

  @Test
  void aLockDoesNotBlockTheSweepThatACorrectionOfTheClockWaitsFor() {
    SteppedReplica leader = new SteppedReplica();
    leader.clockSkewMillis = Duration.ofHours(1).toMillis();
    leader.start("SET {a}long " + "x".repeat(1000), "SET {a}expiring 1 PX 100");
    leader.heldPools.add(Workers.Pool.LONG_WRITES);
    SteppedConnection holder =
        leader.start("RJ.TXN {a} DO 4 LCS {a}long {a}long LEN DO 2 INCR {a}n");
    List<Runnable> results = leader.runWorkersAndWithholdResults();
    leader.call("INCR {a}n");
    leader.deliverResults(results);
    leader.advanceTime(Duration.ofMillis(200));
    leader.clockSkewMillis = 0;
    leader.releaseAll();

    assertThat(leader.call("SET b 1")).isEqualTo("OK");
    assertThat(holder.getReplies()).containsExactly("[1 [1000 2]]");
  }

  @Test
  void admittedForksDoNotBlockTheSweepThatACorrectionOfTheClockWaitsFor() {
    replica.clockSkewMillis = Duration.ofHours(1).toMillis();
    replica.call("SET expiring 1 PX 100");
    replica.heldPools.add(Workers.Pool.LONG_WRITES);
    List.of("SET a 1", "SET b 1", "SET c 1").forEach(replica::start);
    replica.advanceTime(Duration.ofMillis(200));
    replica.clockSkewMillis = 0;
    replica.releaseAll();

    assertThat(replica.call("DBSIZE")).isEqualTo("3");
    assertThat(replica.call("SET d 1")).isEqualTo("OK");
  }
}
