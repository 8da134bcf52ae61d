package io.rejoindb.testbed.check;

import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.Operation;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.history.WriteIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Decides linearizability of one key from its definition, by trying every order. */
final class ReferenceChecker {
  private ReferenceChecker() {}

  /** The sequential specification of both a register and a partition. */
  record State(long revision, long writeId, long[] rows) {
    static final State EMPTY = new State(0, WriteIds.ABSENT, new long[Action.ROW_COUNT]);

    boolean satisfiesCondition(Action action) {
      return !(action instanceof Action.Transaction transaction)
          || transaction.expectedRevision() == Action.UNCONDITIONAL
          || transaction.expectedRevision() == revision;
    }

    State apply(Action action) {
      return switch (action) {
        case Action.Put put -> new State(revision + 1, put.writeId(), rows);
        case Action.Transaction transaction -> {
          long[] nextRows = rows.clone();
          for (int row = 0; row < nextRows.length; row++) {
            if ((transaction.putRows() >>> row & 1) != 0) {
              nextRows[row] = transaction.writeId();
            } else if ((transaction.deletedRows() >>> row & 1) != 0) {
              nextRows[row] = WriteIds.ABSENT;
            }
          }
          yield new State(revision + 1, transaction.writeId(), nextRows);
        }
        case Action.Get _, Action.Page _ -> this;
      };
    }

    boolean allows(Operation operation) {
      return switch (operation.action()) {
        case Action.Put _ -> true;
        case Action.Get get -> get.writeId() == writeId;
        case Action.Page page ->
            page.revision() == revision
                && page.writeId() == writeId
                && Arrays.equals(
                    page.rowWriteIds(), Arrays.copyOf(rows, page.rowWriteIds().length));
        case Action.Transaction transaction ->
            switch (operation.outcome()) {
              case OK -> satisfiesCondition(transaction) && transaction.revision() == revision + 1;
              case CONDITION_FAILED -> revision > transaction.expectedRevision();
              default -> satisfiesCondition(transaction);
            };
      };
    }
  }

  static boolean isLinearizable(List<Operation> history) {
    return canLinearize(
        State.EMPTY,
        history.stream()
            .filter(operation ->
                isAnswered(operation)
                    || (operation.outcome() == Outcome.UNKNOWN && operation.action().isWrite()))
            .toList());
  }

  private static boolean canLinearize(State state, List<Operation> remaining) {
    if (remaining.stream().noneMatch(ReferenceChecker::isAnswered)) {
      return true;
    }
    for (int index = 0; index < remaining.size(); index++) {
      List<Operation> others = new ArrayList<>(remaining);
      Operation next = others.remove(index);
      boolean hasPredecessor =
          others.stream()
              .anyMatch(
                  other -> isAnswered(other) && other.completionNanos() < next.invocationNanos());
      State nextState =
          next.outcome() == Outcome.CONDITION_FAILED ? state : state.apply(next.action());
      if (!hasPredecessor && state.allows(next) && canLinearize(nextState, others)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isAnswered(Operation operation) {
    return !operation.outcome().isFailure();
  }
}
