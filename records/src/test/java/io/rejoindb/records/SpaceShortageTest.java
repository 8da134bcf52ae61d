package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a router sends to a group that is below its disk reserve. */
class SpaceShortageTest {
  private static final int JOB_COUNT = 20;
  private static final String JOB = "j".repeat(10_000);

  private final SteppedReplica replica = new SteppedReplica();

  @BeforeEach
  void fillQueue() {
    IntStream.range(0, JOB_COUNT).forEach(_ -> replica.call("RPUSH queue " + JOB));
    replica.spaceShortage = "no space";
  }

  @Test
  void deletionWithATokenIsExecuted() {
    assertThat(replica.call("RJ.ONCE queue token DEL queue")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "Each token stores a copy of the value that its pop has removed",
      withExceptions = AssertionError.class)
  void popsWithTokensDoNotWriteTheQueueIntoTheReserve() {
    int entryCount = replica.log.size();

    IntStream.range(0, JOB_COUNT)
        .forEach(number -> replica.call("RJ.ONCE queue token" + number + " LPOP queue"));

    assertThat(
            replica.log.stream().skip(entryCount).mapToInt(entry -> entry.payload().length).sum())
        .as("bytes written below the reserve")
        .isLessThan(JOB_COUNT * JOB.length() / 2);
  }

  @Test
  @ExpectedToFail(
      value = "A batch is refused as a whole if any of its commands may add data",
      withExceptions = AssertionError.class)
  void batchExecutesTheDeletionBeforeARead() {
    assertThat(replica.call("RJ.ONCE queue token RJ.BATCH queue DO 2 DEL queue DO 2 LLEN queue"))
        .isIn("[1]", "[1 0]");
  }
}
