package io.rejoindb.testbed.report;

import io.rejoindb.testbed.check.CheckResult;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run.
 *
 * @param checkResult null if the history was recorded for a later check
 * @param resourceUsage null unless the replicas ran on this machine and were monitored
 */
public record LoadReport(
    Statistics statistics,
    @Nullable CheckResult checkResult,
    @Nullable ResourceUsage resourceUsage) {

  /**
   * Returns the number of violations.
   *
   * @throws IllegalStateException if the history was not checked
   */
  public long violationCount() {
    if (checkResult == null) {
      throw new IllegalStateException("the history was not checked");
    }
    return checkResult.violationCount();
  }

  public long failedRequestCount() {
    return statistics.total().getFailedRequestCount();
  }

  public LoadReport withResourceUsage(ResourceUsage usage) {
    return new LoadReport(statistics, checkResult, usage);
  }

  /** Returns the report as aligned lines, each terminated by a line feed. */
  public String toText() {
    return TextReports.formatLoadReport(this);
  }

  /** Returns the report as an ordered, modifiable map of JSON values. */
  public Map<String, @Nullable Object> toJson() {
    return JsonReports.convertLoadReport(this);
  }
}
