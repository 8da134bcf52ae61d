package io.rejoindb.testbed.check;

import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.Operation;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.history.WriteIds;

/** A transaction, and the revision that it is known to have produced. */
final class PartitionWrite {
  final Action.Transaction transaction;
  final Outcome outcome;
  final long invocationNanos;

  /** The time by which an applied transaction has taken effect; unbounded unless acknowledged. */
  final long completionNanos;

  /** From the acknowledgement or from a page that names this write; 0 if neither exists. */
  long revisionNumber;

  PartitionWrite(Operation operation, Action.Transaction transaction) {
    this.transaction = transaction;
    outcome = operation.outcome();
    invocationNanos = operation.invocationNanos();
    completionNanos = outcome == Outcome.OK ? operation.completionNanos() : Long.MAX_VALUE;
  }

  /** Returns whether the history leaves open if, and at which revision, this write was applied. */
  boolean isUnresolved() {
    return revisionNumber == 0 && outcome != Outcome.OK && !KeyChecker.isRejected(outcome);
  }

  boolean isConditional() {
    return transaction.expectedRevision() != Action.UNCONDITIONAL;
  }

  boolean putsRow(int row) {
    return (transaction.putRows() >>> row & 1) != 0;
  }

  boolean deletesRow(int row) {
    return (transaction.deletedRows() >>> row & 1) != 0;
  }

  @Override
  public String toString() {
    return WriteIds.format(transaction.writeId());
  }
}
