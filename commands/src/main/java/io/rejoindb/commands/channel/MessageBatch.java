package io.rejoindb.commands.channel;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.SlotRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The reply to {@code RJ.MESSAGES READ}.
 *
 * @param servedSlots those of the group, at an index that {@code isComplete} refers to
 * @param lastIndex the log index up to which {@code messages} are complete
 * @param isComplete whether that covers all that the group had committed
 */
public record MessageBatch(
    BitSet servedSlots,
    long lastIndex,
    boolean isComplete,
    List<Handoff> handoffs,
    List<ChannelMessage> messages) {
  /** The code of the error for a position whose later messages are no longer known. */
  public static final String GAP_CODE = "MESSAGESLOST";

  /** The code of the error for a group that no longer exists. */
  public static final String REMOVED_CODE = "GROUPREMOVED";

  private static final int HEADER_FIELD_COUNT = 4;

  /**
   * The group has released the slots up to and including {@code lastSlot} to another.
   *
   * @param epoch the one that they get, or {@link Long#MAX_VALUE} from a leader of release 0.3.0
   */
  public record Handoff(int firstSlot, int lastSlot, int recipientId, long epoch) {
    Reply toReply() {
      return Reply.array(
          Reply.integer(firstSlot),
          Reply.integer(lastSlot),
          Reply.integer(recipientId),
          Reply.integer(epoch));
    }

    static Handoff parseReply(Reply reply) {
      long[] numbers =
          ((Reply.Array) reply)
              .elements().stream().mapToLong(each -> ((Reply.Int) each).value()).toArray();
      return new Handoff(
          (int) numbers[0],
          (int) numbers[1],
          (int) numbers[2],
          numbers.length > 3 ? numbers[3] : Long.MAX_VALUE);
    }
  }

  public Reply toReply() {
    List<Reply> fields = new ArrayList<>();
    fields.add(Reply.bulk(SlotRanges.formatSlots(servedSlots)));
    fields.add(Reply.integer(lastIndex));
    fields.add(Reply.integer(isComplete ? 1 : 0));
    fields.add(Reply.array(handoffs.stream().map(Handoff::toReply).toList()));
    for (ChannelMessage message : messages) {
      fields.add(Reply.integer(message.isSharded() ? 1 : 0));
      fields.add(Reply.bulk(message.channel()));
      fields.add(Reply.bulk(message.payload()));
    }
    return Reply.array(fields);
  }

  public static MessageBatch parseReply(Reply reply) {
    List<Reply> fields = ((Reply.Array) reply).elements();
    List<ChannelMessage> messages = new ArrayList<>();
    for (int index = HEADER_FIELD_COUNT; index < fields.size(); index += 3) {
      messages.add(
          new ChannelMessage(
              ((Reply.Int) fields.get(index)).value() == 1,
              ((Reply.Bulk) fields.get(index + 1)).toBytes(),
              ((Reply.Bulk) fields.get(index + 2)).toBytes()));
    }
    return new MessageBatch(
        SlotRanges.parseSlots(((Reply.Bulk) fields.get(0)).toText()),
        ((Reply.Int) fields.get(1)).value(),
        ((Reply.Int) fields.get(2)).value() == 1,
        ((Reply.Array) fields.get(3)).elements().stream().map(Handoff::parseReply).toList(),
        messages);
  }
}
