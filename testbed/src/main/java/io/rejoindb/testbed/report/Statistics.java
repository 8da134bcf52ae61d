package io.rejoindb.testbed.report;

import java.util.List;

/** The measurements of a run. Times are relative to the end of the warm-up. */
public record Statistics(
    PhaseSummary total,
    List<PhaseSummary> phases,
    List<Interval> series,
    List<Event> events,
    Measurements measurements) {

  /** The requests whose intended send time is in the interval that starts at {@code seconds}. */
  public record Interval(double seconds, LatencySummary writes, LatencySummary reads) {}

  /** Something that was done to the cluster. */
  public record Event(double seconds, String label) {}
}
