package io.rejoindb.testbed.report;

/**
 * Percentiles over answered and failed requests; one that falls on a failure is infinite. The last
 * two leave failures out.
 */
public record LatencySummary(
    long answeredCount,
    long failedCount,
    double p50Millis,
    double p99Millis,
    double p999Millis,
    double maxMillis,
    double answeredP50Millis,
    double answeredP99Millis) {

  public boolean isEmpty() {
    return answeredCount + failedCount == 0;
  }
}
