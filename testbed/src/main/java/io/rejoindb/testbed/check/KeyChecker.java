package io.rejoindb.testbed.check;

import io.rejoindb.testbed.history.Operation;
import io.rejoindb.testbed.history.Outcome;

/** Accumulates the operations on one key, in any order, and then checks them. */
abstract class KeyChecker {
  private final long key;
  private final ViolationCollector violations;
  private boolean isReadBackAttempted;
  private boolean isReadBackAnswered;

  KeyChecker(long key, ViolationCollector violations) {
    this.key = key;
    this.violations = violations;
  }

  final void add(Operation operation) {
    if (operation.outcome() == Outcome.INVALID_REPLY) {
      reportViolation(
          Violation.Kind.INVALID_REPLY,
          "the %s invoked at %s got an invalid reply"
              .formatted(
                  operation.action().isWrite() ? "write" : "read",
                  ViolationCollector.formatTime(operation.invocationNanos())));
    }
    if (operation.action().isReadBack()) {
      isReadBackAttempted = true;
      isReadBackAnswered |= operation.outcome() == Outcome.OK;
    }
    if (operation.action().isWrite() || operation.outcome() == Outcome.OK) {
      addWriteOrAnsweredRead(operation);
    }
  }

  final void check() {
    if (isReadBackAttempted && !isReadBackAnswered) {
      reportViolation(Violation.Kind.UNREADABLE_KEY, "every attempt of the read-back failed");
    }
    checkLinearizability();
  }

  final boolean isReadBackAnswered() {
    return isReadBackAnswered;
  }

  final void reportViolation(Violation.Kind kind, String detail) {
    violations.add(kind, key, detail);
  }

  abstract void addWriteOrAnsweredRead(Operation operation);

  abstract void checkLinearizability();

  /** Returns whether a write with {@code outcome} is guaranteed to have had no effect. */
  static boolean isRejected(Outcome outcome) {
    return outcome == Outcome.NOT_APPLIED || outcome == Outcome.CONDITION_FAILED;
  }
}
