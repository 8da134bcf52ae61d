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

  long getEndNanos() {
    return startNanos + durationNanos;
  }
}
