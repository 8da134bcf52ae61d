package io.rejoindb.testbed.report;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
  final List<Timeline> timelines;

  Measurements(
      int groupCount,
      long intervalNanos,
      long startNanos,
      long durationNanos,
      long writeCount,
      long readCount,
      Samples samples,
      List<Timeline> timelines) {
    this.groupCount = groupCount;
    this.intervalNanos = intervalNanos;
    this.startNanos = startNanos;
    this.durationNanos = durationNanos;
    this.writeCount = writeCount;
    this.readCount = readCount;
    this.samples = samples;
    this.timelines = timelines;
  }

  /**
   * Returns the slowest requests of {@code group} that were outstanding within {@code margin} of
   * {@code time}.
   *
   * @throws IllegalArgumentException if this run has no such group, or does not include that time
   */
  public SlowestRequests findSlowestRequests(int group, Instant time, Duration margin) {
    Instant start = Instant.EPOCH.plusNanos(startNanos);
    Instant end = start.plusNanos(durationNanos);
    if (group < 0 || group >= groupCount) {
      throw new IllegalArgumentException(
          "the group must be from 0 to %d, but is %d".formatted(groupCount - 1, group));
    }
    if (time.isBefore(start.minus(margin)) || time.isAfter(end.plus(margin))) {
      throw new IllegalArgumentException(
          "the time must be from %s to %s, but is %s".formatted(start, end, time));
    }
    long firstNanos = Instant.EPOCH.until(time.minus(margin)).toNanos();
    long lastNanos = Instant.EPOCH.until(time.plus(margin)).toNanos();
    Timeline timeline = timelines.get(group);
    return new SlowestRequests(
        group,
        time,
        timeline.findSlowestMillis(true, firstNanos, lastNanos),
        timeline.findSlowestMillis(false, firstNanos, lastNanos));
  }

  /**
   * Writes one CSV row per write: its group, its intended send time and its latency. Of a
   * generator's writes to one group that ended in the same millisecond, only the slowest has a row.
   */
  public void writeTimeline(Path file) throws IOException {
    try (Writer output = Files.newBufferedWriter(file)) {
      output.write("group,start_epoch_ms,latency_ms\n");
      for (int group = 0; group < groupCount; group++) {
        for (Timeline.Span write : timelines.get(group).listWrites()) {
          long startMillis = TimeUnit.NANOSECONDS.toMillis(write.startNanos());
          output.write(group + "," + startMillis + "," + write.getMillis() + "\n");
        }
      }
    }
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
