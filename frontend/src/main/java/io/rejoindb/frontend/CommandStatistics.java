package io.rejoindb.frontend;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The calls, time and errors of each command. One thread records; any thread reads. */
final class CommandStatistics {
  /** The command index of input that names no command. */
  static final int UNKNOWN_INDEX = 0;

  private static final List<String> NAMES =
      Stream.of(
              Stream.of("NULL"),
              CommandSpecs.getAll().stream()
                  .filter(CommandSpec::isSupported)
                  .map(CommandSpec::getName),
              LocalCommandTable.getNames().stream())
          .flatMap(names -> names)
          .distinct()
          .toList();
  private static final Map<String, Integer> INDEXES =
      IntStream.range(0, NAMES.size())
          .boxed()
          .collect(Collectors.toMap(NAMES::get, index -> index));

  private static final int CALLS_OFFSET = 0;
  private static final int NANOS_OFFSET = 1;
  private static final int ERRORS_OFFSET = 2;
  private static final int REJECTIONS_OFFSET = 3;
  private static final int FIELD_COUNT = 4;

  /** The error codes of a command that was not executed. */
  private static final Set<String> REJECTION_CODES =
      Set.of(
          "MOVED",
          "NOTAPPLIED",
          "NOAUTH",
          "NOPERM",
          "CROSSSLOT",
          "WRONGCLUSTER",
          "WRONGGROUP",
          "ROLLEDBACK");

  private final AtomicLongArray values = new AtomicLongArray(NAMES.size() * FIELD_COUNT);

  static int getCommandIndex(String name) {
    return INDEXES.getOrDefault(name, UNKNOWN_INDEX);
  }

  static String getCommandName(int commandIndex) {
    return NAMES.get(commandIndex);
  }

  /** As in Valkey, a rejected command counts as no call. */
  void recordCall(int commandIndex, long latencyNanos, Reply reply) {
    if (reply instanceof Reply.SimpleError error) {
      if (REJECTION_CODES.contains(error.code())) {
        addValue(commandIndex * FIELD_COUNT + REJECTIONS_OFFSET, 1);
        return;
      }
      addValue(commandIndex * FIELD_COUNT + ERRORS_OFFSET, 1);
    }
    addValue(commandIndex * FIELD_COUNT + CALLS_OFFSET, 1);
    addValue(commandIndex * FIELD_COUNT + NANOS_OFFSET, latencyNanos);
  }

  /** Returns the lines of {@code INFO commandstats} for the sum of {@code parts}. */
  static List<String> formatLines(List<CommandStatistics> parts) {
    List<String> lines = new ArrayList<>();
    for (int index = UNKNOWN_INDEX + 1; index < NAMES.size(); index++) {
      long callCount = sumValues(parts, index * FIELD_COUNT + CALLS_OFFSET);
      long rejectionCount = sumValues(parts, index * FIELD_COUNT + REJECTIONS_OFFSET);
      if (callCount > 0 || rejectionCount > 0) {
        long micros =
            Long.divideUnsigned(sumValues(parts, index * FIELD_COUNT + NANOS_OFFSET), 1_000);
        lines.add(
            String.format(
                Locale.ROOT,
                "cmdstat_%s:calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d",
                NAMES.get(index),
                callCount,
                micros,
                (double) micros / Math.max(1, callCount),
                rejectionCount,
                sumValues(parts, index * FIELD_COUNT + ERRORS_OFFSET)));
      }
    }
    return lines;
  }

  private static long sumValues(List<CommandStatistics> parts, int valueIndex) {
    return parts.stream().mapToLong(part -> part.values.getOpaque(valueIndex)).sum();
  }

  private void addValue(int valueIndex, long amount) {
    values.setOpaque(valueIndex, values.getPlain(valueIndex) + amount);
  }
}
