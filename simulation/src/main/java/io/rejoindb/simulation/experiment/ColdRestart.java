package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.kernel.EventLoop;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/** A full-site restart. Groups share nothing, so each is simulated on its own. */
public final class ColdRestart {
  private static final int GROUP_COUNT = 400;
  private static final long TIMEOUT = 60 * SECOND;

  /** The processes of a group start at random times within {@code startSpread}. */
  record Conditions(int witnessCount, long startSpread, long maxDiskLatency) {}

  /**
   * What one group's restart cost.
   *
   * @param delay from the last start until the group serves
   */
  record Result(long termCount, long delay) {}

  private ColdRestart() {}

  public static String formatTable() {
    StringBuilder table =
        new StringBuilder(
            """
            | Witnesses | Starts within | Disk latency up to | Terms, mean | Terms, max \
            | Serving after last start, median | max |
            | --- | --- | --- | --- | --- | --- | --- |\
            """);
    for (int witnessCount = 0; witnessCount <= 1; witnessCount++) {
      for (long startSpread : List.of(SECOND / 10, 10 * SECOND)) {
        for (long maxDiskLatency : List.of(2 * MILLISECOND, 200 * MILLISECOND)) {
          table.append(formatRow(new Conditions(witnessCount, startSpread, maxDiskLatency)));
        }
      }
    }
    return table.toString();
  }

  private static String formatRow(Conditions conditions) {
    List<Result> results = restartGroups(conditions, GROUP_COUNT);
    var terms = results.stream().mapToLong(Result::termCount).summaryStatistics();
    long[] delays = results.stream().mapToLong(Result::delay).sorted().toArray();
    return String.format(
        Locale.ROOT,
        "%n| %d | %.1f s | %d ms | %.3f | %d | %d ms | %d ms |",
        conditions.witnessCount,
        (double) conditions.startSpread / SECOND,
        conditions.maxDiskLatency / MILLISECOND,
        terms.getAverage(),
        terms.getMax(),
        delays[delays.length / 2] / MILLISECOND,
        delays[delays.length - 1] / MILLISECOND);
  }

  static List<Result> restartGroups(Conditions conditions, int groupCount) {
    return LongStream.range(0, groupCount)
        .parallel()
        .mapToObj(seed -> restartGroup(conditions, seed))
        .toList();
  }

  private static Result restartGroup(Conditions conditions, long seed) {
    HealthyGroup healthy =
        HealthyGroup.create(
            seed, conditions.witnessCount, Timing.DEFAULT, conditions.maxDiskLatency);
    Cluster cluster = healthy.group().cluster();
    EventLoop loop = cluster.getEnvironment().loop();
    long previousTerm = getServingTerm(cluster);
    String names = HealthyGroup.listNames(conditions.witnessCount);
    healthy.script().cutPower(names);
    long lastDelay = 0;
    for (String name : HealthyGroup.splitNames(names)) {
      long delay = cluster.getEnvironment().random().nextLong(conditions.startSpread);
      lastDelay = Math.max(lastDelay, delay);
      loop.schedule(delay, () -> healthy.script().restart(name));
    }
    loop.runFor(lastDelay);
    long lastStartTime = loop.getTime();
    loop.runUntil(() -> !cluster.listServingCores().isEmpty(), TIMEOUT);
    long delay = loop.getTime() - lastStartTime;
    healthy.script().requireConvergence();
    return new Result(getServingTerm(cluster) - previousTerm, delay);
  }

  private static long getServingTerm(Cluster cluster) {
    return requireNonNull(cluster.listServingCores().getFirst().getSession()).term().value();
  }
}
