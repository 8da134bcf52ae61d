package io.rejoindb.testbed.report;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The measurements of one phase, or of all phases.
 *
 * @param schedulingLag how late the generator sent its requests; part of every latency
 * @param conditionFailedCount transactions that were answered, with a false condition
 */
public record PhaseSummary(
    String name,
    double seconds,
    double writesPerSecond,
    double readsPerSecond,
    LatencySummary writes,
    LatencySummary reads,
    LatencySummary schedulingLag,
    long conditionFailedCount,
    Map<String, Long> failureCountsByReason,
    List<Group> groups) {

  /**
   * The measurements of one replica group.
   *
   * @param longestWriteStallEndTime when the group acknowledged a write again, or the run ended
   */
  public record Group(
      int id,
      LatencySummary writes,
      LatencySummary reads,
      double longestWriteStallMillis,
      Instant longestWriteStallEndTime) {}

  static PhaseSummary create(String name, Measurements run) {
    Samples samples = run.samples;
    double seconds = run.durationNanos / 1e9;
    var allGroups = new Samples.Bucket(Samples.GROUP_DIGIT_COUNT);
    List<Group> groups = new ArrayList<>();
    for (int id = 0; id < run.groupCount; id++) {
      Samples.Bucket bucket = samples.groups.get(id);
      allGroups.add(bucket);
      groups.add(
          new Group(
              id,
              bucket.writes.summarize(),
              bucket.reads.summarize(),
              bucket.longestStallNanos / 1e6,
              Instant.EPOCH.plusNanos(bucket.longestStallEndNanos)));
    }
    return new PhaseSummary(
        name,
        seconds,
        seconds == 0 ? 0 : run.writeCount / seconds,
        seconds == 0 ? 0 : run.readCount / seconds,
        allGroups.writes.summarize(),
        allGroups.reads.summarize(),
        samples.schedulingLag.summarize(),
        samples.conditionFailedCount,
        samples.failureCountsByReason,
        groups);
  }

  public long getFailedRequestCount() {
    return writes.failedCount() + reads.failedCount();
  }

  /** Returns the group with the highest write p99. */
  public Group findWorstGroup() {
    return Collections.max(groups, Comparator.comparingDouble(group -> group.writes().p99Millis()));
  }

  public Group findGroupWithLongestStall() {
    return Collections.max(groups, Comparator.comparingDouble(Group::longestWriteStallMillis));
  }
}
