package io.rejoindb.testbed.bench;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.load.CheckedLoad;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** What a {@link Script} works with while the measured load runs. Thread-safe. */
final class ScenarioRun {
  /** The group to which single events happen. It is also the hot one. */
  static final GroupId TARGET_GROUP = new GroupId(0);

  /** Undisturbed load before the first event and after each one, for comparison in the plot. */
  static final Duration SETTLE_TIME = Duration.ofSeconds(2);

  final BenchCluster cluster;
  final CheckedLoad load;
  final BenchPlan plan;

  private final long startNanos = System.nanoTime();
  private final Map<String, Long> measurements = new LinkedHashMap<>();

  ScenarioRun(BenchCluster cluster, CheckedLoad load, BenchPlan plan) {
    this.cluster = cluster;
    this.load = load;
    this.plan = plan;
  }

  /** Marks {@code operation} in the plot and performs it. */
  void perform(BenchCluster.Operation operation, MemberName member)
      throws IOException, InterruptedException {
    load.markEvent(operation.name().toLowerCase(Locale.ROOT).replace('_', ' ') + " " + member);
    cluster.perform(operation, member);
  }

  Duration getRemainingTime() {
    return plan.duration().minusNanos(System.nanoTime() - startNanos);
  }

  void sleepUntilEnd() throws InterruptedException {
    Thread.sleep(getRemainingTime());
  }

  synchronized void addCount(String name, long count) {
    measurements.merge(name, count, Long::sum);
  }

  /** Records the time since {@code sinceNanos} as {@code name}, if it is the longest so far. */
  synchronized void recordElapsedMillis(String name, long sinceNanos) {
    measurements.merge(
        name, Duration.ofNanos(System.nanoTime() - sinceNanos).toMillis(), Math::max);
  }

  synchronized Map<String, Long> getMeasurements() {
    return new LinkedHashMap<>(measurements);
  }
}
