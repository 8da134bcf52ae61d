package io.rejoindb.commands.reply;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rejoindb.resp.PackedReplies;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one reply after another, each in slices of a bounded size. Between two slices it holds no
 * stored data beyond that of the reply itself. One thread uses it at a time.
 */
public final class ReplyEncoder {
  /**
   * The least room in which {@link #encodeSlice} makes progress. Any header or number fits in it.
   */
  public static final int MIN_SLICE_BYTES = 32;

  /** The aggregates that are being encoded, innermost first. */
  private final ArrayDeque<OpenAggregate> aggregates = new ArrayDeque<>(2);

  private RespVersion version = RespVersion.RESP2;
  private @Nullable Reply nextReply;
  private @Nullable OpenContent content;

  private static final class OpenAggregate {
    final Reply.ElementSource source;
    long remainingCount;

    OpenAggregate(Reply.ElementSource source, long elementCount) {
      this.source = source;
      remainingCount = elementCount;
    }
  }

  private static final class OpenContent {
    final Reply.ByteSource source;
    final int length;
    final boolean needsTerminator;
    int offset;

    OpenContent(Reply.ByteSource source, int length, boolean needsTerminator) {
      this.source = source;
      this.length = length;
      this.needsTerminator = needsTerminator;
    }
  }

  /** Starts on {@code reply}. The previous reply must be finished. */
  public void startReply(Reply reply, RespVersion replyVersion) {
    version = replyVersion;
    nextReply = reply;
  }

  /** Encodes {@code message} before the reply that has just been started. */
  public void prependMessage(Reply message) {
    Reply reply = requireNonNull(nextReply, "no reply is started");
    aggregates.push(new OpenAggregate(_ -> reply, 1));
    nextReply = message;
  }

  /** Drops all references to the rest of the reply. */
  public void discardReply() {
    nextReply = null;
    content = null;
    aggregates.clear();
  }

  /** Returns whether the whole reply has been encoded. */
  public boolean isFinished() {
    return nextReply == null && content == null && aggregates.isEmpty();
  }

  /**
   * Appends the next part of the reply, at most {@code maxBytes} long, to {@code out}. It blocks if
   * the source of a streamed part does.
   */
  public void encodeSlice(ByteBuf out, int maxBytes) {
    int endIndex = out.writerIndex() + maxBytes;
    try {
      for (int room = maxBytes;
          room >= MIN_SLICE_BYTES && !isFinished();
          room = endIndex - out.writerIndex()) {
        if (content != null) {
          continueContent(content, out, room);
        } else {
          beginReply(takeNextReply(room - MIN_SLICE_BYTES), out, room - MIN_SLICE_BYTES);
        }
      }
    } finally {
      if (!aggregates.isEmpty()) {
        aggregates.forEach(aggregate -> aggregate.source.suspend());
      }
    }
  }

  private Reply takeNextReply(int contentRoom) {
    Reply reply = nextReply;
    if (reply != null) {
      nextReply = null;
      return reply;
    }
    OpenAggregate aggregate = aggregates.element();
    reply = aggregate.source.readElement(contentRoom);
    if (--aggregate.remainingCount == 0) {
      aggregates.pop().source.suspend();
    }
    return reply;
  }

  private void beginReply(Reply reply, ByteBuf out, int contentRoom) {
    switch (reply) {
      case Reply.Bulk bulk when bulk.length() <= contentRoom -> bulk.encode(out, version);
      case Reply.Int _, Reply.Null _, Reply.Float64 _ -> reply.encode(out, version);
      case Reply.SimpleString(String text) when ByteBufUtil.utf8MaxBytes(text) <= contentRoom ->
          reply.encode(out, version);
      case Reply.Array(List<Reply> elements) -> {
        RespEncoder.writeArrayHeader(out, elements.size());
        beginElements(elements);
      }
      case Reply.EncodedMap map when map.length() <= contentRoom -> map.encode(out, version);
      case Reply.EncodedMap map -> {
        RespEncoder.writeMapHeader(out, map.pairCount(), version);
        beginBytes(map.elements(), 0, map.length(), false);
      }
      case Reply.Map(List<Reply> keysAndValues) -> {
        RespEncoder.writeMapHeader(out, keysAndValues.size() / 2, version);
        beginElements(keysAndValues);
      }
      case Reply.Bulk bulk -> {
        RespEncoder.writeBulkHeader(out, bulk.length());
        beginBytes(bulk.array(), bulk.offset(), bulk.length(), true);
      }
      case Reply.StreamedBulk bulk -> {
        RespEncoder.writeBulkHeader(out, bulk.length());
        content = new OpenContent(bulk.source(), bulk.length(), true);
      }
      case Reply.Set(List<Reply> elements) -> {
        Reply.AggregateKind.SET.writeHeader(out, elements.size(), version);
        beginElements(elements);
      }
      case Reply.StreamedAggregate streamed -> {
        Reply.StreamedAggregate aggregate = streamed.resolvePairs(version);
        aggregate.writeHeader(out, version);
        aggregates.push(new OpenAggregate(aggregate.source(), aggregate.streamedCount()));
        beginElements(aggregate.firstElements());
      }
      case Reply.Pairs pairs -> nextReply = pairs.toArray(version);
      case Reply.PairMap map -> nextReply = map.toAggregate(version);
      case Reply.PreEncoded encoded -> beginEncoded(encoded.getBytes(version));
      case Reply.SimpleString _, Reply.SimpleError _, Reply.Verbatim _ ->
          beginEncoded(RespEncoder.encodeToBytes(reply, version));
    }
  }

  private void beginElements(List<Reply> elements) {
    List<Reply> parts =
        elements instanceof PackedReplies packed ? packed.listParts(version) : elements;
    if (!parts.isEmpty()) {
      Iterator<Reply> iterator = parts.iterator();
      aggregates.push(new OpenAggregate(_ -> iterator.next(), parts.size()));
    }
  }

  private void beginEncoded(byte[] encoded) {
    beginBytes(encoded, 0, encoded.length, false);
  }

  private void beginBytes(byte[] array, int start, int length, boolean needsTerminator) {
    content =
        new OpenContent(
            (out, offset, count) -> out.writeBytes(array, start + offset, count),
            length,
            needsTerminator);
  }

  private void continueContent(OpenContent open, ByteBuf out, int room) {
    int count = Math.min(open.length - open.offset, room - Short.BYTES);
    open.source.writeRange(out, open.offset, count);
    open.offset += count;
    if (open.offset == open.length) {
      content = null;
      if (open.needsTerminator) {
        RespEncoder.writeBulkTerminator(out);
      }
    }
  }
}
