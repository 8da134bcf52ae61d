package io.rejoindb.records.execution.session;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.keyspace.Timeline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the last committed entry of a serving session contains. It is updated before that entry's
 * replies are released, so it covers every reply of the session. Any thread may read it.
 */
public final class CommittedState {
  private final History history;
  private volatile LogIndex index;
  private volatile @Nullable Timeline timeline;
  private volatile @Nullable SlotOwnership ownership;
  private volatile @Nullable String rollbackError;

  public CommittedState(ServingSession session) {
    history = session.history();
    index = session.startIndex();
  }

  public History getHistory() {
    return history;
  }

  public LogIndex getIndex() {
    return index;
  }

  /** Returns null until the writer has started. */
  public @Nullable Timeline findTimeline() {
    return timeline;
  }

  /** Returns null until the writer has started. A position that is read afterwards covers it. */
  public @Nullable SlotOwnership findOwnership() {
    return ownership;
  }

  /** Returns the confirmed ranges of a result of {@link #findOwnership}. */
  public static List<SlotAssignment> listServedRanges(@Nullable SlotOwnership ownership) {
    return ownership == null || ownership.needsConfirmation()
        ? List.of()
        : ownership.assignments().stream().filter(SlotAssignment::isOwned).toList();
  }

  /** Returns the error of the stored proof of a rollback. It is known once the timeline is. */
  public @Nullable String findRollbackError() {
    return rollbackError;
  }

  public void setRollbackError(@Nullable String error) {
    rollbackError = error;
  }

  public void setInitialTimeline(Timeline initial) {
    timeline = initial;
  }

  public void setInitialOwnership(SlotOwnership initial) {
    ownership = initial;
  }

  public void recordCommit(
      LogIndex entryIndex, Timeline entryTimeline, SlotOwnership entryOwnership) {
    checkInvariant(entryIndex.isAtLeast(index), "entries commit in order", entryIndex);
    index = entryIndex;
    timeline = entryTimeline;
    ownership = entryOwnership;
  }
}
