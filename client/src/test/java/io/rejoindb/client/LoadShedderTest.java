package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives a shedder with a model of two connections. Rates are calls per millisecond. */
class LoadShedderTest {
  private static final int CAPACITY = 65_536;
  private static final int TOP_RATE = 20;

  private final ConnectionModel reads = new ConnectionModel(TrafficClass.READ);
  private final ConnectionModel writes = new ConnectionModel(TrafficClass.WRITE);
  private LoadShedder shedder = createShedder(/* hasLargeCalls= */ false);
  private long nowMillis = 10_000;

  @ParameterizedTest
  @CsvSource({"200, 500, 10", "20, 500, 40", "1, 2000, 40"})
  void boundsTheDelayInOverloadAndKeepsTheThroughput(
      int topRate, int maxDetectionMillis, long expectedDelayMillis) {
    reads.answerRate = topRate;
    runLoad(maxDetectionMillis, () -> reads.submitCalls(2 * topRate));
    assertThat(reads.refusedCount).isPositive();

    runLoad(6_000 - maxDetectionMillis, () -> reads.submitCalls(2 * topRate));

    assertThat(reads.lastLatencyMillis)
        .isBetween(expectedDelayMillis / 2, expectedDelayMillis * 3 / 2);
    assertThat(reads.answeredCount).isEqualTo(6_000L * topRate);
  }

  @Test
  void detectsAnOverloadWhoseAnswersComeInBatches() {
    runLoad(
        2_000,
        () -> {
          reads.answerRate = nowMillis / 125 % 3 == 0 ? 2 * TOP_RATE : TOP_RATE / 2;
          reads.submitCalls(2 * TOP_RATE);
        });

    assertThat(reads.refusedCount).isPositive();
  }

  @Test
  void shedsWhileAnswersComeInRareBatches() {
    runLoad(
        10_300,
        () -> {
          reads.answerRate = nowMillis % 1_500 < 200 ? 4 : 0;
          reads.submitCalls(1);
        });
    reads.resetCounts();

    runLoad(1_500, () -> reads.submitCalls(1));

    assertThat(reads.refusedCount).isEqualTo(1_500);
  }

  @Test
  void detectsARecurringOverloadSooner() {
    reads.answerRate = 1;
    runLoad(5_000, () -> reads.submitCalls(2));
    runLoad(1_500, () -> {});
    assertThat(shedder.isShedding()).isFalse();

    runLoad(500, () -> reads.submitCalls(2));

    assertThat(shedder.isShedding()).isTrue();
  }

  @Test
  void keepsTheThroughputOverASlowNetwork() {
    reads.roundTripMillis = 150;
    runLoad(1_000, () -> reads.submitCalls(1));
    overloadReads(2_000);
    reads.resetCounts();

    overloadReads(6_000);

    assertThat(reads.answeredCount).isEqualTo(6_000L * TOP_RATE);
    assertThat(reads.lastLatencyMillis).isLessThan(400);
  }

  @Test
  void admitsABurstAgainAfterTheOverload() {
    overloadReads(4_000);
    runLoad(1_500, () -> reads.submitCalls(TOP_RATE / 2));
    reads.resetCounts();

    reads.submitCalls(CAPACITY);

    assertThat(reads.refusedCount).isZero();
  }

  @Test
  void stopsSheddingWhenItsOwnLimitCausesTheRefusals() {
    overloadReads(2_000);
    reads.roundTripMillis = 300;
    runLoad(2_000, () -> reads.submitCalls(TOP_RATE / 2));
    reads.resetCounts();

    runLoad(4_000, () -> reads.submitCalls(TOP_RATE / 2));

    assertThat(reads.refusedCount).isZero();
  }

  /** The backlog looks the same if the client's own machine is too slow. */
  @Test
  void refusalNamesEveryPossibleCause() {
    overloadReads(2_000);

    assertThat(shedder.recordRefusal(TrafficClass.READ))
        .contains("the leader", "the network", "this client's machine");
  }

  @Test
  void overloadOfReadsRefusesNoWrite() {
    runLoad(
        4_000,
        () -> {
          reads.submitCalls(2 * TOP_RATE);
          writes.submitCalls(TOP_RATE / 2);
        });

    assertThat(reads.refusedCount).isPositive();
    assertThat(writes.refusedCount).isZero();
  }

  @Test
  void overloadedClassesShareOneLimit() {
    runLoad(
        4_000,
        () -> {
          reads.submitCalls(2 * TOP_RATE);
          writes.submitCalls(2 * TOP_RATE);
        },
        () -> reads.refusedCount > 0 && writes.refusedCount > 0);
    runLoad(1_000, () -> {}, () -> reads.getPendingCount() + writes.getPendingCount() == 0);

    writes.submitCalls(CAPACITY);

    assertThat(writes.getPendingCount()).isBetween(2 * TOP_RATE * 20, 2 * TOP_RATE * 60);
    assertThat(shedder.tryAdmit(TrafficClass.READ)).isFalse();
  }

  /** Other clients' backlog delays every call by 1 s, and writes are answered far more slowly. */
  @Test
  void boundsTheDelayOfWritesAtALeaderThatWasAlreadyOverloaded() {
    reads.roundTripMillis = 1_000;
    writes.roundTripMillis = 1_000;
    writes.answerRate = 1;

    runLoad(
        60_000,
        () -> {
          reads.submitCalls(2 * TOP_RATE);
          writes.submitCalls(TOP_RATE / 2);
        });

    assertThat(writes.lastLatencyMillis).isLessThan(3_000);
    assertThat(writes.answeredCount).isGreaterThan(55_000);
  }

  /** The rate is below the top, so the backlog of the outage shrinks, but only slowly. */
  @Test
  void backlogOfAnOutageIsShedOnceItFailsACall() {
    writes.answerRate = 0;
    runLoad(3_000, () -> writes.submitCalls(TOP_RATE - 1));
    writes.answerRate = TOP_RATE;
    runLoad(500, () -> writes.submitCalls(TOP_RATE - 1));

    shedder.recordMissedDeadline(TrafficClass.WRITE);
    runLoad(5_000, () -> writes.submitCalls(TOP_RATE - 1));

    assertThat(writes.lastLatencyMillis).isLessThan(2_000);
    assertThat(writes.answeredCount).isEqualTo(5_500L * TOP_RATE);
  }

  /** The closed loop's latency is 500 ms, and the missed deadlines are those of short timeouts. */
  @ParameterizedTest
  @CsvSource({"1, false", "1000, true"})
  void missedDeadlinesStartTheSheddingOnlyIfTheyAreFrequent(int missedCount, boolean isShed) {
    Runnable closedLoop = () -> writes.submitCalls(500 * TOP_RATE - writes.getPendingCount());
    runLoad(2_000, closedLoop);

    recordMissedWrites(missedCount);
    runLoad(500, closedLoop);

    assertThat(shedder.isShedding()).isEqualTo(isShed);
  }

  /** The pending writes are retried after refusals, and delay no other. */
  @Test
  void missedDeadlinesStartNoSheddingWhileOtherCallsAreAnsweredPromptly() {
    for (int count = 0; count < 2_000; count++) {
      assertThat(shedder.tryAdmit(TrafficClass.WRITE)).isTrue();
    }
    runLoad(2_000, () -> writes.submitCalls(1));

    recordMissedWrites(1_000);
    runLoad(500, () -> writes.submitCalls(1));

    assertThat(writes.refusedCount).isZero();
  }

  private void recordMissedWrites(int missedCount) {
    for (int count = 0; count < missedCount; count++) {
      shedder.recordMissedDeadline(TrafficClass.WRITE);
    }
  }

  @Test
  void mildOverloadIsShedBeforeCallsTimeOut() {
    runLoad(20_000, () -> reads.submitCalls(TOP_RATE * 5 / 4));

    assertThat(reads.lastLatencyMillis).isLessThan(100);
  }

  @Test
  void admitsABurstUpToTheCapacity() {
    reads.submitCalls(CAPACITY + 1);
    runLoad(1, () -> {});
    runLoad(8_000, () -> reads.submitCalls(TOP_RATE / 2));

    assertThat(reads.refusedCount).isOne();
  }

  @Test
  void admitsCallsDuringAndAfterAStall() {
    reads.answerRate = 0;
    runLoad(3_000, () -> reads.submitCalls(TOP_RATE / 2));
    reads.answerRate = TOP_RATE;
    runLoad(4_000, () -> reads.submitCalls(TOP_RATE / 2));

    assertThat(reads.refusedCount).isZero();
  }

  @Test
  void admitsCallsWhileANewLeaderWarmsUp() {
    shedder.onLeaderChanged(TimeUnit.MILLISECONDS.toNanos(nowMillis));

    overloadReads(2_500);
    assertThat(reads.refusedCount).isZero();

    overloadReads(700);
    assertThat(reads.refusedCount).isPositive();
  }

  /** On a saturated machine, the JIT takes that long. No call would wait for over 2 s. */
  @Test
  void admitsCallsWhileANewLeaderWarmsUpForEightSeconds() {
    shedder.onLeaderChanged(TimeUnit.MILLISECONDS.toNanos(nowMillis));
    reads.answerRate = 8;
    runLoad(8_000, () -> reads.submitCalls(TOP_RATE / 2));
    reads.answerRate = TOP_RATE;
    runLoad(4_000, () -> reads.submitCalls(TOP_RATE / 2));

    assertThat(reads.refusedCount).isZero();
  }

  @Test
  void admitsEveryCallOfAClosedLoop() {
    runLoad(4_000, () -> reads.submitCalls(30_000 - reads.getPendingCount()));

    assertThat(reads.refusedCount).isZero();
  }

  @Test
  void admitsAClosedLoopWhoseCallsAccumulateOnASlowConnection() {
    writes.answerRate = 1;
    long startMillis = nowMillis;

    runLoad(
        8_000,
        () -> {
          int concurrency = (int) Math.min(30_000, 150 * (nowMillis - startMillis));
          int idleCount = concurrency - reads.getPendingCount() - writes.getPendingCount();
          writes.submitCalls(idleCount / 4);
          reads.submitCalls(idleCount - idleCount / 4);
        });

    assertThat(reads.refusedCount + writes.refusedCount).isZero();
  }

  @Test
  void detectsAnExcessAboveTheCapacitySooner() {
    reads.answerRate = 600;

    runLoad(260, () -> reads.submitCalls(1_200));

    assertThat(shedder.isShedding()).isTrue();
  }

  @Test
  void admitsABatchOfLargeCallsThatTakesSecondsToSubmit() {
    shedder = createShedder(/* hasLargeCalls= */ true);
    writes.answerRate = 1;

    runLoad(4_000, () -> writes.submitCalls(2));

    assertThat(writes.refusedCount).isZero();
  }

  private static LoadShedder createShedder(boolean hasLargeCalls) {
    return new LoadShedder(CAPACITY, hasLargeCalls, new LongAdder(), 0);
  }

  private void overloadReads(int durationMillis) {
    runLoad(durationMillis, () -> reads.submitCalls(2 * TOP_RATE));
  }

  private void runLoad(int durationMillis, Runnable submitCalls) {
    runLoad(durationMillis, submitCalls, () -> false);
  }

  private void runLoad(int maxDurationMillis, Runnable submitCalls, BooleanSupplier isDone) {
    for (int step = 0; step < maxDurationMillis && !isDone.getAsBoolean(); step++) {
      submitCalls.run();
      nowMillis++;
      List.of(reads, writes).forEach(ConnectionModel::answerCalls);
      shedder.updateLimit(TimeUnit.MILLISECONDS.toNanos(nowMillis));
    }
  }

  /** Answers in order, at a limited rate, and no call sooner than a round trip. */
  private final class ConnectionModel {
    private final TrafficClass trafficClass;
    private final ArrayDeque<Long> startTimesMillis = new ArrayDeque<>();
    int answerRate = TOP_RATE;
    int roundTripMillis = 1;
    long answeredCount;
    long refusedCount;
    long lastLatencyMillis;

    ConnectionModel(TrafficClass trafficClass) {
      this.trafficClass = trafficClass;
    }

    int getPendingCount() {
      return startTimesMillis.size();
    }

    void resetCounts() {
      answeredCount = 0;
      refusedCount = 0;
    }

    void submitCalls(int callCount) {
      for (int call = 0; call < callCount; call++) {
        if (shedder.tryAdmit(trafficClass)) {
          startTimesMillis.add(nowMillis);
        } else {
          shedder.recordRefusal(trafficClass);
          refusedCount++;
        }
      }
    }

    void answerCalls() {
      for (int call = 0; call < answerRate && hasDueCall(); call++) {
        lastLatencyMillis = nowMillis - startTimesMillis.remove();
        Backlog backlog = shedder.getBacklog(trafficClass);
        backlog.recordAnswer(TimeUnit.MILLISECONDS.toNanos(lastLatencyMillis));
        backlog.removeCall();
        answeredCount++;
      }
    }

    private boolean hasDueCall() {
      return !startTimesMillis.isEmpty()
          && nowMillis - startTimesMillis.element() >= roundTripMillis;
    }
  }
}
