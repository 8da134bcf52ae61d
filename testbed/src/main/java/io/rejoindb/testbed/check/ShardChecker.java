package io.rejoindb.testbed.check;

import io.rejoindb.testbed.history.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Checks all operations of a subset of the keys. */
final class ShardChecker {
  private final Map<Long, KeyChecker> registers = new HashMap<>();
  private final Map<Long, KeyChecker> partitions = new HashMap<>();
  private final ViolationCollector violations;
  private final IntPredicate isCheckedSource;

  ShardChecker(ViolationCollector violations, IntPredicate isCheckedSource) {
    this.violations = violations;
    this.isCheckedSource = isCheckedSource;
  }

  void add(Operation operation) {
    KeyChecker checker =
        operation.action().isOnRegister()
            ? registers.computeIfAbsent(
                operation.key(), key -> new RegisterChecker(key, violations, isCheckedSource))
            : partitions.computeIfAbsent(
                operation.key(), key -> new PartitionChecker(key, violations));
    checker.add(operation);
  }

  /** Checks every key, and returns the number of keys that were read back. */
  long check() {
    long readBackKeyCount = 0;
    for (Map<Long, KeyChecker> checkers : List.of(registers, partitions)) {
      for (KeyChecker checker : checkers.values()) {
        checker.check();
        readBackKeyCount += checker.isReadBackAnswered() ? 1 : 0;
      }
    }
    return readBackKeyCount;
  }
}
