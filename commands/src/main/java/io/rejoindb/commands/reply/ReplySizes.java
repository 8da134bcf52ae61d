package io.rejoindb.commands.reply;

import io.rejoindb.resp.PackedReplies;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.PackedFields;
import java.util.List;

/** Estimates the heap that a finished reply takes. */
public final class ReplySizes {
  /** Roughly the heap of one element of a reply, without its content. */
  public static final int ELEMENT_OVERHEAD_BYTES = 48;

  private ReplySizes() {}

  /** Leaves out streamed parts, and pre-encoded ones, which connections share. */
  public static long estimateHeapBytes(Reply reply) {
    return switch (reply) {
      case Reply.PreEncoded _, Reply.Null _ -> Long.BYTES;
      case Reply.Int _, Reply.Float64 _, Reply.StreamedBulk _ -> ELEMENT_OVERHEAD_BYTES;
      case Reply.Bulk bulk -> addOverhead(bulk.length());
      case Reply.EncodedMap map -> addOverhead(map.elements().length);
      case Reply.SimpleString(String text) -> addOverhead(text.length());
      case Reply.SimpleError(String message) -> addOverhead(message.length());
      case Reply.Verbatim(String text) -> addOverhead(text.length());
      case Reply.Array(PackedFields.Elements elements) ->
          addOverhead(2L * ELEMENT_OVERHEAD_BYTES + elements.getFields().getRetainedBytes());
      case Reply.Array(List<Reply> elements) -> estimateElements(elements);
      case Reply.Set(List<Reply> elements) -> estimateElements(elements);
      case Reply.Pairs(List<Reply> elements) -> estimateElements(elements);
      case Reply.PairMap(List<Reply> elements) -> estimateElements(elements);
      case Reply.Map(List<Reply> elements) -> estimateElements(elements);
      case Reply.StreamedAggregate aggregate -> estimateElements(aggregate.firstElements());
    };
  }

  private static long estimateElements(List<Reply> elements) {
    if (elements instanceof PackedReplies packed) {
      return addOverhead(packed.getHeapBytes());
    }
    long bytes = 0;
    for (Reply element : elements) {
      bytes += estimateHeapBytes(element);
    }
    return addOverhead(bytes);
  }

  private static long addOverhead(long contentBytes) {
    return ELEMENT_OVERHEAD_BYTES + contentBytes;
  }
}
