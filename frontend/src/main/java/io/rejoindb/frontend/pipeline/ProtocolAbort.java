package io.rejoindb.frontend.pipeline;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.library.MalformedReply;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import org.jspecify.annotations.Nullable;

/**
 * Makes redis-py or ioredis fail its unanswered commands and close the connection, by a malformed
 * reply. If the server closed it, the library would resend them. The connection therefore stays
 * open, and executes no further write. See journal/client-profiles.md.
 */
final class ProtocolAbort {
  /** The result of each write from the start of the abort on. */
  static final Reply ERROR =
      Reply.error("NOTAPPLIED an earlier write of this connection was not confirmed");

  private static final Reply NO_REPLY = wrapBytes(new byte[0]);

  private enum State {
    INACTIVE,
    /** The reply of {@link #firstFailedExchange}, or else the next one, will be malformed. */
    STARTED,
    SENT
  }

  private final Connection connection;
  private State state = State.INACTIVE;
  private @Nullable Exchange firstFailedExchange;

  ProtocolAbort(Connection connection) {
    this.connection = connection;
  }

  boolean isStarted() {
    return state != State.INACTIVE;
  }

  /** Fails {@code exchange} and all later ones, after the replies of the earlier ones. */
  void startAt(Exchange exchange) {
    if (!isStarted()) {
      state = State.STARTED;
      firstFailedExchange = exchange;
    }
  }

  /**
   * Aborts a connection without unanswered requests, for a library with a pool. One that finds
   * unread input at the start of a call reconnects. Any other takes the error for its next reply.
   */
  void sendUnsolicitedError() {
    state = State.STARTED;
    connection.push(
        new PushMessage(wrapBytes(RespEncoder.encodeToBytes(ERROR, RespVersion.RESP2))));
  }

  /** Returns what replaces the reply of {@code head}, the oldest exchange, or null. */
  @Nullable Reply findReplacement(Exchange head) {
    if (state == State.STARTED
        && (firstFailedExchange == null || head.equals(firstFailedExchange))) {
      state = State.SENT;
      firstFailedExchange = null;
      return MalformedReply.INSTANCE;
    }
    return state == State.SENT ? NO_REPLY : null;
  }

  private static Reply.PreEncoded wrapBytes(byte[] bytes) {
    return new Reply.PreEncoded(bytes, bytes);
  }
}
