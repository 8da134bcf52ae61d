package io.rejoindb.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Trace;
import java.io.IOException;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SeedRunnerTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final Summary summary = new Summary();

  @Test
  void seedsThatNeverReturnFail() {
    Semaphore permits = new Semaphore(0);

    createRunner(Duration.ofMillis(50), _ -> permits.acquireUninterruptibly())
        .runSeeds(new SeedRange(7, 9), MINUTE, summary::add);
    permits.release(2);

    assertThat(summary.getFailures()).containsOnlyKeys(7L, 8L);
    assertThat(summary.getFailures().get(7L)).startsWith("RunTerminates: no result after");
  }

  @Test
  void seedInAnEndlessLoopFails() {
    AtomicBoolean isStopped = new AtomicBoolean();

    createRunner(
            Duration.ofMillis(50),
            _ -> {
              while (!isStopped.get()) {
                Thread.onSpinWait();
              }
            })
        .runSeeds(new SeedRange(7, 8), MINUTE, summary::add);
    isStopped.set(true);

    assertThat(summary.getFailures().get(7L)).startsWith("RunTerminates: no result after");
  }

  /** A thread in {@code select} counts as runnable, like one that waits for a CPU. */
  @Test
  void seedThatGetsLittleCpuTimeMayExceedTheTimeout() throws IOException {
    try (Selector selector = Selector.open()) {
      createRunner(Duration.ofSeconds(2), _ -> assertDoesNotThrow(() -> selector.select(2_500)))
          .runSeeds(new SeedRange(7, 8), MINUTE, summary::add);
    }

    assertThat(summary.countSeedsWith(Verdict.CONVERGED)).isOne();
  }

  @Test
  void seedWithEndlessEventsFails() {
    createRunner(
            MINUTE,
            loop -> {
              loop.setMaxEventCount(100);
              scheduleEndlessly(loop);
              loop.runFor(EventLoop.MILLISECOND);
            })
        .runSeeds(new SeedRange(7, 8), MINUTE, summary::add);

    assertThat(summary.getFailures()).containsEntry(7L, "RunTerminates: more than 100 events ran");
  }

  @Test
  void errorFailsOnlyItsSeed() {
    createRunner(
            MINUTE,
            _ -> {
              throw new OutOfMemoryError();
            })
        .runSeeds(new SeedRange(7, 9), MINUTE, summary::add);

    assertThat(summary.getFailures()).containsOnlyKeys(7L, 8L);
  }

  @Test
  void noSeedStartsAfterTheDuration() {
    createRunner(MINUTE, _ -> {}).runSeeds(new SeedRange(0, 10), Duration.ZERO, summary::add);

    assertThat(summary.countSeedsWith(Verdict.CONVERGED)).isZero();
  }

  private static void scheduleEndlessly(EventLoop loop) {
    loop.schedule(1, () -> scheduleEndlessly(loop));
  }

  private static SeedRunner createRunner(Duration seedTimeout, Consumer<EventLoop> body) {
    return new SeedRunner(
        1,
        seedTimeout,
        seed -> {
          Environment environment = Environment.create(seed, Trace.Output.NONE);
          return RunResult.capture(
              seed,
              environment,
              () -> {
                body.accept(environment.loop());
                return Verdict.CONVERGED;
              });
        });
  }
}
