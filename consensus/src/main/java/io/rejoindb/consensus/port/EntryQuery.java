package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * Asks a leader for the committed entries that follow a position.
 *
 * @param after a committed position of {@code historyId}; null for the leader's commit position
 * @param maxByteCount the result ends with the entry that reaches it, or earlier
 * @param waitNanos how long to wait for a commit if no entry follows {@code after}
 */
public record EntryQuery(
    HistoryId historyId, @Nullable LogPosition after, int maxByteCount, long waitNanos) {}
