package io.rejoindb.testbed.check;

import static io.rejoindb.testbed.check.ViolationCollector.formatTime;

import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.Operation;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.history.WriteIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a register with unique values is linearizable.
 *
 * <p>A write and the reads of its value are adjacent in any linearization. One exists exactly if no
 * read completes before its write is invoked, and no two values must each precede the other: real
 * time is an interval order, so any longer cycle contains a cycle of two.
 *
 * <p>A value from a source outside the checked histories, or no value, is the register's initial
 * state. That makes a run on existing data checkable by itself.
 */
final class RegisterChecker extends KeyChecker {
  private final Map<Long, Value> valuesByWriteId = HashMap.newHashMap(2);
  private final IntPredicate isCheckedSource;

  RegisterChecker(long key, ViolationCollector violations, IntPredicate isCheckedSource) {
    super(key, violations);
    this.isCheckedSource = isCheckedSource;
  }

  @Override
  void addWriteOrAnsweredRead(Operation operation) {
    if (operation.action() instanceof Action.Put put) {
      valuesByWriteId.computeIfAbsent(put.writeId(), Value::new).addWrite(operation);
    } else if (operation.action() instanceof Action.Get get) {
      valuesByWriteId.computeIfAbsent(get.writeId(), Value::new).addRead(operation);
    }
  }

  @Override
  void checkLinearizability() {
    List<Value> appliedValues = new ArrayList<>(valuesByWriteId.size());
    for (Value value : valuesByWriteId.values()) {
      if (!isCheckedSource.test(WriteIds.getSourceId(value.writeId))) {
        value.includeCompletion(Long.MIN_VALUE);
        appliedValues.add(value);
      } else if (value.isRead ? checkOrigin(value) : value.writeOutcome == Outcome.OK) {
        appliedValues.add(value);
      }
    }
    appliedValues.sort(Comparator.comparingLong(value -> value.earliestCompletionNanos));
    checkOrder(appliedValues);
  }

  /** Returns whether a write explains the reads of {@code value}, and reports it otherwise. */
  private boolean checkOrigin(Value value) {
    Outcome writeOutcome = value.writeOutcome;
    if (writeOutcome == null || value.earliestCompletionNanos < value.writeInvocationNanos) {
      reportViolation(
          Violation.Kind.UNWRITTEN_VALUE,
          "value %s was read at %s, when no write of it had been invoked"
              .formatted(value, formatTime(value.earliestCompletionNanos)));
      return false;
    }
    if (isRejected(writeOutcome)) {
      reportViolation(
          Violation.Kind.REJECTED_WRITE_APPLIED,
          "value %s was read at %s, but its write was reported as not applied"
              .formatted(value, formatTime(value.earliestCompletionNanos)));
      return false;
    }
    return true;
  }

  /** Reports each value that must both precede and follow an earlier one of {@code values}. */
  private void checkOrder(List<Value> values) {
    // Element i is the value with the latest invocation among values 0 to i.
    List<Value> prefixMaxima = new ArrayList<>(values.size());
    for (Value value : values) {
      int predecessorCount =
          countCompletedBefore(values, prefixMaxima.size(), value.latestInvocationNanos);
      if (predecessorCount > 0) {
        Value predecessor = prefixMaxima.get(predecessorCount - 1);
        if (value.earliestCompletionNanos < predecessor.latestInvocationNanos) {
          reportStaleValue(predecessor, value);
        }
      }
      boolean isMaximum =
          prefixMaxima.isEmpty()
              || value.latestInvocationNanos > prefixMaxima.getLast().latestInvocationNanos;
      prefixMaxima.add(isMaximum ? value : prefixMaxima.getLast());
    }
  }

  private void reportStaleValue(Value stale, Value replacement) {
    reportViolation(
        stale.getStalenessKind(),
        "value %s (present since %s) was still seen after %s, but value %s was present by %s"
            .formatted(
                stale,
                formatTime(stale.earliestCompletionNanos),
                formatTime(stale.latestInvocationNanos),
                replacement,
                formatTime(replacement.earliestCompletionNanos)));
  }

  /** Binary search in the first {@code limit} values, which are sorted by earliest completion. */
  private static int countCompletedBefore(List<Value> values, int limit, long nanos) {
    int low = 0;
    int high = limit;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (values.get(middle).earliestCompletionNanos < nanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** A write and all reads of its value. */
  private static final class Value extends TimeBounds {
    final long writeId;
    @Nullable Outcome writeOutcome;
    long writeInvocationNanos;
    boolean isRead;

    Value(long writeId) {
      this.writeId = writeId;
    }

    void addWrite(Operation write) {
      writeOutcome = write.outcome();
      writeInvocationNanos = write.invocationNanos();
      includeInvocation(write.invocationNanos(), false);
      // A write with an unknown outcome can take effect after the client has stopped waiting.
      if (write.outcome() == Outcome.OK) {
        includeCompletion(write.completionNanos());
      }
    }

    void addRead(Operation read) {
      isRead = true;
      include(read);
    }

    @Override
    public String toString() {
      return WriteIds.format(writeId);
    }
  }
}
