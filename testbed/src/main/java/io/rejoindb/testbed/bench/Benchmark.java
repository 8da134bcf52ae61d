package io.rejoindb.testbed.bench;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.bench.BenchCluster.Operation;
import io.rejoindb.testbed.check.HistoryChecker;
import io.rejoindb.testbed.load.CheckedLoad;
import io.rejoindb.testbed.load.CommandSender;
import io.rejoindb.testbed.load.Pacing;
import io.rejoindb.testbed.report.LoadReport;
import io.rejoindb.testbed.report.ResourceMonitor;
import io.rejoindb.testbed.report.ResourceUsage;
import io.rejoindb.testbed.report.Statistics;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs a {@link BenchPlan}.
 *
 * @param historyFile is created for the measured load
 * @param scratchDirectory for volumes, logs, and the histories of the plan's data and backlog
 */
public record Benchmark(
    BenchPlan plan, Path historyFile, Path scratchDirectory, Consumer<String> progress) {

  private static final Duration READ_BACK_RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final long PROGRESS_INTERVAL_SECONDS = 5;

  /** Runs steady load against a cluster that something else controls. */
  public BenchResult runSteady(CommandSender sender, ClusterLayout layout)
      throws IOException, InterruptedException {
    try (var bulkLoader = new BulkLoader(sender, layout, scratchDirectory, progress)) {
      bulkLoader.writeData("data", plan.dataBytes());
      try (CheckedLoad load = startLoad(sender, layout);
          var _ = startProgressReports(load)) {
        Thread.sleep(plan.duration());
        runAverageLoad(load, layout);
        load.stop();
        return new BenchResult(plan.scenario(), Map.of(), readBackAndCheck(load, bulkLoader));
      }
    }
  }

  /** Runs the scenario, then kills and restarts every process before the read-back. */
  public BenchResult runScenario(CommandSender sender, BenchCluster cluster)
      throws IOException, InterruptedException {
    Script script = plan.scenario().createScript();
    try (var bulkLoader = new BulkLoader(sender, cluster.getLayout(), scratchDirectory, progress)) {
      bulkLoader.writeData("data", plan.dataBytes());
      script.prepare(cluster, bulkLoader, plan);
      Map<GroupId, Long> initialTerms = readTerms(cluster);
      try (CheckedLoad load = startLoad(sender, cluster.getLayout())) {
        var run = new ScenarioRun(cluster, load, plan);
        ResourceUsage usage = executeScript(script, run);
        Map<GroupId, Long> increases = readTerms(cluster);
        increases.replaceAll((group, term) -> term - initialTerms.getOrDefault(group, term));
        run.addCount("max_new_term_count", increases.values().stream().reduce(0L, Math::max));
        progress.accept("Killing and restarting every process");
        ColdRestartScript.performOnAll(cluster, Operation.KILL);
        ColdRestartScript.performOnAll(cluster, Operation.START);
        ConcurrentSteps.runForEach(cluster.getLayout().getGroups(), cluster::waitForLeader);
        LoadReport report = readBackAndCheck(load, bulkLoader).withResourceUsage(usage);
        return new BenchResult(plan.scenario(), run.getMeasurements(), report);
      }
    }
  }

  private CheckedLoad startLoad(CommandSender sender, ClusterLayout layout)
      throws IOException, InterruptedException {
    SoftHeapLimit.applyForLoad();
    progress.accept(plan.load().preload() ? "Preloading and warming up" : "Warming up");
    return CheckedLoad.start(sender, layout, plan.load(), historyFile);
  }

  private ResourceUsage executeScript(Script script, ScenarioRun run)
      throws IOException, InterruptedException {
    try (var monitor = new ResourceMonitor(run.cluster::getProcesses);
        var _ = startProgressReports(run.load)) {
      script.execute(run);
      runAverageLoad(run.load, run.cluster.getLayout());
      ResourceUsage usage = monitor.computeUsage();
      run.load.stop();
      return usage;
    }
  }

  private void runAverageLoad(CheckedLoad load, ClusterLayout layout) throws InterruptedException {
    if (plan.averageLoadDuration().isPositive()) {
      load.startPhase("transition");
      load.changePacing(Pacing.OpenLoop.createPeakLoad(layout.groupCount()));
      Thread.sleep(ScenarioRun.SETTLE_TIME);
      load.startPhase("average");
      Thread.sleep(plan.averageLoadDuration());
    }
  }

  private ScheduledExecutorService startProgressReports(CheckedLoad load) {
    load.getProgress(); // Discards the slowest write of the warm-up.
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    timer.scheduleAtFixedRate(
        () -> progress.accept(load.getProgress().toString()),
        PROGRESS_INTERVAL_SECONDS,
        PROGRESS_INTERVAL_SECONDS,
        TimeUnit.SECONDS);
    return timer;
  }

  private LoadReport readBackAndCheck(CheckedLoad load, BulkLoader bulkLoader)
      throws IOException, InterruptedException {
    progress.accept("Reading back every key that was written");
    load.readBack(READ_BACK_RETRY_TIMEOUT);
    Statistics statistics = load.finishWithoutCheck().statistics();
    List<Path> historyFiles = new ArrayList<>(bulkLoader.readBack(READ_BACK_RETRY_TIMEOUT));
    historyFiles.add(historyFile);
    SoftHeapLimit.remove();
    // All these histories have this process's clock, so there is no skew.
    return new LoadReport(
        statistics,
        plan.isChecked() ? HistoryChecker.check(historyFiles, Duration.ZERO) : null,
        null);
  }

  private static Map<GroupId, Long> readTerms(BenchCluster cluster) throws InterruptedException {
    Map<GroupId, Long> terms = new HashMap<>();
    for (GroupId group : cluster.getLayout().getGroups()) {
      terms.put(group, cluster.waitForLeader(group).term().value());
    }
    return terms;
  }
}
