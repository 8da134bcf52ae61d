package io.rejoindb.testbed.report;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The histograms of a whole run. Unlike percentiles, those of concurrent generators can be added.
 */
public final class Measurements {
  final int groupCount;
  final long intervalNanos;
  final long startNanos;
  final long durationNanos;
  final long writeCount;
  final long readCount;
  final Samples samples;

  Measurements(
      int groupCount,
      long intervalNanos,
      long startNanos,
      long durationNanos,
      long writeCount,
      long readCount,
      Samples samples) {
    this.groupCount = groupCount;
    this.intervalNanos = intervalNanos;
    this.startNanos = startNanos;
    this.durationNanos = durationNanos;
    this.writeCount = writeCount;
    this.readCount = readCount;
    this.samples = samples;
  }

  /**
   * Adds the measurements of several generators, aligned by their clocks. A group's stall is the
   * longest that any one generator saw, which is never shorter than the group's own.
   *
   * @throws IllegalArgumentException if the runs differ in their groups or series intervals, or do
   *     not all overlap in time
   */
  public static Measurements merge(List<Measurements> runs) {
    Measurements first = runs.getFirst();
    long startNanos = runs.stream().mapToLong(run -> run.startNanos).min().orElseThrow();
    long firstEndNanos = runs.stream().mapToLong(Measurements::getEndNanos).min().orElseThrow();
    var samples = new Samples();
    for (Measurements run : runs) {
      if (run.groupCount != first.groupCount || run.intervalNanos != first.intervalNanos) {
        throw new IllegalArgumentException("the runs differ in their group count or duration");
      }
      if (run.startNanos > firstEndNanos) {
        throw new IllegalArgumentException("one run ended before another started");
      }
      samples.add(run.samples, Math.toIntExact((run.startNanos - startNanos) / run.intervalNanos));
    }
    return new Measurements(
        first.groupCount,
        first.intervalNanos,
        startNanos,
        runs.stream().mapToLong(Measurements::getEndNanos).max().orElseThrow() - startNanos,
        runs.stream().mapToLong(run -> run.writeCount).sum(),
        runs.stream().mapToLong(run -> run.readCount).sum(),
        samples);
  }

  /** Returns the statistics of this run as a whole, without phases or events. */
  public Statistics computeStatistics() {
    return computeStatistics(List.of(), List.of());
  }

  Statistics computeStatistics(List<PhaseSummary> phases, List<Statistics.Event> events) {
    List<Statistics.Interval> series =
        IntStream.range(0, samples.intervals.size())
            .mapToObj(index ->
                new Statistics.Interval(
                    index * intervalNanos / 1e9,
                    samples.intervals.get(index).writes.summarize(),
                    samples.intervals.get(index).reads.summarize()))
            .toList();
    return new Statistics(PhaseSummary.create("total", this), phases, series, events, this);
  }

  private long getEndNanos() {
    return startNanos + durationNanos;
  }
}
