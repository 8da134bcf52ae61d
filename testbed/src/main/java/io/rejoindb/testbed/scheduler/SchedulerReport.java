package io.rejoindb.testbed.scheduler;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.Treatment;
import io.rejoindb.testbed.report.TextReports;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a scheduler did on this machine.
 *
 * @param problems crashes, and groups or processes that did not react as they must
 */
public record SchedulerReport(List<Outcome> outcomes, List<String> problems) {
  /** What the group did with one process that a fault started or left as a zombie. */
  public record ProcessOutcome(MemberName name, Treatment treatment) {
    @Override
    public String toString() {
      return name + " " + treatment;
    }
  }

  /** One injected fault. */
  public record Outcome(FaultKind kind, List<ProcessOutcome> processes) {}

  public Map<FaultKind, Long> countFaults() {
    return count(outcomes.stream().map(Outcome::kind));
  }

  public Map<Treatment, Long> countTreatments() {
    return countTreatments(outcomes.stream());
  }

  /** Returns aligned lines: the totals, then one for each kind of fault. */
  public String toText() {
    StringBuilder text = new StringBuilder();
    text.append(TextReports.formatLine("Faults injected", Integer.toString(outcomes.size())));
    countFaults()
        .forEach((kind, count) -> {
          var treatments = countTreatments(outcomes.stream().filter(o -> o.kind() == kind));
          String value = "%-21s%3d  %s".formatted(kind, count, formatCounts(treatments));
          text.append(TextReports.formatLine("", value.strip()));
        });
    text.append(TextReports.formatLine("Processes", formatCounts(countTreatments())));
    problems.forEach(problem -> text.append(TextReports.formatLine("Problem", problem)));
    return text.toString();
  }

  /** Returns the report as an ordered map of JSON values. */
  public Map<String, Object> toJson() {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("fault_counts", countFaults());
    json.put("treatment_counts", countTreatments());
    json.put("scheduler_problems", problems);
    return json;
  }

  private static Map<Treatment, Long> countTreatments(Stream<Outcome> selected) {
    return count(
        selected.flatMap(outcome -> outcome.processes().stream()).map(ProcessOutcome::treatment));
  }

  private static <T extends Comparable<T>> Map<T, Long> count(Stream<T> values) {
    return values.collect(
        Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
  }

  private static String formatCounts(Map<Treatment, Long> counts) {
    return counts.entrySet().stream()
        .map(entry -> entry.getValue() + " " + entry.getKey())
        .collect(Collectors.joining(", "));
  }
}
