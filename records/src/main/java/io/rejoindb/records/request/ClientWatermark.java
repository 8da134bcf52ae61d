package io.rejoindb.records.request;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.resp.Reply;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The commit index and the entry that a client has seen in this group, from {@code RJ.SESSION}. */
public record ClientWatermark(HistoryId historyId, int epoch, LogIndex index, EntryMark mark) {
  /** A watermark that every group has reached. */
  public static final ClientWatermark NONE =
      new ClientWatermark(new HistoryId(new UUID(0, 0)), -1, LogIndex.ZERO);

  public ClientWatermark(HistoryId historyId, int epoch, LogIndex index) {
    this(historyId, epoch, index, EntryMark.NONE);
  }

  /**
   * A higher epoch is an operator's forced recovery, and passes.
   *
   * @param timeline null if it is not known yet
   */
  public boolean isReachedBy(History history, LogIndex commitIndex, @Nullable Timeline timeline) {
    return history.id().equals(historyId)
        ? commitIndex.isAtLeast(index)
            && (timeline == null ? !mark.isPresent() : timeline.contains(mark))
        : history.epoch() > epoch;
  }

  /** Returns whether a group that has not reached this watermark may only have forgotten it. */
  public boolean isTooOld(History history, Timeline timeline) {
    return history.id().equals(historyId) && timeline.isTooOld(mark);
  }

  /**
   * Returns the error for a group that has lost what the client saw, or null.
   *
   * @param commitIndex confirmed by a quorum, since a deposed leader is behind without any loss
   */
  public @Nullable Reply findRollbackError(
      History history, LogIndex commitIndex, Timeline timeline) {
    if (isReachedBy(history, commitIndex, timeline)) {
      return null;
    }
    if (isTooOld(history, timeline)) {
      return Reply.error(
          "ROLLEDBACK index %s, which the client saw, is from over %d leaders ago, so a rollback cannot be ruled out"
              .formatted(index, Timeline.MAX_EARLIER_WRITER_COUNT));
    }
    String state =
        history.id().equals(historyId) && commitIndex.isAtLeast(index)
            ? "has lost that entry, and has since reached"
            : "is at";
    return Reply.error(
        "ROLLEDBACK the client saw index %s of history %s, but the group %s index %s of history %s"
            .formatted(index, historyId, state, commitIndex, history.id()));
  }
}
