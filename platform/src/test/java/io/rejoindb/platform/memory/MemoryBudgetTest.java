package io.rejoindb.platform.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  private static final int LIMIT_BYTES = 16 << 20;

  private final MemoryBudget budget = new MemoryBudget(LIMIT_BYTES);

  @Test
  void largeAccountsLeaveRoomForSmallOnes() {
    for (int index = 0; index < 20; index++) {
      growToShare(createReservation(MemoryUse.OUTPUT));
    }

    assertThat(createReservation(MemoryUse.OUTPUT).tryResize(1 << 20)).isFalse();
    assertThat(createReservation(MemoryUse.REQUESTS).tryResize(20_000)).isTrue();
  }

  @Test
  void mediumRequestDoesNotWaitBehindLargeOnes() {
    for (int index = 0; index < 2_000; index++) {
      var _ = createReservation(MemoryUse.REQUESTS).resizeOrWait(2 << 20, () -> {});
    }

    assertThat(createReservation(MemoryUse.REQUESTS).resizeOrWait(100_000, () -> {})).isTrue();
  }

  @Test
  void optionalReservationsStayWithinTheLimitAndSpareTheAllowance() {
    for (int index = 0; index < 5_000; index++) {
      growToShare(createReservation(MemoryUse.OUTPUT));
    }

    assertThat(budget.getReservedBytes()).isBetween(LIMIT_BYTES * 9L / 10, (long) LIMIT_BYTES);
    for (MemoryUse use : MemoryUse.values()) {
      assertThat(createReservation(use).tryResize(use.getAllowanceBytes())).isTrue();
    }
  }

  @Test
  void passesTheOvercommitInOrderAndSkipsAWaiterThatGivesUp() {
    List<Reservation> reservations =
        Stream.generate(() -> createReservation(MemoryUse.REQUESTS)).limit(3).toList();
    List<Integer> notifiedIndexes = new ArrayList<>();
    IntPredicate overcommit =
        index ->
            reservations
                .get(index)
                .resizeOrWait(2L * LIMIT_BYTES, () -> notifiedIndexes.add(index));
    assertThat(IntStream.range(0, 3).filter(overcommit)).containsExactly(0);
    assertThat(createReservation(MemoryUse.REPLIES).resizeOrWait(2L * LIMIT_BYTES, () -> {}))
        .isTrue();

    reservations.get(0).release();
    assertThat(notifiedIndexes).containsExactly(1);
    assertThat(overcommit.test(2)).isFalse();

    reservations.get(1).release();
    assertThat(notifiedIndexes).containsExactly(1, 2);
    assertThat(overcommit.test(2)).isTrue();
  }

  @Test
  void notifiesAWaiterOnceUntilItRetries() {
    List<Reservation> held =
        Stream.generate(() -> createReservation(MemoryUse.OUTPUT)).limit(4).toList();
    held.forEach(reservation -> reservation.forceResize(LIMIT_BYTES / 4));
    List<Integer> notifiedIndexes = new ArrayList<>();
    IntStream.range(0, 1_000)
        .forEach(index -> {
          var _ =
              createReservation(MemoryUse.REQUESTS)
                  .resizeOrWait(100_000, () -> notifiedIndexes.add(index));
        });

    held.forEach(Reservation::release);

    assertThat(notifiedIndexes).isNotEmpty().doesNotHaveDuplicates();
  }

  /** Each task holds a growing request, then also a growing reply, and runs only when notified. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void tasksThatHoldAndWaitAllFinish(long seed) {
    Random random = new Random(seed);
    List<Task> runnableTasks = new ArrayList<>();
    List<Task> tasks =
        Stream.generate(() -> new Task(1 << random.nextInt(8, 23), runnableTasks))
            .limit(300)
            .toList();
    runnableTasks.addAll(tasks);

    while (!runnableTasks.isEmpty()) {
      runnableTasks.remove(random.nextInt(runnableTasks.size())).runStep();
      assertThat(budget.getReservedBytes()).isLessThanOrEqualTo(3L * LIMIT_BYTES);
    }

    assertThat(tasks).allMatch(task -> task.stepIndex > 2 * Task.STEPS_PER_USE);
    assertThat(budget.getReservedBytes()).isZero();
    assertThat(budget.isScarce()).isFalse();
  }

  private Reservation createReservation(MemoryUse use) {
    return budget.openAccount(use).createReservation();
  }

  private static void growToShare(Reservation reservation) {
    while (reservation.tryResize(reservation.getBytes() + 1_000)) {}
  }

  private final class Task {
    static final int STEPS_PER_USE = 4;

    final Reservation request = createReservation(MemoryUse.REQUESTS);
    final Reservation reply = createReservation(MemoryUse.REPLIES);
    final int stepBytes;
    final List<Task> runnableTasks;
    int stepIndex;

    Task(int stepBytes, List<Task> runnableTasks) {
      this.stepBytes = stepBytes;
      this.runnableTasks = runnableTasks;
    }

    void runStep() {
      Reservation growing = stepIndex < STEPS_PER_USE ? request : reply;
      if (stepIndex >= 2 * STEPS_PER_USE) {
        request.release();
        reply.release();
        stepIndex++;
      } else if (growing.resizeOrWait(
          growing.getBytes() + stepBytes, () -> runnableTasks.add(this))) {
        stepIndex++;
        runnableTasks.add(this);
      }
    }
  }
}
