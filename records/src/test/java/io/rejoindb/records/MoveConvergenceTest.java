package io.rejoindb.records;

import static io.rejoindb.records.SchedulingTest.createCommands;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.SteppedCluster.Message;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.moves.MoveRequest;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Moves a slot under writes, over a link that delivers one batch of a copy per round. */
class MoveConvergenceTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");
  private static final String VALUE = "v".repeat(16 << 10);
  private static final Duration ROUND_DURATION = Duration.ofMillis(20);
  private static final int MAX_ROUND_COUNT = 100;

  /** The writes of a round, which are more than a batch covers. */
  private static final int SATURATING_WRITE_COUNT = 80;

  private final SteppedCluster cluster =
      new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group source = cluster.groups.get(0);
  private final Group target = cluster.groups.get(1);
  private final Writer writer = new Writer(source, "t");

  /** A client with one outstanding write. */
  private static final class Writer {
    private final Group group;
    private final String tag;
    private SteppedConnection connection;
    private int delayedWriteCount;

    Writer(Group group, String tag) {
      this.group = group;
      this.tag = tag;
      connection = group.replica.start("SET {%s} v".formatted(tag));
      sendWrites(SATURATING_WRITE_COUNT);
    }

    boolean isWaiting() {
      return connection.getReplies().isEmpty();
    }

    void sendWrites(int maxCount) {
      for (int index = 0; index < maxCount && !isWaiting(); index++) {
        assertThat(connection.getReplies().getFirst()).containsAnyOf("OK", "MOVED");
        connection = group.replica.start("SET {%s}%d %s".formatted(tag, index % 32, VALUE));
        delayedWriteCount +=
            isWaiting()
                    && group.getOwnership().moves().stream()
                        .allMatch(move -> move.freezeNumber() == 0)
                ? 1
                : 0;
      }
    }
  }

  @Test
  void moveFinishesWhileItsSourceIsSaturated() {
    startMove();
    runRoundsUntilMoved(() -> writer.sendWrites(SATURATING_WRITE_COUNT));
    assertThat(writer.delayedWriteCount).isPositive();
  }

  @Test
  void moveFinishesWhileKeysAreAppendedAheadOfItsScan() {
    AtomicInteger keyCount = new AtomicInteger();
    Runnable appendKeys =
        () -> {
          source.replica.start(
              createCommands(
                  30, _ -> "SET {t}z%06d %s".formatted(keyCount.incrementAndGet(), VALUE)));
          source.replica.runUntilIdle();
        };
    appendKeys.run();
    startMove();

    runRoundsUntilMoved(appendKeys);
  }

  @Test
  void moveFinishesWhileTokensAreAddedAheadOfItsScan() {
    AtomicInteger tokenCount = new AtomicInteger();
    Runnable addTokens =
        () -> {
          source.replica.start(
              createCommands(
                  1500,
                  _ -> "RJ.ONCE {t}n %08d INCR {t}n".formatted(tokenCount.incrementAndGet())));
          source.replica.runUntilIdle();
        };
    addTokens.run();
    startMove();

    runRoundsUntilMoved(addTokens);
  }

  @Test
  void loadThatTheCopyKeepsUpWithIsNotDelayed() {
    startMove();
    runRoundsUntilMoved(() -> writer.sendWrites(4));
    assertThat(writer.delayedWriteCount).isZero();
  }

  @Test
  void sourceWritesLessWhileTheTargetIsSlow() {
    source.replica.start(createCommands(400, index -> "SET {t}z%d %s".formatted(index, VALUE)));
    source.replica.runUntilIdle();
    startMove();
    for (int round = 0; round < 8; round++) {
      writer.sendWrites(SATURATING_WRITE_COUNT);
      cluster.runFor(Duration.ofMillis(300));
      runRound();
    }

    writer.sendWrites(24);

    assertThat(writer.isWaiting()).isTrue();
  }

  @Test
  void writesStopWaitingForASilentTarget() {
    startMoveAndExhaustCredit();
    cluster.runFor(ROUND_DURATION.multipliedBy(3));

    for (int round = 0; round < 3; round++) {
      writer.sendWrites(SATURATING_WRITE_COUNT);
      assertThat(writer.isWaiting()).isFalse();
    }
  }

  @Test
  void abortIsNotThrottledAndResumesTheWrites() {
    startMoveAndExhaustCredit();
    source.mover.abortMove(source.getOwnership().moves().getFirst().id(), _ -> {});
    source.replica.runUntilIdle();

    assertThat(source.getOwnership().moves()).isEmpty();
    assertThat(writer.isWaiting()).isFalse();
  }

  private void startMove() {
    source.replica.usesQueryByteLimit = true;
    cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);
  }

  private void startMoveAndExhaustCredit() {
    startMove();
    runRound();
    writer.sendWrites(SATURATING_WRITE_COUNT);
    assertThat(writer.isWaiting()).isTrue();
  }

  private void runRoundsUntilMoved(Runnable load) {
    for (int round = 0; !target.getOwnership().getOwnedSlots().containsAll(SLOTS); round++) {
      assertThat(round).as("rounds of the move").isLessThan(MAX_ROUND_COUNT);
      load.run();
      runRound();
    }
  }

  private void runRound() {
    cluster.runFor(ROUND_DURATION);
    if (!cluster.messages.isEmpty()) {
      Message message = cluster.messages.removeFirst();
      cluster
          .groups
          .get(message.target().value())
          .mover
          .handleRequest(message.request(), message.callback());
    }
    target.replica.runUntilIdle();
    source.replica.runUntilIdle();
  }
}
