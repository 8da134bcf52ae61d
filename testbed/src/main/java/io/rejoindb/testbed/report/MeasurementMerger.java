package io.rejoindb.testbed.report;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Adds the measurement files of concurrent generators. */
public final class MeasurementMerger {
  private record Input(Path file, Measurements header) {}

  private MeasurementMerger() {}

  /**
   * Returns the sum of the runs in {@code files}, whose order does not matter. Each series is
   * aligned to the nearest interval of the earliest run. A group's stall is the longest of all
   * runs, which is never shorter than the group's own.
   *
   * @throws IllegalArgumentException if a file is damaged, or if any two runs differ in their
   *     groups or series intervals or do not overlap in time
   */
  public static Measurements mergeFiles(List<Path> files) throws IOException {
    List<Input> inputs = sortByStartTime(files);
    Measurements first = inputs.getFirst().header();
    var samples = new Samples();
    long endNanos = first.startNanos;
    long writeCount = 0;
    long readCount = 0;
    // One file at a time: the histograms of 400 groups take tens of megabytes.
    for (Input input : inputs) {
      Measurements run = MeasurementFile.read(input.file());
      checkCompatibility(input, inputs.getLast());
      double intervalOffset = (double) (run.startNanos - first.startNanos) / first.intervalNanos;
      samples.add(run.samples, Math.toIntExact(Math.round(intervalOffset)));
      endNanos = Math.max(endNanos, run.getEndNanos());
      writeCount += run.writeCount;
      readCount += run.readCount;
    }
    return new Measurements(
        first.groupCount,
        first.intervalNanos,
        first.startNanos,
        endNanos - first.startNanos,
        writeCount,
        readCount,
        samples);
  }

  private static List<Input> sortByStartTime(List<Path> files) throws IOException {
    List<Input> inputs = new ArrayList<>();
    for (Path file : files) {
      inputs.add(new Input(file, MeasurementFile.readHeader(file)));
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
