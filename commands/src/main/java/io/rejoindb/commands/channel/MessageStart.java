package io.rejoindb.commands.channel;

import static java.util.Objects.requireNonNull;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.SlotRanges;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to {@code RJ.MESSAGES START}: where to begin reading a group's messages.
 *
 * @param committedIndex covers every write that the group has acknowledged
 * @param earlierIndex precedes the messages of the requested age, or is {@link #UNKNOWN_INDEX};
 *     only readers of release 0.3.0 use it
 * @param claims null from a leader of that release
 */
public record MessageStart(
    int groupId,
    String historyId,
    BitSet servedSlots,
    long committedIndex,
    long earlierIndex,
    @Nullable Claims claims) {
  public static final long UNKNOWN_INDEX = -1;

  private static final int FIRST_CLAIMS_FIELD = 5;

  /**
   * The slots of a group, by their epochs.
   *
   * @param served those of {@link #servedSlots}
   * @param all also its imports and releases, and all earlier claims that it knows
   */
  public record Claims(List<LoggedClaim> served, List<LoggedClaim> all) {}

  public Reply toReply() {
    return Reply.array(
        Reply.integer(groupId),
        Reply.bulk(historyId),
        Reply.bulk(SlotRanges.formatSlots(servedSlots)),
        Reply.integer(committedIndex),
        Reply.integer(earlierIndex),
        LoggedClaim.encodeClaims(requireNonNull(claims).served),
        LoggedClaim.encodeClaims(claims.all));
  }

  public static MessageStart parseReply(Reply reply) {
    List<Reply> fields = ((Reply.Array) reply).elements();
    return new MessageStart(
        (int) ((Reply.Int) fields.get(0)).value(),
        ((Reply.Bulk) fields.get(1)).toText(),
        SlotRanges.parseSlots(((Reply.Bulk) fields.get(2)).toText()),
        ((Reply.Int) fields.get(3)).value(),
        ((Reply.Int) fields.get(4)).value(),
        fields.size() == FIRST_CLAIMS_FIELD
            ? null
            : new Claims(
                LoggedClaim.parseClaims(fields.get(FIRST_CLAIMS_FIELD)),
                LoggedClaim.parseClaims(fields.get(FIRST_CLAIMS_FIELD + 1))));
  }
}
