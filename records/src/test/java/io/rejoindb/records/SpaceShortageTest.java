package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void forgottenReplyIsDroppedButItsPopDoesNotRunAgain() {
    assertThat(replica.call("RJ.ONCE queue token LPOP queue")).contains(JOB);

    assertThat(replica.call("RJ.FORGET queue token unknown")).isEqualTo("OK");

    assertThat(replica.call("RJ.ONCE queue token LPOP queue")).contains("reply forgotten");
    assertThat(replica.call("LLEN queue")).isEqualTo(Integer.toString(JOB_COUNT - 1));
  }

  @Test
  void batchEndsBeforeAStepThatMayAddData() {
    assertThat(replica.call("RJ.ONCE queue t RJ.BATCH queue DO 2 DEL queue DO 3 SET queue 1"))
        .isEqualTo("[1]");
    assertThat(replica.call("RJ.ONCE queue u RJ.BATCH queue DO 3 SET queue 1 DO 2 DEL queue"))
        .contains("short of disk space");
  }

  @Test
  void batchExecutesTheDeletionBeforeARead() {
    assertThat(replica.call("RJ.ONCE queue token RJ.BATCH queue DO 2 DEL queue DO 2 LLEN queue"))
        .isIn("[1]", "[1 0]");
  }
}
