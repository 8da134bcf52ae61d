package io.rejoindb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.config.ConfigException;
import io.rejoindb.testbed.report.LatencyPlot;
import io.rejoindb.testbed.report.LoadReport;
import io.rejoindb.testbed.report.MeasurementMerger;
import io.rejoindb.testbed.report.Measurements;
import io.rejoindb.testbed.report.Statistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rejoindb merge}. */
@Command(
    name = "merge",
    description = "Report the latency and throughput of several load generators as one run.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MergeCommand implements Callable<Integer> {
  @Mixin ReportOptions report;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "Files from 'bench --measurements', of runs at the same time.")
  List<Path> files;

  @Option(names = "--plot", paramLabel = "FILE", description = "Write latency over time as SVG.")
  @Nullable Path plotFile;

  @Option(names = "--title", paramLabel = "TEXT", description = "The title of the plot.")
  String title = "RejoinDB";

  @Override
  public Integer call() throws IOException {
    Statistics statistics = mergeFiles().computeStatistics();
    var result = new LoadReport(statistics, null, null);
    report.printReport(result.toJson(), result.toText());
    if (plotFile != null) {
      Files.writeString(plotFile, LatencyPlot.render(title, statistics), UTF_8);
    }
    return 0;
  }

  private Measurements mergeFiles() throws IOException {
    try {
      return MeasurementMerger.mergeFiles(files);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }
}
