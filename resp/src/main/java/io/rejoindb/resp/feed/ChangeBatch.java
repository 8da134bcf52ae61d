package io.rejoindb.resp.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One reply of {@code RJ.CHANGES}.
 *
 * @param cursor continues after {@code transactions}
 * @param stream names a group for an unbroken period in which it owns slots
 * @param progress null unless the connection has the capability {@code feed-progress}
 */
public record ChangeBatch(
    String cursor,
    int group,
    String stream,
    State state,
    List<CommittedTransaction> transactions,
    @Nullable Progress progress) {
  public ChangeBatch(
      String cursor,
      int group,
      String stream,
      State state,
      List<CommittedTransaction> transactions) {
    this(cursor, group, stream, state, transactions, null);
  }

  public ChangeBatch withProgress(Progress newProgress) {
    return new ChangeBatch(cursor, group, stream, state, transactions, newProgress);
  }

  /** The log index of the cursor, and a commit index from after the request was sent. */
  public record Progress(long cursorIndex, long commitIndex) {}

  /** What follows the batch. */
  public enum State {
    /** The cursor is from a {@link Change.Release} whose stream is not known yet. */
    PENDING,
    /** Changes and existing records. */
    COPYING,
    /** Changes that have committed already. */
    BEHIND,
    /** Changes that had not committed yet. */
    CURRENT,
    /** Nothing: the group has released its last slot. */
    ENDED
  }
}
