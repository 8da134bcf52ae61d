package io.rejoindb.client;

import io.rejoindb.resp.PackedReplies;
import io.rejoindb.resp.Reply;
import java.util.function.Consumer;

/**
 * A listener of a {@link RoutingEngine} that reserves the memory of a large reply while it is
 * received. The call ends with {@link #accept} or with {@link #onReplySkipped}.
 */
public interface ReservingListener extends Consumer<Reply> {
  /** Returns whether the reply may take {@code heapBytes} in total. It must not call the engine. */
  boolean tryReserveReply(long heapBytes);

  /**
   * The command has run, but its reply did not fit. {@link CallHandle#repeat} requests it again.
   *
   * @param heapBytes an estimate of what the reply needs
   */
  void onReplySkipped(long heapBytes);

  /**
   * Is asked after {@link #accept}. True promises that the call is not repeated, so that the server
   * need not keep the reply.
   */
  default boolean hasKeptReply() {
    return false;
  }

  /** Returns whether large aggregates should arrive as {@link PackedReplies}. */
  boolean acceptsPackedReply();
}
