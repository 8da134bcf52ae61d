package io.rejoindb.platform.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PooledExecutorTest {
  @Test
  void singleTaskLimitKeepsTheOrderAndCloseWaitsForAll() {
    List<Integer> numbers = new ArrayList<>();
    try (PooledExecutor executor = new PooledExecutor("ordered", 1)) {
      IntStream.range(0, 10_000).forEach(number -> executor.execute(() -> numbers.add(number)));
    }

    assertThat(numbers).isEqualTo(IntStream.range(0, 10_000).boxed().toList());
  }

  @Test
  void blockedExecutorQueuesItsOwnTasksAndDelaysNoOther() {
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    AtomicInteger startedCount = new AtomicInteger();
    PooledExecutor blocked = new PooledExecutor("blocked", 2);
    for (int index = 0; index < 5; index++) {
      blocked.execute(() -> {
        startedCount.incrementAndGet();
        unblocked.join();
      });
    }

    assertThat(
            CompletableFuture.supplyAsync(
                    () -> Thread.currentThread().getName(), new PooledExecutor("other", 1))
                .join())
        .isEqualTo("other");
    assertThat(startedCount).hasValueLessThanOrEqualTo(2);
    assertThat(blocked.shutDown()).isNotDone();
    blocked.execute(startedCount::incrementAndGet);
    unblocked.complete(null);
    blocked.close();
    assertThat(startedCount).hasValue(5);
  }

  @Test
  void failureReachesTheHandlerAndLaterTasksRun() {
    RuntimeException failure = new IllegalStateException();
    List<Object> events = new ArrayList<>();
    try (PooledExecutor executor = new PooledExecutor("failing", 1)) {
      executor.execute(() -> {
        Thread.currentThread()
            .setUncaughtExceptionHandler((thread, thrown) -> {
              thread.setUncaughtExceptionHandler(null);
              events.add(thrown);
            });
        throw failure;
      });
      executor.execute(() -> events.add("later"));
    }

    assertThat(events).containsExactly(failure, "later");
  }
}
