package io.rejoindb.client;

import io.netty.buffer.ByteBuf;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespVersion;
import java.lang.ref.SoftReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the replies of one connection. A partial reply never keeps the heap full: it is dropped
 * if decoding throws, and between two reads a large one is only softly reachable.
 */
final class ReplyReader {
  private static final int MAX_STRONGLY_REACHABLE_BYTES = 1 << 20;

  private @Nullable ReplyDecoder decoder = new ReplyDecoder();
  private final SoftReference<ReplyDecoder> softDecoder = new SoftReference<>(decoder);
  private final long maxReplyBytes;
  private long partialReplyBytes;
  private boolean wasSkipped;
  private boolean wasPush;
  private long skippedReplyBytes;

  ReplyReader(long maxReplyBytes) {
    this.maxReplyBytes = maxReplyBytes;
  }

  /** Returns whether the last value answers no request. */
  boolean wasPush() {
    return wasPush;
  }

  /** Returns whether the last reply is a placeholder for one that exceeded a limit. */
  boolean wasSkipped() {
    return wasSkipped;
  }

  /** Returns the size of the last reply, or {@link ReplyDecoder#getSkippedReplyBytes} if larger. */
  long getReplyBytes() {
    return skippedReplyBytes;
  }

  /** Returns how much of an incomplete reply has arrived. */
  long getPartialReplyBytes() {
    return partialReplyBytes;
  }

  void skipPartialReply() {
    if (decoder != null) {
      decoder.skipPartialReply();
    }
  }

  /**
   * See {@link ReplyDecoder#decode}. Nothing can be read after an exception.
   *
   * @throws OutOfMemoryError if the reply does not fit in the heap
   */
  @Nullable Reply readReply(
      ByteBuf in, @Nullable RespVersion packingVersion, LongPredicate memoryGate) {
    ReplyDecoder current = decoder != null ? decoder : softDecoder.get();
    if (current == null) {
      throw new OutOfMemoryError("the heap was full after " + partialReplyBytes + " reply bytes");
    }
    decoder = null;
    int inputBytes = in.readableBytes();
    Reply reply = current.decode(in, packingVersion, memoryGate);
    partialReplyBytes += inputBytes - in.readableBytes();
    wasPush = current.isPush();
    wasSkipped =
        current.getSkippedReplyBytes() > 0 || (!wasPush && partialReplyBytes > maxReplyBytes);
    skippedReplyBytes = Math.max(current.getSkippedReplyBytes(), partialReplyBytes);
    if (reply != null) {
      partialReplyBytes = 0;
    } else if (wasSkipped) {
      current.skipPartialReply();
    }
    // With a limit, the caller has budgeted the reply, and its loss would fail the calls behind it.
    if (partialReplyBytes <= MAX_STRONGLY_REACHABLE_BYTES || maxReplyBytes != Long.MAX_VALUE) {
      decoder = current;
    }
    return reply;
  }
}
