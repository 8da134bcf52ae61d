package io.rejoindb.commands.channel;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.SlotRanges;
import java.util.BitSet;
import java.util.List;

/**
 * The reply to {@code RJ.MESSAGES START}: where to begin reading a group's messages.
 *
 * @param committedIndex covers every write that the group has acknowledged
 * @param earlierIndex precedes the messages of the requested age, or is {@link #UNKNOWN_INDEX}
 */
public record MessageStart(
    int groupId, String historyId, BitSet servedSlots, long committedIndex, long earlierIndex) {
  public static final long UNKNOWN_INDEX = -1;

  public Reply toReply() {
    return Reply.array(
        Reply.integer(groupId),
        Reply.bulk(historyId),
        Reply.bulk(SlotRanges.formatSlots(servedSlots)),
        Reply.integer(committedIndex),
        Reply.integer(earlierIndex));
  }

  public static MessageStart parseReply(Reply reply) {
    List<Reply> fields = ((Reply.Array) reply).elements();
    return new MessageStart(
        (int) ((Reply.Int) fields.get(0)).value(),
        ((Reply.Bulk) fields.get(1)).toText(),
        SlotRanges.parseSlots(((Reply.Bulk) fields.get(2)).toText()),
        ((Reply.Int) fields.get(3)).value(),
        ((Reply.Int) fields.get(4)).value());
  }
}
