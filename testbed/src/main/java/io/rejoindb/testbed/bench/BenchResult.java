package io.rejoindb.testbed.bench;

import io.rejoindb.testbed.report.LoadReport;
import io.rejoindb.testbed.report.TextReports;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark.
 *
 * @param measurements what the scenario counted and timed, by JSON field name
 */
public record BenchResult(Scenario scenario, Map<String, Long> measurements, LoadReport report) {
  public String toText() {
    var text = new StringBuilder(TextReports.formatLine("Scenario", scenario.toString()));
    measurements.forEach(
        (name, value) -> text.append(TextReports.formatLine("", name + " = " + value)));
    return text + report.toText();
  }

  public Map<String, @Nullable Object> toJson() {
    Map<String, @Nullable Object> json = new LinkedHashMap<>();
    json.put("scenario", scenario.toString());
    json.putAll(measurements);
    json.putAll(report.toJson());
    return json;
  }
}
