package io.rejoindb.commands.channel;

import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * The reply to {@code RJ.MESSAGES READ}.
 *
 * @param ranges those of the group, at an index that {@code isComplete} refers to
 * @param lastIndex the log index up to which {@code messages} are complete
 * @param isComplete whether that covers all that the group had committed
 */
public record MessageBatch(
    List<ServedRange> ranges, long lastIndex, boolean isComplete, List<ChannelMessage> messages) {
  /** The code of the error for a position whose later messages are no longer known. */
  public static final String GAP_CODE = "MESSAGESLOST";

  private static final int HEADER_FIELD_COUNT = 3;

  public Reply toReply() {
    List<Reply> fields = new ArrayList<>();
    fields.add(ServedRange.formatRanges(ranges));
    fields.add(Reply.integer(lastIndex));
    fields.add(Reply.integer(isComplete ? 1 : 0));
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
        ServedRange.parseRanges(fields.get(0)),
        ((Reply.Int) fields.get(1)).value(),
        ((Reply.Int) fields.get(2)).value() == 1,
        messages);
  }
}
