package io.rejoindb.consensus.log;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The term of every entry in the log, stored as the first position of each term. */
public final class TermIndex {
  private final List<LogPosition> termStarts;
  private LogPosition base;
  private LogPosition last;

  public TermIndex(LogSummary summary) {
    termStarts = new ArrayList<>(summary.termStarts());
    base = summary.base();
    last = summary.lastPosition();
  }

  LogPosition getBase() {
    return base;
  }

  LogPosition getLast() {
    return last;
  }

  /**
   * Returns the position at {@code index}, or null if that is before the base or after the last.
   */
  public @Nullable LogPosition findPosition(LogIndex index) {
    if (base.index().isAfter(index) || index.isAfter(last.index())) {
      return null;
    }
    for (int i = termStarts.size() - 1; i >= 0; i--) {
      if (index.isAtLeast(termStarts.get(i).index())) {
        return new LogPosition(termStarts.get(i).term(), index);
      }
    }
    return new LogPosition(base.term(), index);
  }

  /** Returns the last position whose index and term both do not exceed those of {@code limit}. */
  @Nullable LogPosition findLastWithin(LogPosition limit) {
    LogIndex index = limit.index().min(last.index());
    for (int i = termStarts.size() - 1;
        i >= 0 && termStarts.get(i).term().isAfter(limit.term());
        i--) {
      index = index.min(termStarts.get(i).index().previous());
    }
    LogPosition position = findPosition(index);
    return position == null || position.term().isAfter(limit.term()) ? null : position;
  }

  void append(LogPosition position) {
    checkInvariant(
        position.index().equals(last.index().next()) && !last.term().isAfter(position.term()),
        "entries are consecutive and terms never decrease",
        position);
    if (position.term().isAfter(last.term())) {
      termStarts.add(position);
    }
    last = position;
  }

  void truncateAfter(LogIndex lastIndex) {
    last = requireNonNull(findPosition(lastIndex));
    termStarts.removeIf(start -> start.index().isAfter(lastIndex));
  }

  void compactTo(LogPosition newBase) {
    base = newBase;
    termStarts.removeIf(start -> newBase.index().isAtLeast(start.index()));
  }
}
