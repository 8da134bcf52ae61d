package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.memory.MemoryBudget;
import io.rejoindb.records.serving.Workers;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What happens outside a fork's slots, and yet forbids its merge. */
class ForkMergeTest {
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
}
