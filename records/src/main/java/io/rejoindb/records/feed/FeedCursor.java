package io.rejoindb.records.feed;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.keyspace.EntryMark;
import org.jspecify.annotations.Nullable;

/** Where a consumer continues in one group. Clients see it as opaque text. */
public sealed interface FeedCursor {
  GroupId group();

  /**
   * Leads to the start of the stream in which {@code group} acquires {@code slot} in {@code epoch}.
   */
  record Handoff(GroupId group, int slot, long epoch) implements FeedCursor {}

  /**
   * A position in a stream.
   *
   * @param streamRevision the revision of the group's ownership that starts the stream
   * @param mark that of the last entry up to {@code position} that the consumer has seen, or a
   *     later one that covers the acquisition to which a handoff has led
   * @param slots those that the group owned at {@code position}
   * @param stagingStart precedes the chunks of every value that a later entry stores
   * @param copy how far the existing records have been copied; null if none remain
   */
  record Stream(
      GroupId group,
      long streamRevision,
      HistoryId historyId,
      LogPosition position,
      EntryMark mark,
      LogPosition stagingStart,
      SlotSet slots,
      @Nullable CopyPosition copy)
      implements FeedCursor {}
}
