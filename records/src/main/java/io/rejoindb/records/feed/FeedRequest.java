package io.rejoindb.records.feed;

import io.rejoindb.consensus.model.GroupId;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code RJ.CHANGES}.
 *
 * @param group the group that answers
 * @param cursor null for {@code NOW}
 * @param copySlot the slot from which the existing records are to be copied, or null
 * @param reportsProgress whether the client accepts a reply with the progress of a stream
 */
public record FeedRequest(
    GroupId group,
    @Nullable FeedCursor cursor,
    long blockNanos,
    @Nullable Integer copySlot,
    boolean reportsProgress) {}
