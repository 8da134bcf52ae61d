package io.rejoindb.testbed.scheduler;

import io.rejoindb.client.RejoinClient;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.load.CheckedLoad;
import io.rejoindb.testbed.load.ClusterClients;
import io.rejoindb.testbed.load.LoadOptions;
import io.rejoindb.testbed.report.LoadReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checked load during a plan, followed by a cold restart and a read of everything written. */
public final class ChurnRun {
  private static final long PROGRESS_INTERVAL_SECONDS = 5;

  /** The results of both sides of a run. */
  public record Report(LoadReport load, SchedulerReport scheduler) {
    /** Returns whether the history is linearizable and the scheduler saw no problem. */
    public boolean isSuccess() {
      return load.violationCount() == 0 && scheduler.problems().isEmpty();
    }

    public String toText() {
      return scheduler.toText() + load.toText();
    }

    public Map<String, @Nullable Object> toJson() {
      Map<String, @Nullable Object> json = load.toJson();
      json.putAll(scheduler.toJson());
      return json;
    }
  }

  private final LocalCluster cluster;
  private final Consumer<String> progress;

  /** Prepares a run on an initialized cluster. {@code progress} receives lines on any thread. */
  public ChurnRun(LocalCluster cluster, Consumer<String> progress) {
    this.cluster = cluster;
    this.progress = progress;
  }

  /** Runs {@code plan} until it ends or {@code duration} has passed. */
  public Report run(LoadOptions loadOptions, Stream<List<Fault>> plan, Duration duration)
      throws IOException, InterruptedException {
    Path historyFile = cluster.getOptions().directory().resolve("history");
    try (RejoinClient client = ClusterClients.createBuilder(cluster.getConfig(), null).build();
        CheckedLoad load =
            CheckedLoad.start(client, cluster.getLayout(), loadOptions, historyFile)) {
      SchedulerReport schedulerReport = runPlan(load, plan, duration);
      load.stop();
      progress.accept("Killing and restarting every process, then reading everything back.");
      cluster.killAll();
      cluster.startAll();
      load.readBack(LocalCluster.TIMEOUT);
      progress.accept("Checking the history.");
      return new Report(load.check(), schedulerReport);
    }
  }

  private SchedulerReport runPlan(CheckedLoad load, Stream<List<Fault>> plan, Duration duration)
      throws InterruptedException {
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      timer.scheduleAtFixedRate(
          () -> progress.accept(load.getProgress().toString()),
          PROGRESS_INTERVAL_SECONDS,
          PROGRESS_INTERVAL_SECONDS,
          TimeUnit.SECONDS);
      return new Scheduler(cluster, line -> progress.accept("  " + line)).run(plan, duration);
    }
  }
}
