package io.rejoindb.records;

import static io.rejoindb.records.SchedulingTest.createCommands;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.moves.MoveRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Moves the slot of the tag {@code t}, while one of the two groups has work in other slots. */
class MoveStarvationTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");
  private static final int EXPIRING_KEY_COUNT = 3000;

  private final SteppedCluster cluster =
      new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group source = cluster.groups.get(0);
  private final Group target = cluster.groups.get(1);

  @Test
  void moveFinishesBeforeTheBacklogOfItsTarget() {
    source.moveSlots(SteppedCluster.getSlotOfTag("u"), target);
    source.replica.start(
        createCommands(400, index -> "SET {t}" + index + " " + "v".repeat(10_000)));
    cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);
    target.replica.isCommitHeld = true;
    String[] writes = createCommands(2000, _ -> "INCR {u}");
    List<SteppedConnection> connections =
        Stream.generate(() -> target.replica.start(writes)).limit(100).toList();
    target.replica.isCommitHeld = false;
    cluster.isHeld = _ -> false;

    cluster.runUntil(this::isMoved);

    assertThat(connections.stream().mapToInt(connection -> connection.getReplies().size()).sum())
        .as("writes that were answered before the acquisition")
        .isLessThan(connections.size() * writes.length);
  }

  @Test
  void moveFinishesIfEachBatchTakesHalfASecond() {
    assertMoveFinishes(Duration.ofMillis(500));
  }

  @Test
  @ExpectedToFail(
      value = "A freeze needs a batch that the target takes within 1 s",
      withExceptions = AssertionError.class)
  void moveFinishesIfEachBatchTakesThreeSeconds() {
    assertMoveFinishes(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 1600})
  void slowBatchesRefuseNoRequest(int batchMillis) {
    assertThat(moveWithSlowBatches(_ -> Duration.ofMillis(batchMillis)))
        .allMatch(MoveStarvationTest::isServedOrRedirected);
  }

  @Test
  void freezeEndsBeforeTheHoldTimeoutIfItsLastBatchIsSlower() {
    List<String> replies =
        moveWithSlowBatches(isFrozen -> Duration.ofMillis(isFrozen ? 3000 : 350));

    assertThat(replies).allMatch(MoveStarvationTest::isServedOrRedirected);
  }

  private static boolean isServedOrRedirected(String reply) {
    return reply.contains("OK") || reply.contains("MOVED");
  }

  private void assertMoveFinishes(Duration batchDuration) {
    var _ = moveWithSlowBatches(_ -> batchDuration);

    assertThat(isMoved()).isTrue();
  }

  /**
   * Returns the replies to writes at the source, which has the server's hold timeout.
   *
   * @param getBatchDuration takes whether the slots are frozen
   */
  private List<String> moveWithSlowBatches(Function<Boolean, Duration> getBatchDuration) {
    source.call("SET {t} v");
    cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);
    List<SteppedConnection> connections = new ArrayList<>();

    for (int round = 0; round < 150 && !isMoved(); round++) {
      List<SteppedCluster.Message> delayed = List.copyOf(cluster.messages);
      cluster.isHeld =
          message -> message.request() instanceof MoveRequest.Copy && !delayed.contains(message);
      cluster.runFor(Duration.ofMillis(10));
      connections.add(
          new SteppedConnection(source.replica, null, new FixedLocator(Duration.ofMillis(1_500)))
              .send("SET {t} v"));
      boolean isFrozen =
          source.getOwnership().moves().stream()
              .anyMatch(move -> move.step() == SlotMove.Step.FROZEN);
      cluster.runFor(getBatchDuration.apply(isFrozen));
    }

    cluster.runUntil(
        () -> connections.stream().noneMatch(connection -> connection.getReplies().isEmpty()));
    return connections.stream().map(connection -> connection.getReplies().getFirst()).toList();
  }

  @Test
  void moveFinishesWhileKeysOfOtherSlotsExpire() {
    assertThat(measureMoveMillis(1)).isLessThan(EXPIRING_KEY_COUNT / 2);
  }

  @Test
  void moveFinishesBeforeKeysOfOtherSlotsExpire() {
    assertThat(measureMoveMillis(3_600_000)).isLessThan(EXPIRING_KEY_COUNT / 2);
  }

  /** From {@code firstTtlMillis} on, one key expires per millisecond. Each step takes as long. */
  private long measureMoveMillis(int firstTtlMillis) {
    source.call("SET {t} v");
    cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);
    source.replica.start(
        createCommands(
            EXPIRING_KEY_COUNT, index -> "SET {u}" + index + " v PX " + (firstTtlMillis + index)));
    source.replica.missRate = 1;
    cluster.isHeld = _ -> false;
    cluster.runUntil(() -> {
      source.replica.clockSkewMillis++;
      return isMoved();
    });
    return source.replica.clockSkewMillis;
  }

  private boolean isMoved() {
    return target.getOwnership().getOwnedSlots().containsAll(SLOTS);
  }
}
