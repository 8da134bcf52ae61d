package io.rejoindb.cli.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Quantities;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.bench.BenchException;
import io.rejoindb.testbed.bench.BenchPlan;
import io.rejoindb.testbed.bench.BenchResult;
import io.rejoindb.testbed.bench.Benchmark;
import io.rejoindb.testbed.bench.Scenario;
import io.rejoindb.testbed.cluster.ExitCleanup;
import io.rejoindb.testbed.load.LoadOptions;
import io.rejoindb.testbed.report.LatencyPlot;
import io.rejoindb.testbed.report.MeasurementFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code bench} shares with the drivers of other systems, and their execution. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BenchOptions {
  private static final Duration MIN_SERIES_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_PLANNED_INTERVAL_COUNT = 600;

  /** Starts or connects to a system and runs the benchmark on it. */
  public interface SystemRunner {
    BenchResult run(Benchmark benchmark) throws IOException, InterruptedException;
  }

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  Scenario scenario = Scenario.STEADY;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Of the measurement; a scenario finishes its last event (default: 30s).")
  Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description = "Checked but unmeasured load before the measurement (default: 10s).")
  Duration warmUp = Duration.ofSeconds(10);

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "Warm up until this time instead, such as 2027-01-07T12:00:00Z.")
  @Nullable Instant startTime;

  @Option(
      names = "--then-average-load",
      paramLabel = "DURATION",
      description = "End with a phase at an average group's rate, on the same data.")
  Duration averageLoadDuration = Duration.ZERO;

  @Option(
      names = "--restart-interval",
      paramLabel = "DURATION",
      description =
          "In a rolling restart, restart one member of each group per DURATION"
              + " (default: 1s after the previous one has returned).")
  @Nullable Duration restartInterval;

  @Mixin TrafficOptions traffic;

  @Option(
      names = "--data-size",
      paramLabel = "SIZE",
      description = "Other data to write to the cluster first (default: ${DEFAULT-VALUE}).")
  String dataSize = "0B";

  @Option(
      names = "--backlog-size",
      paramLabel = "SIZE",
      description =
          "Data written while the follower of catch-up is down (default: ${DEFAULT-VALUE}).")
  String backlogSize = "1GiB";

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "Where to create the temporary directory (default: ${DEFAULT-VALUE}).")
  Path parentDirectory = Path.of("/var/tmp"); // /tmp is often in memory, where fsync does nothing.

  @Option(names = "--history", paramLabel = "FILE", description = "Keep the history in a new FILE.")
  @Nullable Path historyFile;

  @Option(
      names = "--no-check",
      description = "Only record the history, to check it with those of other generators.")
  boolean skipsCheck;

  @Option(names = "--plot", paramLabel = "FILE", description = "Write latency over time as SVG.")
  @Nullable Path plotFile;

  @Option(
      names = "--measurements",
      paramLabel = "FILE",
      description = "Write the measurements and the verdict, for the merge command.")
  @Nullable Path measurementFile;

  @Option(names = "--keep", description = "Keep the logs, volumes and history.")
  boolean keepsFiles;

  @Mixin ReportOptions report;

  /**
   * Runs the benchmark, prints its report, and returns the exit code. After a violation or an error
   * the temporary directory remains, as evidence.
   */
  public int execute(String systemName, int groupCount, SystemRunner runner)
      throws IOException, InterruptedException {
    BenchPlan plan = createPlan(groupCount);
    checkOutputFiles();
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "rejoindb-bench.");
    Path history = Objects.requireNonNullElse(historyFile, directory.resolve("load.history"));
    try (ExitCleanup _ = new ExitCleanup(() -> cleanUp(directory))) {
      boolean isSuccess = false;
      try {
        BenchResult result =
            runner.run(new Benchmark(plan, history, directory, report::printProgress));
        printResult(systemName, result);
        isSuccess = !plan.isChecked() || result.report().violationCount() == 0;
      } catch (BenchException e) {
        report.printProgress("rejoindb: " + e.getMessage());
      } finally {
        keepsFiles |= !isSuccess && !Directories.isEmpty(directory);
      }
      return isSuccess ? 0 : 1;
    }
  }

  private void printResult(String systemName, BenchResult result) throws IOException {
    report.printReport(result.toJson(), result.toText());
    if (measurementFile != null) {
      MeasurementFile.write(
          measurementFile,
          result.report().statistics().measurements(),
          result.report().checkResult());
    }
    if (plotFile != null) {
      String title = systemName + ": " + scenario;
      Files.writeString(plotFile, LatencyPlot.render(title, result.report().statistics()), UTF_8);
    }
  }

  /** After a signal, servers that this process started may still be writing to the directory. */
  private void cleanUp(Path directory) throws IOException {
    List<ProcessHandle> servers = ProcessHandle.current().children().toList();
    servers.forEach(ProcessHandle::destroyForcibly);
    servers.forEach(server -> server.onExit().join());
    if (keepsFiles) {
      report.printProgress("The logs, volumes and history are in " + directory + ".");
    } else {
      Directories.deleteTree(directory);
    }
  }

  private BenchPlan createPlan(int groupCount) {
    if (restartInterval != null && !(restartInterval.isPositive() && scenario.isRollingRestart())) {
      throw new ConfigException(
          "--restart-interval must be positive, and needs a rolling restart as --scenario");
    }
    Duration interval = duration.dividedBy(MAX_PLANNED_INTERVAL_COUNT);
    try {
      LoadOptions load =
          traffic
              .createBuilder(scenario, groupCount)
              .warmUp(warmUp)
              .startTime(startTime)
              .keepsTimelines(measurementFile != null)
              .seriesInterval(
                  interval.compareTo(MIN_SERIES_INTERVAL) > 0 ? interval : MIN_SERIES_INTERVAL)
              .build();
      var _ = load.computeKeyCount(groupCount); // Refuses too many keys before a cluster starts.
      return new BenchPlan(
          scenario,
          load,
          duration,
          averageLoadDuration,
          restartInterval,
          Quantities.parseByteCount(dataSize),
          Quantities.parseByteCount(backlogSize),
          !skipsCheck);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  /** Fails before the run, instead of losing its result afterwards. */
  private void checkOutputFiles() {
    if (skipsCheck && historyFile == null) {
      throw new ConfigException("--no-check needs --history");
    }
    if (historyFile != null && Files.exists(historyFile)) {
      throw new ConfigException(historyFile + " exists; --history never overwrites a file");
    }
    checkParentExists(historyFile);
    checkParentExists(plotFile);
    checkParentExists(measurementFile);
  }

  private static void checkParentExists(@Nullable Path file) {
    if (file != null && !Files.isDirectory(file.toAbsolutePath().resolveSibling("."))) {
      throw new ConfigException("the directory of " + file + " does not exist");
    }
  }
}
