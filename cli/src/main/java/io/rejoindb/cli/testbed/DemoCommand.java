package io.rejoindb.cli.testbed;

import io.rejoindb.cli.options.LayoutOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.ExitCleanup;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.load.LoadOptions;
import io.rejoindb.testbed.load.Pacing;
import io.rejoindb.testbed.scheduler.ChurnRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb demo}. */
@Command(
    name = "demo",
    description = {
      "Run a temporary cluster under load and faults, and check every answer.",
      "Exits with 1, and keeps the logs and the history, if the check finds a violation or a process misbehaves."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DemoCommand implements Callable<Integer> {
  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final int CORES_PER_GROUP = 2;
  private static final int MAX_DEFAULT_GROUP_COUNT = 4;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "The number of replica groups (default: ${DEFAULT-VALUE} on this machine).")
  int groupCount =
      Math.clamp(
          Runtime.getRuntime().availableProcessors() / CORES_PER_GROUP, 1, MAX_DEFAULT_GROUP_COUNT);

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Where to create the temporary directory (default: ${DEFAULT-VALUE}).")
  Path parentDirectory = Path.of("/var/tmp"); // /tmp is often in memory, where fsync does nothing.

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of the consecutive loopback ports (default: a free range).")
  @Nullable Integer basePort;

  @Option(names = "--keep", description = "Keep the logs, volumes and history.")
  boolean keepFiles;

  @Mixin LayoutOptions layoutOptions;
  @Mixin PlanOptions plan;
  @Mixin ReportOptions report;

  private volatile boolean isStopping;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterLayout layout = layoutOptions.createLayout(groupCount);
    plan.validate();
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "rejoindb-demo.");
    LocalOptions options =
        LocalOptions.create(Launcher.getCurrent(), directory)
            .withProxiedGroups(plan.getProxiedGroupCount());
    LocalCluster cluster;
    try {
      cluster = LocalCluster.create(layout, options, Map.of(), basePort);
    } catch (IOException failure) {
      Directories.deleteTree(directory);
      throw failure;
    }
    try (ExitCleanup _ = new ExitCleanup(() -> cleanUp(cluster, directory))) {
      boolean isSuccess = false;
      try {
        isSuccess = runDemo(cluster);
      } finally {
        keepFiles |= !isSuccess;
      }
      return isSuccess ? 0 : 1;
    }
  }

  private boolean runDemo(LocalCluster cluster) throws IOException, InterruptedException {
    report.printProgress(
        "Starting %d processes in %s."
            .formatted(cluster.getLocalNames().size(), cluster.getOptions().directory()));
    cluster.startAll();
    cluster.initialize();
    report.printProgress("Running order traffic and faults, with seed " + plan.seed + ".");
    LoadOptions load =
        LoadOptions.builder()
            .pacing(Pacing.OpenLoop.createPeakLoad(groupCount))
            .warmUp(WARM_UP)
            .build();
    ChurnRun.Report result =
        new ChurnRun(cluster, this::printProgressUnlessStopping)
            .run(load, plan.createPlan(cluster), plan.getDuration());
    var json = result.toJson();
    json.put("seed", plan.seed);
    report.printReport(json, "\n" + result.toText() + formatVerdict(result));
    return result.isSuccess();
  }

  private static String formatVerdict(ChurnRun.Report result) {
    if (!result.isSuccess()) {
      return "\nFAILED: %d violations and %d scheduler problems, which are listed above."
          .formatted(result.load().violationCount(), result.scheduler().problems().size());
    }
    return """

    PASSED: no acknowledged write was lost, and every answer was linearizable.
    Some faults stop a whole group on purpose, and its requests wait, so the p99 can be seconds.
    For the latency of ordinary restarts, run: rejoindb bench --scenario rolling-restart\
    """;
  }

  /** After Ctrl-C the scheduler would report the processes that the cleanup kills as problems. */
  private void printProgressUnlessStopping(String line) {
    if (!isStopping) {
      report.printProgress(line);
    }
  }

  private void cleanUp(LocalCluster cluster, Path directory) throws IOException {
    isStopping = true;
    cluster.close();
    if (keepFiles) {
      report.printProgress("The logs, volumes and history are in " + directory + ".");
    } else {
      Directories.deleteTree(directory);
    }
  }
}
