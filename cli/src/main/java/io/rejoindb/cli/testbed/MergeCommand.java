package io.rejoindb.cli.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ConfigException;
import io.rejoindb.testbed.report.JsonReports;
import io.rejoindb.testbed.report.LatencyPlot;
import io.rejoindb.testbed.report.LoadReport;
import io.rejoindb.testbed.report.MeasurementMerger;
import io.rejoindb.testbed.report.Measurements;
import io.rejoindb.testbed.report.SlowestRequests;
import io.rejoindb.testbed.report.Statistics;
import io.rejoindb.testbed.report.TextReports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rejoindb merge}. */
@Command(
    name = "merge",
    description = "Report the latency and throughput of several load generators as one run.",
    footer = "%nExits with 1 if any generator found a violation.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class MergeCommand implements Callable<Integer> {
  private static final Duration EVENT_MARGIN = Duration.ofSeconds(1);

  @Mixin ReportOptions report;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "Files from 'bench --measurements', of runs at the same time.")
  List<Path> files;

  @Option(names = "--plot", paramLabel = "FILE", description = "Write latency over time as SVG.")
  @Nullable Path plotFile;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write each write's time and latency as CSV.")
  @Nullable Path timelineFile;

  @Option(names = "--title", paramLabel = "TEXT", description = "The title of the plot.")
  String title = "RejoinDB";

  @Option(
      names = "--event",
      paramLabel = "GROUP@TIME",
      description = "Report the group's slowest requests within 1 s of this time. Repeatable.")
  List<String> events = List.of();

  @Option(
      names = "--clock-offsets",
      paramLabel = "MILLISECONDS",
      split = ",",
      description = "For each FILE, by how much its generator's clock was ahead (default: 0).")
  List<Double> clockOffsetMillis = List.of();

  @Override
  public Integer call() throws IOException {
    try {
      LoadReport result = MeasurementMerger.mergeFiles(files, getClockOffsets());
      printResult(result);
      return result.checkResult() == null || result.violationCount() == 0 ? 0 : 1;
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  private void printResult(LoadReport result) throws IOException {
    Statistics statistics = result.statistics();
    List<SlowestRequests> requests =
        events.stream()
            .map(event -> findSlowestRequests(statistics.measurements(), event))
            .toList();
    Map<String, @Nullable Object> json = result.toJson();
    json.put("events", requests.stream().map(JsonReports::convertSlowestRequests).toList());
    var text = new StringBuilder(result.toText());
    requests.stream().map(TextReports::formatSlowestRequests).forEach(text::append);
    report.printReport(json, text.toString());
    if (timelineFile != null) {
      statistics.measurements().writeTimeline(timelineFile);
    }
    if (plotFile != null) {
      Files.writeString(plotFile, LatencyPlot.render(title, statistics), UTF_8);
    }
  }

  private List<Duration> getClockOffsets() {
    if (clockOffsetMillis.isEmpty()) {
      return Collections.nCopies(files.size(), Duration.ZERO);
    }
    if (clockOffsetMillis.size() != files.size()) {
      throw new ConfigException(
          "--clock-offsets has %d values, expected %d"
              .formatted(clockOffsetMillis.size(), files.size()));
    }
    return clockOffsetMillis.stream()
        .map(millis -> Duration.ofNanos(Math.round(millis * 1e6)))
        .toList();
  }

  private static SlowestRequests findSlowestRequests(Measurements run, String event) {
    int separatorIndex = event.indexOf('@');
    try {
      int group = Integer.parseInt(event.substring(0, Math.max(separatorIndex, 0)));
      Instant time = Instant.parse(event.substring(separatorIndex + 1));
      return run.findSlowestRequests(group, time, EVENT_MARGIN);
    } catch (NumberFormatException | DateTimeParseException _) {
      throw new ConfigException("--event must be like 3@2027-01-07T12:00:00Z, but is " + event);
    }
  }
}
