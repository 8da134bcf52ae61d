package io.rejoindb.consensus.health;

import java.util.Arrays;

/** The median of the last five samples, which start as zeros. One pause does not move it. */
final class MovingMedian {
  private final ProbeSchedule schedule;
  private final long[] samples = new long[5];
  private int nextIndex;
  private long median;

  MovingMedian(ProbeSchedule schedule) {
    this.schedule = schedule;
  }

  void addSample(long sample) {
    schedule.recordSample(sample, median);
    samples[nextIndex] = sample;
    nextIndex = (nextIndex + 1) % samples.length;
    median = computeLowerMedian(samples.clone());
  }

  long getMedian() {
    return median;
  }

  /** Sorts {@code values}, and returns the lower one in the middle, or 0 if there is none. */
  static long computeLowerMedian(long[] values) {
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }
}
