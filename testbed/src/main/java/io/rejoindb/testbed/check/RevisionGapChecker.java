package io.rejoindb.testbed.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that each revision without a known write can be attributed to a different write with an
 * unknown outcome. A revision that cannot is an increment that happened twice, or one that was
 * reported as not applied.
 *
 * <p>Greedy assignment is exact: a conditional write fits one revision only, and deadlines do not
 * decrease with the revision, so the earliest unconditional write goes to the lowest revision.
 */
final class RevisionGapChecker {
  private final KeyChecker partition;
  private final Map<Long, Long> conditionalInvocationsByRevision = new HashMap<>();
  private final long[] unconditionalInvocations;
  private int assignedUnconditionalCount;

  RevisionGapChecker(KeyChecker partition, List<PartitionWrite> unresolvedWrites) {
    this.partition = partition;
    for (PartitionWrite write : unresolvedWrites) {
      if (write.isConditional()) {
        conditionalInvocationsByRevision.merge(
            write.transaction.expectedRevision() + 1, write.invocationNanos, Math::min);
      }
    }
    unconditionalInvocations =
        unresolvedWrites.stream()
            .filter(write -> !write.isConditional())
            .mapToLong(write -> write.invocationNanos)
            .sorted()
            .toArray();
  }

  /**
   * Checks every revision up to the highest of {@code revisions}, which are in ascending order.
   *
   * @param deadlines for each of {@code revisions}, the time by which it was produced
   */
  void check(List<Revision> revisions, long[] deadlines) {
    long firstUnchecked = 1;
    for (int index = 0; index < revisions.size(); index++) {
      Revision revision = revisions.get(index);
      long lastGap = revision.write == null ? revision.number : revision.number - 1;
      for (long number = firstUnchecked; number <= lastGap; number++) {
        if (!assignUnresolvedWrite(number, deadlines[index])) {
          partition.reportViolation(
              Violation.Kind.DOUBLE_APPLY,
              "revision %d was reached by %s, and no write accounts for it"
                  .formatted(number, ViolationCollector.formatTime(deadlines[index])));
          break;
        }
      }
      firstUnchecked = Math.max(firstUnchecked, revision.number + 1);
    }
  }

  private boolean assignUnresolvedWrite(long revisionNumber, long deadlineNanos) {
    Long conditionalInvocation = conditionalInvocationsByRevision.get(revisionNumber);
    if (conditionalInvocation != null && conditionalInvocation <= deadlineNanos) {
      return true;
    }
    if (assignedUnconditionalCount < unconditionalInvocations.length
        && unconditionalInvocations[assignedUnconditionalCount] <= deadlineNanos) {
      assignedUnconditionalCount++;
      return true;
    }
    return false;
  }
}
