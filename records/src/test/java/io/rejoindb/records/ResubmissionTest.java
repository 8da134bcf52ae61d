package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.platform.memory.MemoryBudget;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests that the router gets back, and submits again. */
class ResubmissionTest {
  private final SteppedReplica replica = new SteppedReplica();
  private final SteppedConnection connection = new SteppedConnection(replica, new MemoryBudget(0));

  @Test
  void aConfirmedReadWaitsForAnEarlierOneThatWasRejected() {
    replica.start("SET {a}key old", "SET {a}expiring value PX 10");
    replica.advanceTime(Duration.ofMillis(10));
    replica.isCommitHeld = true;
    // The first read waits for an entry that logs the expiry, and the second is confirmed behind
    // it.
    connection.send("MGET {a}expiring {a}key");
    replica.runUntilIdle();
    connection.send("GET {a}key");
    replica.runUntilIdle();

    replica.restartSession();
    replica.releaseAll();
    replica.call("SET {a}key new");
    replica.advanceTime(Duration.ofMillis(1));

    List<String> replies = connection.getReplies();
    assertThat(replies).hasSize(2);
    assertThat(replies.getFirst()).contains(replies.getLast());
  }

  @Test
  void aLongWriteKeepsItsOvercommitBetweenAttempts() {
    replica.call("SET {a}source " + "x".repeat(1 << 20));

    connection.send("COPY {a}source {a}target");
    for (int stepCount = 0; stepCount < 300; stepCount++) {
      replica.runStep();
    }

    assertThat(connection.getReplies()).containsExactly("1");
  }
}
