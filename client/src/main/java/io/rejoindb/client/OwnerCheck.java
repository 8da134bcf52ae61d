package io.rejoindb.client;

import io.netty.buffer.ByteBuf;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Encloses a read without a key, which every group answers, in two reads of a slot, which only the
 * slot's owner answers. The server executes the three in order.
 */
final class OwnerCheck {
  private static final int COMMAND_INDEX = 1;
  static final int REPLY_COUNT = 3;

  private final byte[][] checkRequest;
  private int replyCount;
  private @Nullable Reply result;

  OwnerCheck(int slot) {
    checkRequest = new Arguments("EXISTS").add(SlotKeys.getKey(slot)).toArray();
  }

  /** Starts an attempt. */
  void encode(ByteBuf out, byte[][] arguments) {
    replyCount = 0;
    result = null;
    RespEncoder.writeRequest(out, checkRequest);
    RespEncoder.writeRequest(out, arguments);
    RespEncoder.writeRequest(out, checkRequest);
  }

  /** Returns null until the last reply; then the first error, or else the command's reply. */
  @Nullable Reply mergeReply(Reply reply) {
    if (!(result instanceof Reply.SimpleError)
        && (replyCount == COMMAND_INDEX || reply instanceof Reply.SimpleError)) {
      result = reply;
    }
    return ++replyCount == REPLY_COUNT ? result : null;
  }
}
