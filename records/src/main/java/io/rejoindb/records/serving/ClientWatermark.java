package io.rejoindb.records.serving;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/** The commit index that a client has seen in this group, from {@code RJ.SESSION}. */
public record ClientWatermark(HistoryId historyId, int epoch, LogIndex index) {
  /** A higher epoch is an operator's forced recovery, and passes. */
  boolean isReachedBy(History history, LogIndex commitIndex) {
    return history.id().equals(historyId) ? commitIndex.isAtLeast(index) : history.epoch() > epoch;
  }

  /**
   * Returns the error for a group that has lost what the client saw, or null.
   *
   * @param commitIndex confirmed by a quorum, since a deposed leader is behind without any loss
   */
  @Nullable Reply findRollbackError(History history, LogIndex commitIndex) {
    return isReachedBy(history, commitIndex)
        ? null
        : Reply.error(
            "ROLLEDBACK the client saw index %s of history %s, but the group is at index %s of history %s"
                .formatted(index, historyId, commitIndex, history.id()));
  }
}
