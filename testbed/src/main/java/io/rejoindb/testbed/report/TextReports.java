package io.rejoindb.testbed.report;

import io.rejoindb.testbed.check.CheckResult;
import java.util.Locale;

/** Formats reports as lines of a label and a value. */
public final class TextReports {
  private final StringBuilder text = new StringBuilder();

  private TextReports() {}

  public static String formatCheckResult(CheckResult result) {
    var report = new TextReports();
    report.appendCheckResult(result);
    return report.text.toString();
  }

  public static String formatSlowestRequests(SlowestRequests requests) {
    return formatLine(
        "Group " + requests.group(),
        "around %s: slowest write %s, slowest read %s"
            .formatted(
                requests.time(),
                formatMillis(requests.writeMillis()),
                formatMillis(requests.readMillis())));
  }

  /** Returns one line, aligned with those of the reports. */
  public static String formatLine(String label, String value) {
    return "%-20s%s\n".formatted(label, value);
  }

  static String formatLoadReport(LoadReport load) {
    var report = new TextReports();
    Statistics statistics = load.statistics();
    report.appendSummary(statistics.total());
    if (statistics.phases().size() > 1) {
      statistics.phases().forEach(report::appendPhase);
    }
    ResourceUsage usage = load.resourceUsage();
    if (usage != null) {
      report.appendResourceUsage(usage, statistics.total());
    }
    CheckResult checkResult = load.checkResult();
    if (checkResult == null) {
      report.appendLine("History", "not checked");
    } else {
      report.appendCheckResult(checkResult);
    }
    return report.text.toString();
  }

  static String formatMillis(double millis) {
    if (Double.isInfinite(millis)) {
      return "infinite";
    }
    return String.format(Locale.ROOT, millis < 10 ? "%.2f ms" : "%,.0f ms", millis);
  }

  private void appendSummary(PhaseSummary summary) {
    appendLine(
        "Throughput",
        "%,.0f writes/s and %,.0f reads/s for %.0f s",
        summary.writesPerSecond(),
        summary.readsPerSecond(),
        summary.seconds());
    appendLatencies("Write latency", summary.writes());
    appendLatencies("Read latency", summary.reads());
    if (!summary.writes().isEmpty()) {
      PhaseSummary.Group worst = summary.findWorstGroup();
      PhaseSummary.Group stalled = summary.findGroupWithLongestStall();
      appendLine(
          "Worst group",
          "write p99 %s (group %d)",
          formatMillis(worst.writes().p99Millis()),
          worst.id());
      appendLine(
          "Longest write stall",
          "%s (group %d)",
          formatMillis(stalled.longestWriteStallMillis()),
          stalled.id());
    }
    appendLatencies("Generator lag", summary.schedulingLag());
    appendLine("Failed requests", "%,d", summary.getFailedRequestCount());
    summary
        .failureCountsByReason()
        .forEach((reason, count) -> appendLine("", "%,d %s", count, reason));
  }

  private void appendPhase(PhaseSummary phase) {
    appendLine(
        "Phase " + phase.name(),
        "%,.0f writes/s, %,.0f reads/s, worst group's write p99 %s, %,d failed",
        phase.writesPerSecond(),
        phase.readsPerSecond(),
        formatMillis(phase.findWorstGroup().writes().p99Millis()),
        phase.getFailedRequestCount());
  }

  private void appendResourceUsage(ResourceUsage usage, PhaseSummary summary) {
    appendLine(
        "CPU",
        "%.1f us per operation, %.2f cores per group; generator %.2f cores",
        usage.computeCpuMicrosPerOperation(summary),
        usage.serverCores() / summary.groups().size(),
        usage.generatorCores());
    appendLine(
        "Memory per replica",
        "mean %.0f MiB, max %.0f MiB",
        usage.meanMemoryMib(),
        usage.maxMemoryMib());
  }

  private void appendCheckResult(CheckResult result) {
    appendLine(
        "History",
        "%,d operations checked, %,d keys read back",
        result.checkedOperationCount(),
        result.readBackKeyCount());
    if (!result.clockSkew().isZero()) {
      appendLine("Clock skew allowed", "%s", formatMillis(result.clockSkew().toNanos() / 1e6));
    }
    appendLine("Violations", "%,d", result.violationCount());
    result
        .violationCounts()
        .forEach((kind, count) -> appendLine("", "%,d %s", count, kind.getLabel()));
    result.examples().forEach(violation -> text.append("  ").append(violation).append('\n'));
  }

  private void appendLatencies(String label, LatencySummary latencies) {
    if (!latencies.isEmpty()) {
      appendLine(
          label,
          "p50 %s, p99 %s, p99.9 %s, max %s",
          formatMillis(latencies.p50Millis()),
          formatMillis(latencies.p99Millis()),
          formatMillis(latencies.p999Millis()),
          formatMillis(latencies.maxMillis()));
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of this project.
  private void appendLine(String label, String format, Object... arguments) {
    text.append(formatLine(label, String.format(Locale.ROOT, format, arguments)));
  }
}
