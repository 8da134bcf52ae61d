package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** Drives a shedder with a model of a connection, in steps of one millisecond. */
class LoadShedderTest {
  private static final int CAPACITY = 65_536;
  private static final int ANSWERS_PER_MILLI = 20;

  private final LoadShedder shedder = new LoadShedder(CAPACITY, 0);
  private long nowMillis;
  private int pendingCount;
  private long answeredCount;
  private long refusedCount;

  @Test
  void boundsTheDelayInOverloadAndKeepsTheThroughput() {
    runLoad(4_000, () -> 2 * ANSWERS_PER_MILLI, ANSWERS_PER_MILLI);

    assertThat(pendingCount / ANSWERS_PER_MILLI).as("delay in ms").isBetween(50, 110);
    assertThat(answeredCount).isEqualTo(4_000L * ANSWERS_PER_MILLI);
    assertThat(shedder.tryAdmit(CAPACITY - 1, true)).as("a retry").isTrue();
  }

  @Test
  void keepsTheThroughputWhenEachPassOfTheThreadIsSlow() {
    int passMillis = 200;
    int passCount = 50;
    for (int pass = 0; pass < passCount; pass++) {
      runPass(passMillis, 2 * passMillis * ANSWERS_PER_MILLI, passMillis * ANSWERS_PER_MILLI);
    }

    assertThat(answeredCount).isEqualTo((long) passCount * passMillis * ANSWERS_PER_MILLI);
  }

  @Test
  void stopsSheddingWhenTheOverloadEnds() {
    runLoad(4_000, () -> 2 * ANSWERS_PER_MILLI, ANSWERS_PER_MILLI);
    assertThat(shedder.isShedding()).isTrue();

    runLoad(1_500, () -> ANSWERS_PER_MILLI / 2, ANSWERS_PER_MILLI);

    assertThat(shedder.isShedding()).isFalse();
  }

  @Test
  void admitsABurstUpToTheCapacity() {
    runLoad(1, () -> CAPACITY + 1, ANSWERS_PER_MILLI);
    runLoad(8_000, () -> ANSWERS_PER_MILLI / 2, ANSWERS_PER_MILLI);

    assertThat(refusedCount).isEqualTo(1);
  }

  @Test
  void admitsCallsDuringAndAfterAStall() {
    runLoad(3_000, () -> ANSWERS_PER_MILLI / 2, 0);
    runLoad(4_000, () -> ANSWERS_PER_MILLI / 2, ANSWERS_PER_MILLI);

    assertThat(refusedCount).isZero();
  }

  @Test
  void admitsEveryCallOfAClosedLoop() {
    runLoad(4_000, () -> 30_000 - pendingCount, ANSWERS_PER_MILLI);

    assertThat(refusedCount).isZero();
  }

  private void runLoad(int durationMillis, IntSupplier callsPerMilli, int answersPerMilli) {
    for (int step = 0; step < durationMillis; step++) {
      runPass(1, callsPerMilli.getAsInt(), answersPerMilli);
    }
  }

  private void runPass(int durationMillis, int callCount, int maxAnswerCount) {
    for (int call = 0; call < callCount; call++) {
      if (shedder.tryAdmit(pendingCount, false)) {
        pendingCount++;
      } else {
        refusedCount++;
      }
    }
    int answerCount = Math.min(pendingCount, maxAnswerCount);
    pendingCount -= answerCount;
    answeredCount += answerCount;
    nowMillis += durationMillis;
    shedder.updateLimit(TimeUnit.MILLISECONDS.toNanos(nowMillis));
  }
}
