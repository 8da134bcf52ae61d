package io.rejoindb.consensus.health;

import java.util.Arrays;

/**
 * The median of the last five samples, which one pause does not move. Missing ones count as the
 * lowest so far: as zeros they would make a new process look quicker than the leader.
 */
final class MovingMedian {
  private final ProbeSchedule schedule;
  private final long[] samples = new long[5];
  private long sampleCount;
  private long median;

  MovingMedian(ProbeSchedule schedule) {
    this.schedule = schedule;
  }

  void addSample(long sample) {
    schedule.recordSample(sample, median);
    int index = (int) (sampleCount++ % samples.length);
    if (sampleCount <= samples.length) {
      Arrays.fill(
          samples, index, samples.length, index == 0 ? sample : Math.min(sample, samples[index]));
    }
    samples[index] = sample;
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
