package io.rejoindb.client;

import io.rejoindb.resp.feed.Change;
import java.util.List;

/**
 * The changes that one request made atomically, the expiry of a key, or a page of existing records.
 *
 * @param index that of its entry in the log of {@code group}. An entry can hold many transactions.
 * @param timeMillis the group's time at that entry, in Unix milliseconds
 * @param isCopy whether it lists existing records
 * @param changes in order and not empty: writes, deletions and flushes
 */
public record FeedTransaction(
    int group, long index, long timeMillis, boolean isCopy, List<Change> changes) {}
