package io.rejoindb.resp.feed;

import java.util.List;

/**
 * One reply of {@code RJ.CHANGES}.
 *
 * @param cursor continues after {@code transactions}
 * @param stream names a group for an unbroken period in which it owns slots
 */
public record ChangeBatch(
    String cursor, int group, String stream, State state, List<CommittedTransaction> transactions) {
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
