package io.rejoindb.testbed.check;

import io.rejoindb.testbed.check.Violation.Kind;
import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.WriteIds;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Replays a partition's transactions in revision order and compares the rows of every page.
 *
 * <p>After a revision whose write is unresolved, a row may also hold what any unresolved write
 * leaves in it, until a page or a known write fixes the row again. This is the checker's only
 * approximation. It never reports a linearizable history.
 */
final class RowChecker {
  private final KeyChecker partition;
  private final Map<Long, PartitionWrite> writesById;
  private final int rowsDeletedByUnresolvedWrites;
  private final long[] expectedRows = new long[Action.ROW_COUNT];
  private final boolean[] isRowUncertain = new boolean[Action.ROW_COUNT];

  RowChecker(
      KeyChecker partition,
      Map<Long, PartitionWrite> writesById,
      List<PartitionWrite> unresolvedWrites) {
    this.partition = partition;
    this.writesById = writesById;
    rowsDeletedByUnresolvedWrites =
        unresolvedWrites.stream()
            .mapToInt(write -> write.transaction.deletedRows())
            .reduce(0, (left, right) -> left | right);
  }

  /** Checks {@code revisions}, which are in ascending order. */
  void check(List<Revision> revisions) {
    long previousNumber = 0;
    for (Revision revision : revisions) {
      long knownWriteCount = revision.write == null ? 0 : 1;
      if (revision.number - previousNumber > knownWriteCount) {
        Arrays.fill(isRowUncertain, true);
      }
      if (revision.write != null) {
        applyWrite(revision.write);
      }
      for (int row = 0; row < revision.observedRows.length; row++) {
        checkRow(revision, row);
      }
      previousNumber = revision.number;
    }
  }

  private void applyWrite(PartitionWrite write) {
    for (int row = 0; row < Action.ROW_COUNT; row++) {
      if (write.putsRow(row)) {
        setRow(row, write.transaction.writeId());
      } else if (write.deletesRow(row)) {
        setRow(row, WriteIds.ABSENT);
      }
    }
  }

  private void checkRow(Revision revision, int row) {
    long observed = revision.observedRows[row];
    if (observed != expectedRows[row]
        && !(isRowUncertain[row] && isLeftByUnresolvedWrite(row, observed))) {
      partition.reportViolation(
          classifyMismatch(revision, row),
          "at revision %d, row %d is %s, expected %s"
              .formatted(
                  revision.number,
                  row,
                  WriteIds.format(observed),
                  WriteIds.format(expectedRows[row])));
    }
    setRow(row, observed);
  }

  private boolean isLeftByUnresolvedWrite(int row, long writeId) {
    if (writeId == WriteIds.ABSENT) {
      return (rowsDeletedByUnresolvedWrites >>> row & 1) != 0;
    }
    PartitionWrite write = writesById.get(writeId);
    return write != null && write.isUnresolved() && write.putsRow(row);
  }

  private Kind classifyMismatch(Revision revision, int row) {
    long observed = revision.observedRows[row];
    if (observed == WriteIds.ABSENT) {
      return Kind.PARTIAL_TRANSACTION;
    }
    PartitionWrite write = writesById.get(observed);
    if (write == null || !write.putsRow(row)) {
      return Kind.UNWRITTEN_VALUE;
    }
    if (KeyChecker.isRejected(write.outcome)) {
      return Kind.REJECTED_WRITE_APPLIED;
    }
    boolean wasWrittenEarlier = write.revisionNumber > 0 && write.revisionNumber < revision.number;
    return wasWrittenEarlier && expectedRows[row] == WriteIds.ABSENT
        ? Kind.RESURRECTED_ROW
        : Kind.PARTIAL_TRANSACTION;
  }

  private void setRow(int row, long writeId) {
    expectedRows[row] = writeId;
    isRowUncertain[row] = false;
  }
}
