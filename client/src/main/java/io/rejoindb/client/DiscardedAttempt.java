package io.rejoindb.client;

import io.netty.buffer.ByteBuf;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/** Takes the replies to an attempt whose call has moved to another connection. */
final class DiscardedAttempt implements Request {
  private int remainingReplyCount;

  DiscardedAttempt(int replyCount) {
    remainingReplyCount = replyCount;
  }

  @Override
  public void encode(ByteBuf out) {
    throw new IllegalStateException("a discarded attempt has already been sent");
  }

  @Override
  public @Nullable Reply mergeReply(Reply reply) {
    return --remainingReplyCount == 0 ? reply : null;
  }

  @Override
  public void onReply(Connection connection, Reply reply) {}

  @Override
  public void onConnectionClosed(boolean wasSent, Throwable cause) {}
}
