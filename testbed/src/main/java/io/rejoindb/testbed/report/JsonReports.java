package io.rejoindb.testbed.report;

import io.rejoindb.testbed.check.CheckResult;
import io.rejoindb.testbed.check.Violation;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts reports to ordered maps of JSON values. JSON has no infinite number, so a percentile
 * that falls on a failed request is the string {@code "Infinity"}.
 */
public final class JsonReports {
  private JsonReports() {}

  public static Map<String, @Nullable Object> convertCheckResult(CheckResult result) {
    Map<String, Long> countsByKind = new LinkedHashMap<>();
    result.violationCounts().forEach((kind, count) -> countsByKind.put(kind.getLabel(), count));
    Map<String, @Nullable Object> json = new LinkedHashMap<>();
    json.put("checked_operation_count", result.checkedOperationCount());
    json.put("violation_count", result.violationCount());
    json.put("read_back_key_count", result.readBackKeyCount());
    json.put("clock_skew_ms", round(result.clockSkew().toNanos() / 1e6));
    json.put("violation_counts", countsByKind);
    json.put("violations", result.examples().stream().map(Violation::toString).toList());
    return json;
  }

  public static Map<String, @Nullable Object> convertSlowestRequests(SlowestRequests requests) {
    Map<String, @Nullable Object> json = new LinkedHashMap<>();
    json.put("group", requests.group());
    json.put("time", requests.time().toString());
    json.put("write_max_ms", round(requests.writeMillis()));
    json.put("read_max_ms", round(requests.readMillis()));
    return json;
  }

  static Map<String, @Nullable Object> convertLoadReport(LoadReport report) {
    Statistics statistics = report.statistics();
    PhaseSummary total = statistics.total();
    Map<String, @Nullable Object> json = convertSummary(total);
    CheckResult checkResult = report.checkResult();
    if (checkResult == null) {
      json.put("checked_operation_count", 0);
      json.put("violation_count", null);
    } else {
      json.putAll(convertCheckResult(checkResult));
    }
    ResourceUsage usage = report.resourceUsage();
    if (usage != null) {
      json.put("cpu_us_per_operation", round(usage.computeCpuMicrosPerOperation(total)));
      json.put("server_cores", round(usage.serverCores()));
      json.put("cores_per_group", round(usage.serverCores() / total.groups().size()));
      json.put("generator_cores", round(usage.generatorCores()));
      json.put("replica_memory_mib", round(usage.meanMemoryMib()));
      json.put("max_replica_memory_mib", round(usage.maxMemoryMib()));
    }
    if (statistics.phases().size() > 1) {
      Map<String, Object> phases = new LinkedHashMap<>();
      statistics.phases().forEach(phase -> phases.put(phase.name(), convertSummary(phase)));
      json.put("phases", phases);
    }
    json.put("groups", total.groups().stream().map(JsonReports::convertGroup).toList());
    return json;
  }

  private static Map<String, @Nullable Object> convertSummary(PhaseSummary summary) {
    Map<String, @Nullable Object> json = new LinkedHashMap<>();
    json.put("duration_seconds", round(summary.seconds()));
    json.put("writes_per_second", round(summary.writesPerSecond()));
    json.put("reads_per_second", round(summary.readsPerSecond()));
    json.put("worst_group_write_p99_ms", round(summary.findWorstGroup().writes().p99Millis()));
    json.put(
        "longest_write_stall_ms",
        round(summary.findGroupWithLongestStall().longestWriteStallMillis()));
    putLatencies(json, "write", summary.writes());
    putLatencies(json, "read", summary.reads());
    putLatencies(json, "scheduling_lag", summary.schedulingLag());
    json.put("condition_failed_count", summary.conditionFailedCount());
    json.put("failed_request_count", summary.getFailedRequestCount());
    json.put("failure_counts", summary.failureCountsByReason());
    return json;
  }

  private static Map<String, @Nullable Object> convertGroup(PhaseSummary.Group group) {
    Map<String, @Nullable Object> json = new LinkedHashMap<>();
    json.put("id", group.id());
    json.put("write_count", group.writes().answeredCount());
    json.put("read_count", group.reads().answeredCount());
    json.put("failed_request_count", group.writes().failedCount() + group.reads().failedCount());
    json.put("write_p99_ms", round(group.writes().p99Millis()));
    json.put("read_p99_ms", round(group.reads().p99Millis()));
    json.put("longest_write_stall_ms", round(group.longestWriteStallMillis()));
    json.put("longest_write_stall_end_time", group.longestWriteStallEndTime().toString());
    return json;
  }

  private static void putLatencies(
      Map<String, @Nullable Object> json, String prefix, LatencySummary latencies) {
    json.put(prefix + "_p50_ms", round(latencies.p50Millis()));
    json.put(prefix + "_p99_ms", round(latencies.p99Millis()));
    json.put(prefix + "_p999_ms", round(latencies.p999Millis()));
    json.put(prefix + "_max_ms", round(latencies.maxMillis()));
    if (latencies.failedCount() > 0) {
      json.put("answered_" + prefix + "_p50_ms", round(latencies.answeredP50Millis()));
      json.put("answered_" + prefix + "_p99_ms", round(latencies.answeredP99Millis()));
    }
  }

  private static Object round(double value) {
    return Double.isInfinite(value) ? "Infinity" : Double.valueOf(Math.round(value * 1e3) / 1e3);
  }
}
