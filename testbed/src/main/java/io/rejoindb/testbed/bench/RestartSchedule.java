package io.rejoindb.testbed.bench;

import io.rejoindb.consensus.model.GroupId;
import java.time.Duration;

/** When the members of one group restart. The groups' schedules are staggered evenly. */
sealed interface RestartSchedule {
  static RestartSchedule create(ScenarioRun run, GroupId group) {
    Duration interval = run.plan.restartInterval();
    Duration staggerSpan = interval == null ? Continuous.STAGGER_SPAN : interval;
    Duration offset =
        staggerSpan.multipliedBy(group.value()).dividedBy(run.cluster.getLayout().groupCount());
    return interval == null
        ? new Continuous(run, offset)
        : new Fixed(run, System.nanoTime() + offset.toNanos(), interval);
  }

  /** Returns whether the restart with {@code index} falls within the plan's duration. */
  boolean hasRestart(int index);

  /** Called once the group is healthy after the previous restart. */
  void waitUntilDue(int index) throws InterruptedException;

  /** Restarts as fast as the members return, so a faster system gets more restarts. */
  record Continuous(ScenarioRun run, Duration offset) implements RestartSchedule {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration STAGGER_SPAN = Duration.ofSeconds(2);

    @Override
    public boolean hasRestart(int index) {
      return run.getRemainingTime().compareTo(PAUSE) > 0;
    }

    @Override
    public void waitUntilDue(int index) throws InterruptedException {
      Thread.sleep(index == 0 ? offset : PAUSE);
    }
  }

  /** Gives every system the same restarts. One that returns late takes longer for them. */
  record Fixed(ScenarioRun run, long firstDueNanos, Duration interval) implements RestartSchedule {
    @Override
    public boolean hasRestart(int index) {
      return index < run.plan.duration().dividedBy(interval);
    }

    @Override
    public void waitUntilDue(int index) throws InterruptedException {
      Duration delay = interval.multipliedBy(index).plusNanos(firstDueNanos - System.nanoTime());
      run.addCount("late_restart_count", index > 0 && delay.isNegative() ? 1 : 0);
      Thread.sleep(delay);
    }
  }
}
