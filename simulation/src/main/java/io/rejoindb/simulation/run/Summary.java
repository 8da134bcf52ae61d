package io.rejoindb.simulation.run;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** The totals of a range of seeds. Thread-safe. */
public final class Summary {
  /** Bounds the memory and the output of a range in which most seeds fail. */
  private static final int MAX_LISTED_FAILURE_COUNT = 1_000;

  private static final int MAX_PRINTED_FAILURE_COUNT = 40;
  private static final int MAX_MESSAGE_LENGTH = 300;

  private record Tally(LongAdder occurrenceCount, LongAdder seedCount) {}

  private final Map<Enum<?>, Tally> tallies = new ConcurrentHashMap<>();
  private final SortedMap<Long, String> failures = new ConcurrentSkipListMap<>();
  private final LongAdder seedCount = new LongAdder();
  private final LongAdder eventCount = new LongAdder();
  private final LongAccumulator maxEventCount = new LongAccumulator(Math::max, 0);
  private final LongAdder simulatedMillis = new LongAdder();

  public void add(RunResult result) {
    seedCount.increment();
    eventCount.add(result.eventCount());
    maxEventCount.accumulate(result.eventCount());
    simulatedMillis.add(result.simulatedNanos() / (SECOND / 1_000));
    addTally(result.verdict(), 1);
    result.counters().forEach(this::addTally);
    if (result.failure() != null && failures.size() < MAX_LISTED_FAILURE_COUNT) {
      String line = result.failure().toString().lines().findFirst().orElse("");
      line = line.replace("io.rejoindb.simulation.kernel.Violation: ", "");
      failures.put(result.seed(), line.substring(0, Math.min(line.length(), MAX_MESSAGE_LENGTH)));
    }
  }

  private void addTally(Enum<?> key, long count) {
    Tally tally = tallies.computeIfAbsent(key, _ -> new Tally(new LongAdder(), new LongAdder()));
    tally.occurrenceCount.add(count);
    tally.seedCount.increment();
  }

  /** Returns the number of seeds in which {@code key}, a verdict, fault or path, occurred. */
  public long countSeedsWith(Enum<?> key) {
    Tally tally = tallies.get(key);
    return tally == null ? 0 : tally.seedCount.sum();
  }

  /** Returns the first line of each failure, by seed. */
  public SortedMap<Long, String> getFailures() {
    return failures;
  }

  public String formatText(Duration elapsed) {
    StringBuilder text =
        new StringBuilder("%-44s %14s %12s%n".formatted("", "occurrences", "seeds"));
    sortTallies()
        .forEach((name, tally) ->
            text.append(
                "%-44s %14d %12d%n"
                    .formatted(name, tally.occurrenceCount.sum(), tally.seedCount.sum())));
    failures.entrySet().stream()
        .limit(MAX_PRINTED_FAILURE_COUNT)
        .forEach(entry -> text.append("seed %d: %s%n".formatted(entry.getKey(), entry.getValue())));
    return text + formatTotals(elapsed);
  }

  public String formatTotals(Duration elapsed) {
    return String.format(
        Locale.ROOT,
        "%d seeds, %d failed, %.0f seeds/s, %d events (at most %d in a seed), %d simulated seconds",
        seedCount.sum(),
        countSeedsWith(Verdict.FAILED),
        computeRate(elapsed),
        eventCount.sum(),
        maxEventCount.get(),
        simulatedMillis.sum() / 1_000);
  }

  public String formatJson(Duration elapsed) {
    String failureList =
        failures.entrySet().stream()
            .map(entry -> "\"%d\":\"%s\"".formatted(entry.getKey(), sanitize(entry.getValue())))
            .collect(joining(","));
    String countList =
        sortTallies().entrySet().stream()
            .map(entry ->
                "\"%s\":{\"occurrence_count\":%d,\"seed_count\":%d}"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().occurrenceCount.sum(),
                        entry.getValue().seedCount.sum()))
            .collect(joining(","));
    return String.format(
        Locale.ROOT,
        "{\"seed_count\":%d,\"failed_seed_count\":%d,\"seeds_per_second\":%.1f,\"event_count\":%d,"
            + "\"simulated_seconds\":%d,\"failures\":{%s},\"counts\":{%s}}",
        seedCount.sum(),
        countSeedsWith(Verdict.FAILED),
        computeRate(elapsed),
        eventCount.sum(),
        simulatedMillis.sum() / 1_000,
        failureList,
        countList);
  }

  private double computeRate(Duration elapsed) {
    return (double) seedCount.sum() * SECOND / Math.max(1, elapsed.toNanos());
  }

  private SortedMap<String, Tally> sortTallies() {
    SortedMap<String, Tally> sorted = new TreeMap<>();
    tallies.forEach(
        (key, tally) -> sorted.put(key.getDeclaringClass().getSimpleName() + "." + key, tally));
    return sorted;
  }

  /** Replaces the characters that a JSON string would have to escape. */
  private static String sanitize(String message) {
    return message.replaceAll("[\"\\\\\\p{Cntrl}]", "'");
  }
}
