package io.rejoindb.client;

import io.netty.buffer.ByteBuf;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request on one {@link Connection}. It ends with one call of a method named {@code on…}. */
interface Request {
  void encode(ByteBuf out);

  /** Returns the argument for {@link #onReply}, or null if a further reply must be read first. */
  default @Nullable Reply mergeReply(Reply reply) {
    return reply;
  }

  void onReply(Connection connection, Reply reply);

  /**
   * The connection closed before the reply. If {@code wasSent}, the server may have the request.
   */
  void onConnectionClosed(boolean wasSent, Throwable cause);

  /** Returns a request of the client itself, which is dropped if its connection closes. */
  static Request createInternal(byte[][] arguments, Consumer<Reply> replyHandler) {
    return createInternal(arguments, replyHandler, () -> {});
  }

  /** Returns a request of the client itself. {@code closeHandler} runs if it gets no reply. */
  static Request createInternal(
      byte[][] arguments, Consumer<Reply> replyHandler, Runnable closeHandler) {
    return new Request() {
      @Override
      public void encode(ByteBuf out) {
        RespEncoder.writeRequest(out, arguments);
      }

      @Override
      public void onReply(Connection connection, Reply reply) {
        replyHandler.accept(reply);
      }

      @Override
      public void onConnectionClosed(boolean wasSent, Throwable cause) {
        closeHandler.run();
      }
    };
  }
}
