package io.rejoindb.connection.metrics;

import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;

/** The calls, time and errors of each command. One thread records; any thread reads. */
public final class CommandStatistics {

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

  private final AtomicLongArray values = new AtomicLongArray(CommandId.MAX_COUNT * FIELD_COUNT);

  /** As in Valkey, a rejected command counts as no call. */
  public void recordCall(CommandId command, long latencyNanos, Reply reply) {
    int commandIndex = command.index();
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
  public static List<String> formatLines(List<CommandStatistics> parts) {
    List<String> lines = new ArrayList<>();
    for (CommandId command : CommandId.listKnownIds()) {
      int index = command.index();
      long callCount = sumValues(parts, index * FIELD_COUNT + CALLS_OFFSET);
      long rejectionCount = sumValues(parts, index * FIELD_COUNT + REJECTIONS_OFFSET);
      if (callCount > 0 || rejectionCount > 0) {
        long micros =
            Long.divideUnsigned(sumValues(parts, index * FIELD_COUNT + NANOS_OFFSET), 1_000);
        lines.add(
            String.format(
                Locale.ROOT,
                "cmdstat_%s:calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=%d,failed_calls=%d",
                command.name(),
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
