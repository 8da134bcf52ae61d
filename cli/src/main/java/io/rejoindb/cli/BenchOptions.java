package io.rejoindb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Quantities;
import io.rejoindb.testbed.bench.BenchException;
import io.rejoindb.testbed.bench.BenchPlan;
import io.rejoindb.testbed.bench.BenchResult;
import io.rejoindb.testbed.bench.Benchmark;
import io.rejoindb.testbed.bench.Scenario;
import io.rejoindb.testbed.cluster.Directories;
import io.rejoindb.testbed.report.LatencyPlot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
      description = "Where to create the temporary directory for volumes, logs and histories.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--history", paramLabel = "FILE", description = "Keep the history in a new FILE.")
  @Nullable Path historyFile;

  @Option(
      names = "--no-check",
      description = "Only record the history, to check it with those of other generators.")
  boolean skipsCheck;

  @Option(names = "--plot", paramLabel = "FILE", description = "Write latency over time as SVG.")
  @Nullable Path plotFile;

  @Mixin ReportOptions report;

  /**
   * Runs the benchmark, prints its report, and returns the exit code. After a violation or an error
   * the temporary directory remains, as evidence.
   */
  public int execute(String systemName, int groupCount, SystemRunner runner)
      throws IOException, InterruptedException {
    BenchPlan plan = createPlan(groupCount);
    checkOutputFiles();
    Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "bench-");
    report.printProgress("Temporary files are in " + directory);
    Path history = Objects.requireNonNullElse(historyFile, directory.resolve("load.history"));
    BenchResult result;
    try {
      result = runner.run(new Benchmark(plan, history, directory, report::printProgress));
    } catch (BenchException e) {
      report.printProgress("rejoindb: " + e.getMessage());
      return 1;
    }
    report.printReport(result.toJson(), result.toText());
    if (plotFile != null) {
      String title = systemName + ": " + scenario;
      Files.writeString(plotFile, LatencyPlot.render(title, result.report().statistics()), UTF_8);
    }
    if (plan.isChecked() && result.report().violationCount() > 0) {
      return 1;
    }
    Directories.deleteTree(directory);
    return 0;
  }

  private BenchPlan createPlan(int groupCount) {
    Duration interval = duration.dividedBy(MAX_PLANNED_INTERVAL_COUNT);
    try {
      return new BenchPlan(
          scenario,
          traffic
              .createBuilder(scenario, groupCount)
              .warmUp(warmUp)
              .seriesInterval(
                  interval.compareTo(MIN_SERIES_INTERVAL) > 0 ? interval : MIN_SERIES_INTERVAL)
              .build(),
          duration,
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
  }

  private static void checkParentExists(@Nullable Path file) {
    if (file != null && !Files.isDirectory(file.toAbsolutePath().resolveSibling("."))) {
      throw new ConfigException("the directory of " + file + " does not exist");
    }
  }
}
