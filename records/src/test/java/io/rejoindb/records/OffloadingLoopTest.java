package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OffloadingLoopTest {
  private final SteppedLoop sharedLoop = new SteppedLoop();
  private final SteppedLoop ownThread = new SteppedLoop();
  private final OffloadingLoop loop = new OffloadingLoop(sharedLoop, ownThread);
  private final List<Integer> finishedTasks = new ArrayList<>();

  @Test
  void lightLoadStaysOnTheSharedLoop() {
    for (int number = 0; number < 1000; number++) {
      submitTask(number, Duration.ofNanos(200_000));
      sharedLoop.runTasks();
      sharedLoop.advanceTime(Duration.ofMillis(5));
    }
    assertThat(finishedTasks).hasSize(1000);
  }

  @Test
  void backlogMovesToTheOwnThreadInOrderAndLightLoadMovesBack() {
    IntStream.range(0, 100).forEach(number -> submitTask(number, Duration.ofMillis(1)));
    sharedLoop.runTasks();
    assertThat(finishedTasks).hasSize(6);
    ownThread.runTasks();
    assertThat(finishedTasks).hasSize(100).isSorted();

    sharedLoop.advanceTime(Duration.ofSeconds(1));
    submitTask(100, Duration.ZERO);
    sharedLoop.runTasks();
    assertThat(finishedTasks).hasSize(101);
  }

  @Test
  void announcedLongTaskDoesNotStartOnTheSharedLoop() {
    loop.execute(loop::expectLongTasks);
    submitTask(1, Duration.ofSeconds(1));
    sharedLoop.runTasks();
    assertThat(finishedTasks).isEmpty();
    ownThread.runTasks();
    assertThat(finishedTasks).containsExactly(1);
  }

  private void submitTask(int number, Duration duration) {
    loop.execute(() -> {
      sharedLoop.advanceTime(duration);
      finishedTasks.add(number);
    });
  }
}
