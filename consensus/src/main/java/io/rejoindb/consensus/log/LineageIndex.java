package io.rejoindb.consensus.log;

import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.RecoveryMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The {@link Lineage} of a log at each index from its commit index on. */
final class LineageIndex {
  /** The first is committed. Each later one adds a recovery. */
  private final List<Lineage> lineages = new ArrayList<>();

  LineageIndex(LogSummary summary, TermIndex terms) {
    lineages.add(summary.lineage());
    for (MembershipEntry membership : summary.memberships()) {
      if (membership.index().isAfter(summary.appliedIndex())) {
        append(
            membership, Objects.requireNonNull(terms.findPosition(membership.index().previous())));
      }
    }
  }

  void append(MembershipEntry membership, LogPosition previous) {
    if (membership.isRecoveryAfter(previous)) {
      lineages.add(lineages.getLast().append(RecoveryMark.ofEntry(membership)));
    }
  }

  void truncateAfter(LogIndex lastIndex) {
    lineages.subList(findListIndex(lastIndex) + 1, lineages.size()).clear();
  }

  void pruneBefore(LogIndex commitIndex) {
    lineages.subList(0, findListIndex(commitIndex)).clear();
  }

  Lineage getLineage(LogIndex index) {
    return lineages.get(findListIndex(index));
  }

  private int findListIndex(LogIndex index) {
    int listIndex = lineages.size() - 1;
    while (listIndex > 0
        && lineages.get(listIndex).recoveries().getLast().position().index().isAfter(index)) {
      listIndex--;
    }
    return listIndex;
  }
}
