package io.rejoindb.testbed.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts all violations and keeps the first few of each kind. Thread-safe. */
final class ViolationCollector {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  private final Map<Violation.Kind, Long> counts = new EnumMap<>(Violation.Kind.class);
  private final List<Violation> examples = new ArrayList<>();

  synchronized void add(Violation.Kind kind, long key, String detail) {
    if (counts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add(new Violation(kind, key, detail));
    }
  }

  synchronized Map<Violation.Kind, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  synchronized List<Violation> getExamples() {
    return List.copyOf(examples);
  }

  /** Formats a history timestamp so that it can be looked up in the replicas' logs. */
  static String formatTime(long epochNanos) {
    return epochNanos == Long.MIN_VALUE
        ? "the start"
        : Instant.EPOCH.plusNanos(epochNanos).toString();
  }
}
