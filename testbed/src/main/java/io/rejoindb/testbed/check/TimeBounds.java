package io.rejoindb.testbed.check;

import io.rejoindb.testbed.history.Operation;

/**
 * The real-time constraints of a set of operations that are adjacent in any linearization. The set
 * must precede another one if its earliest completion is before the other's latest invocation.
 */
class TimeBounds {
  long earliestCompletionNanos = Long.MAX_VALUE;
  long latestInvocationNanos = Long.MIN_VALUE;

  /** Whether the operation with the latest invocation is part of the final read-back. */
  boolean endsWithReadBack;

  /** Includes an operation that took effect between its invocation and its completion. */
  final void include(Operation operation) {
    includeInvocation(operation.invocationNanos(), operation.action().isReadBack());
    includeCompletion(operation.completionNanos());
  }

  final void includeInvocation(long invocationNanos, boolean isReadBack) {
    if (invocationNanos > latestInvocationNanos) {
      latestInvocationNanos = invocationNanos;
      endsWithReadBack = isReadBack;
    }
  }

  final void includeCompletion(long completionNanos) {
    earliestCompletionNanos = Math.min(earliestCompletionNanos, completionNanos);
  }

  /** Classifies the case that this set's last operation missed an earlier write. */
  final Violation.Kind getStalenessKind() {
    return endsWithReadBack ? Violation.Kind.LOST_WRITE : Violation.Kind.STALE_READ;
  }
}
