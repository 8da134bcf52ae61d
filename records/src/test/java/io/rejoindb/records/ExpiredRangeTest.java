package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.execution.session.Workers;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small requests beside a range over keys that have expired, but are not deleted yet. */
class ExpiredRangeTest {
  private static final String RANGE = "RJ.RANGE {t} LIMIT 1";

  private final SteppedReplica replica = new SteppedReplica();

  @BeforeEach
  void expireKeysAndHoldLongReads() {
    replica.start(SchedulingTest.createCommands(20_000, index -> "SET {t}" + index + " v PX 1"));
    replica.advanceTime(Duration.ofMillis(2));
    replica.heldPools.add(Workers.Pool.LONG_READS);
  }

  @Test
  void rangeDoesNotBlockOtherConnections() {
    SteppedConnection connection = replica.start(RANGE);

    assertThat(replica.call("INCR {t}a")).isEqualTo("1");
    assertThat(replica.call("GET {t}a")).isEqualTo("1");
    assertThat(connection.getReplies()).isEmpty();
  }

  @Test
  void firstPageHasTheLiveKeyBehindTheExpiredOnes() {
    replica.call("SET {t}live v");
    SteppedConnection connection = replica.start(RANGE);

    replica.releaseAll();

    assertThat(connection.getReplies()).singleElement().asString().contains("{t}live");
  }

  @Test
  @ExpectedToFail(
      value = "A page passes every expired key before its first live one",
      withExceptions = AssertionError.class)
  void rangeDoesNotDelayALaterReadOfItsConnection() {
    assertThat(replica.start(RANGE, "GET a").getReplies()).hasSize(2);
  }
}
