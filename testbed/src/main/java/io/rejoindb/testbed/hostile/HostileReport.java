package io.rejoindb.testbed.hostile;

import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * The result of a run.
 *
 * @param violations wrong replies, timeouts, and closed connections that had never paused
 * @param completedCount the pipelines whose replies all arrived and were right
 * @param refusedCount the pipelines that were right up to a refusal for overload
 * @param evictedCount the pipelines whose connection was closed after it had paused
 * @param probeRefusals the refusals of the small requests on a connection of their own
 * @param probeLatencyMicros the latencies of those requests, which are sent one at a time
 */
public record HostileReport(
    List<String> violations,
    long completedCount,
    long refusedCount,
    long evictedCount,
    List<String> probeRefusals,
    Histogram probeLatencyMicros) {
  @Override
  public String toString() {
    return "%d pipelines completed, %d refused, %d evicted; %d violations; %d small requests, %d refused, p99 %d us, maximum %d us"
        .formatted(
            completedCount,
            refusedCount,
            evictedCount,
            violations.size(),
            probeLatencyMicros.getTotalCount(),
            probeRefusals.size(),
            probeLatencyMicros.getValueAtPercentile(99),
            probeLatencyMicros.getMaxValue());
  }
}
