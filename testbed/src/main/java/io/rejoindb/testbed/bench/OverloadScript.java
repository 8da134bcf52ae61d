package io.rejoindb.testbed.bench;

import io.rejoindb.testbed.load.CheckedLoad;
import io.rejoindb.testbed.load.Pacing;
import io.rejoindb.testbed.report.Progress;
import java.time.Duration;

/**
 * Runs the planned load, finds the top throughput in a closed loop, offers twice that, and returns
 * to the planned load. Each step is a phase of the report.
 */
final class OverloadScript implements Script {
  private static final int TOP_THROUGHPUT_CONCURRENCY = 4096;
  private static final int OVERLOAD_FACTOR = 2;
  private static final int TIMED_PHASE_COUNT = 4;
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(5);

  @Override
  public void execute(ScenarioRun run) throws InterruptedException {
    CheckedLoad load = run.load;
    Pacing plannedPacing = run.plan.load().pacing();
    double readShare = plannedPacing.readShare();
    Duration phaseDuration =
        Duration.ofSeconds(Math.max(run.plan.duration().toSeconds() / TIMED_PHASE_COUNT, 1));
    Thread.sleep(phaseDuration);

    startPhase(load, "top", new Pacing.ClosedLoop(TOP_THROUGHPUT_CONCURRENCY, readShare));
    long initialCount = countAnswers(load.getProgress());
    Thread.sleep(phaseDuration);
    double topRate =
        (countAnswers(load.getProgress()) - initialCount) * 1e9 / phaseDuration.toNanos();

    double offeredRate = Math.max(OVERLOAD_FACTOR * topRate, 2);
    run.addCount("offered_requests_per_second", Math.round(offeredRate));
    startPhase(
        load,
        "overload",
        new Pacing.OpenLoop(offeredRate * (1 - readShare), offeredRate * readShare));
    Thread.sleep(phaseDuration);

    startPhase(load, "recovery", plannedPacing);
    Thread.sleep(RECOVERY_TIME);
    startPhase(load, "recovered", plannedPacing);
    Thread.sleep(phaseDuration);
  }

  private static void startPhase(CheckedLoad load, String name, Pacing pacing) {
    load.markEvent(name);
    load.startPhase(name);
    load.changePacing(pacing);
  }

  private static long countAnswers(Progress progress) {
    return progress.writeCount() + progress.readCount();
  }
}
