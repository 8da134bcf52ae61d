package io.rejoindb.testbed.check;

import static io.rejoindb.testbed.check.ViolationCollector.formatTime;

import io.rejoindb.testbed.check.Violation.Kind;
import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.Operation;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.history.WriteIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether the transactions and pages of one partition, which starts empty, are
 * linearizable.
 *
 * <p>Every transaction increments the header's revision and every page includes the header, so the
 * replies fix the order of all operations. What remains is to check that each revision has exactly
 * one write, that the order agrees with real time, and that the rows of each page are those that
 * the transactions up to its revision leave.
 */
final class PartitionChecker extends KeyChecker {
  private final Map<Long, Revision> revisionsByNumber = new HashMap<>();
  private final Map<Long, PartitionWrite> writesById = new HashMap<>();

  PartitionChecker(long key, ViolationCollector violations) {
    super(key, violations);
  }

  @Override
  void addWriteOrAnsweredRead(Operation operation) {
    if (operation.action() instanceof Action.Transaction transaction) {
      addTransaction(operation, transaction);
    } else if (operation.action() instanceof Action.Page page) {
      addPage(operation, page);
    }
  }

  @Override
  void checkLinearizability() {
    List<Revision> revisions = new ArrayList<>(revisionsByNumber.values());
    revisions.sort(Comparator.comparingLong(revision -> revision.number));
    revisions.stream().filter(revision -> revision.isObserved).forEach(this::checkObservedWrite);
    checkVersions(revisions);
    long[] deadlines = checkRealTimeOrder(revisions);
    List<PartitionWrite> unresolvedWrites =
        writesById.values().stream().filter(PartitionWrite::isUnresolved).toList();
    new RevisionGapChecker(this, unresolvedWrites).check(revisions, deadlines);
    new RowChecker(this, writesById, unresolvedWrites).check(revisions);
  }

  private Revision getRevision(long number) {
    return revisionsByNumber.computeIfAbsent(number, Revision::new);
  }

  private void addTransaction(Operation operation, Action.Transaction transaction) {
    var write = new PartitionWrite(operation, transaction);
    writesById.put(transaction.writeId(), write);
    if (operation.outcome() == Outcome.OK) {
      assignWrite(getRevision(transaction.revision()), write);
    } else if (operation.outcome() == Outcome.CONDITION_FAILED) {
      // It saw the next revision or any later one, so only its completion is a constraint.
      getRevision(transaction.expectedRevision() + 1)
          .reads
          .includeCompletion(operation.completionNanos());
    }
  }

  private void addPage(Operation operation, Action.Page page) {
    Revision revision = getRevision(page.revision());
    revision.reads.include(operation);
    if (!revision.isObserved) {
      revision.isObserved = true;
      revision.observedWriteId = page.writeId();
      revision.observedVersion = page.version();
    }
    boolean areRowsEqual = revision.mergeRows(page.rowWriteIds());
    if (page.writeId() != revision.observedWriteId) {
      reportTwoWrites(revision, revision.observedWriteId, page.writeId());
    } else if (page.version() != revision.observedVersion) {
      reportViolation(
          Kind.VERSION_ORDER,
          "revision %d has versions %d and %d"
              .formatted(revision.number, revision.observedVersion, page.version()));
    } else if (!areRowsEqual) {
      reportViolation(
          Kind.PARTIAL_TRANSACTION,
          "the page invoked at %s differs from another page of revision %d"
              .formatted(formatTime(operation.invocationNanos()), revision.number));
    }
  }

  private void assignWrite(Revision revision, PartitionWrite write) {
    long expectedRevision = write.transaction.expectedRevision();
    if (write.isConditional() && revision.number != expectedRevision + 1) {
      reportViolation(
          Kind.CONDITION_IGNORED,
          "write %s expected revision %d and produced revision %d"
              .formatted(write, expectedRevision, revision.number));
    }
    write.revisionNumber = revision.number;
    if (revision.write == null) {
      revision.write = write;
    } else {
      reportTwoWrites(revision, revision.write.transaction.writeId(), write.transaction.writeId());
    }
  }

  private void reportTwoWrites(Revision revision, long firstWriteId, long secondWriteId) {
    reportViolation(
        Kind.LOST_WRITE,
        "writes %s and %s both produced revision %d"
            .formatted(
                WriteIds.format(firstWriteId), WriteIds.format(secondWriteId), revision.number));
  }

  /** Checks the write that the header of {@code revision} names, and resolves it if unknown. */
  private void checkObservedWrite(Revision revision) {
    if (revision.number == 0 && revision.observedWriteId == WriteIds.ABSENT) {
      return;
    }
    PartitionWrite write = writesById.get(revision.observedWriteId);
    if (write == null || revision.number == 0) {
      reportObservedWrite(Kind.UNWRITTEN_VALUE, revision, "which no transaction of it wrote");
    } else if (isRejected(write.outcome)) {
      reportObservedWrite(Kind.REJECTED_WRITE_APPLIED, revision, "reported as not applied");
    } else if (write.revisionNumber == 0) {
      assignWrite(revision, write);
    } else if (write.revisionNumber != revision.number) {
      reportObservedWrite(
          Kind.DOUBLE_APPLY, revision, "which also produced revision " + write.revisionNumber);
    }
  }

  private void reportObservedWrite(Kind kind, Revision revision, String problem) {
    reportViolation(
        kind,
        "revision %d has value %s, %s"
            .formatted(revision.number, WriteIds.format(revision.observedWriteId), problem));
  }

  private void checkVersions(List<Revision> revisions) {
    Revision previous = null;
    for (Revision revision : revisions) {
      if (!revision.isObserved) {
        continue;
      }
      if (previous != null && revision.observedVersion <= previous.observedVersion) {
        reportViolation(
            Kind.VERSION_ORDER,
            "revision %d has version %d, and revision %d has version %d"
                .formatted(
                    previous.number,
                    previous.observedVersion,
                    revision.number,
                    revision.observedVersion));
      }
      previous = revision;
    }
  }

  /**
   * Checks that no operation was invoked after one that follows it in revision order completed.
   *
   * @return for each of {@code revisions}, the time by which it must have been produced
   */
  private long[] checkRealTimeOrder(List<Revision> revisions) {
    long[] deadlines = new long[revisions.size()];
    long deadline = Long.MAX_VALUE;
    for (int index = revisions.size() - 1; index >= 0; index--) {
      Revision revision = revisions.get(index);
      if (revision.reads.latestInvocationNanos > deadline) {
        reportViolation(
            revision.reads.getStalenessKind(),
            "a read invoked at %s saw revision %d, but a later revision was present by %s"
                .formatted(
                    formatTime(revision.reads.latestInvocationNanos),
                    revision.number,
                    formatTime(deadline)));
      }
      deadline = Math.min(deadline, revision.reads.earliestCompletionNanos);
      PartitionWrite write = revision.write;
      if (write != null && write.invocationNanos > deadline) {
        reportViolation(
            Kind.LOST_WRITE,
            "write %s invoked at %s produced revision %d, which had been reached by %s"
                .formatted(
                    write,
                    formatTime(write.invocationNanos),
                    revision.number,
                    formatTime(deadline)));
      }
      deadline = Math.min(deadline, write == null ? Long.MAX_VALUE : write.completionNanos);
      deadlines[index] = deadline;
    }
    return deadlines;
  }
}
