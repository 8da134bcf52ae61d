package io.rejoindb.testbed.report;

import io.rejoindb.testbed.check.CheckResult;
import io.rejoindb.testbed.check.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Adds the measurement files of concurrent generators. */
public final class MeasurementMerger {
  private record Input(Path file, Measurements header, Duration clockOffset) {}

  private MeasurementMerger() {}

  /**
   * Returns the sum of the runs in {@code files}, whose order does not matter. Each series is
   * aligned to the nearest interval of the earliest run. A group's stall ends when any generator
   * gets an acknowledgement. The sum has a verdict if every run has one, or if any run has a
   * violation.
   *
   * @param clockOffsets for each file, by how much its generator's clock was ahead
   * @throws IllegalArgumentException if a file is damaged, or if any two runs differ in their
   *     groups or series intervals or do not overlap in time
   */
  public static LoadReport mergeFiles(List<Path> files, List<Duration> clockOffsets)
      throws IOException {
    List<Input> inputs = sortByStartTime(files, clockOffsets);
    Measurements first = inputs.getFirst().header();
    var samples = new Samples();
    List<Timeline> timelines = LoadRecorder.createTimelines(first.groupCount);
    List<CheckResult> checkResults = new ArrayList<>();
    long endNanos = first.startNanos;
    long writeCount = 0;
    long readCount = 0;
    // One file at a time: the histograms of 400 groups take tens of megabytes.
    for (Input input : inputs) {
      MeasurementFile.Content content = MeasurementFile.read(input.file());
      Measurements run = content.run();
      checkCompatibility(input, inputs.getLast());
      double intervalOffset = (double) (run.startNanos - first.startNanos) / first.intervalNanos;
      samples.add(run.samples, Math.toIntExact(Math.round(intervalOffset)));
      endNanos = Math.max(endNanos, run.getEndNanos());
      writeCount += run.writeCount;
      readCount += run.readCount;
      for (int group = 0; group < run.groupCount; group++) {
        timelines.get(group).add(run.timelines.get(group), input.clockOffset().toNanos());
      }
      if (content.checkResult() != null) {
        checkResults.add(content.checkResult());
      }
    }
    replaceStalls(samples, timelines);
    var sum =
        new Measurements(
            first.groupCount,
            first.intervalNanos,
            first.startNanos,
            endNanos - first.startNanos,
            writeCount,
            readCount,
            samples,
            timelines);
    CheckResult checkResult = addCheckResults(checkResults);
    boolean hasVerdict = checkResults.size() == files.size() || checkResult.violationCount() > 0;
    return new LoadReport(sum.computeStatistics(), hasVerdict ? checkResult : null, null);
  }

  private static void replaceStalls(Samples samples, List<Timeline> timelines) {
    for (int group = 0; group < timelines.size(); group++) {
      Timeline.Span stall = timelines.get(group).findLongestStall();
      samples.groups.get(group).longestStallNanos = stall.endNanos() - stall.startNanos();
      samples.groups.get(group).longestStallEndNanos = stall.endNanos();
    }
  }

  private static CheckResult addCheckResults(List<CheckResult> results) {
    Map<Violation.Kind, Long> counts = new EnumMap<>(Violation.Kind.class);
    for (CheckResult result : results) {
      result.violationCounts().forEach((kind, count) -> counts.merge(kind, count, Long::sum));
    }
    return new CheckResult(
        results.stream().mapToLong(CheckResult::checkedOperationCount).sum(),
        results.stream().mapToLong(CheckResult::readBackKeyCount).sum(),
        results.stream().map(CheckResult::clockSkew).max(Duration::compareTo).orElse(Duration.ZERO),
        counts,
        results.stream().flatMap(result -> result.examples().stream()).toList());
  }

  private static List<Input> sortByStartTime(List<Path> files, List<Duration> clockOffsets)
      throws IOException {
    List<Input> inputs = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      Path file = files.get(index);
      inputs.add(new Input(file, MeasurementFile.readHeader(file), clockOffsets.get(index)));
    }
    inputs.sort(
        Comparator.comparingLong((Input input) -> input.header().startNanos)
            .thenComparing(Input::file));
    return inputs;
  }

  private static void checkCompatibility(Input input, Input last) {
    Measurements run = input.header();
    if (run.groupCount != last.header().groupCount
        || run.intervalNanos != last.header().intervalNanos) {
      throw new IllegalArgumentException(
          "%s and %s differ in their group count or duration".formatted(input.file(), last.file()));
    }
    if (run.getEndNanos() < last.header().startNanos) {
      throw new IllegalArgumentException(
          "%s ended before %s started".formatted(input.file(), last.file()));
    }
  }
}
