package io.rejoindb.connection.backend;

import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.session.Exchange;
import org.jspecify.annotations.Nullable;

/** The exchanges of a connection whose replies are not encoded yet, oldest first. */
public interface PendingReplies {
  int getQueuedCount();

  /** Returns the exchange whose reply is the next one to be encoded. */
  @Nullable Exchange findNextExchange();

  /** Returns whether every reply has been given to the socket. */
  boolean isIdle();

  /** Returns whether a reply is partly encoded, and waits for the client to take earlier bytes. */
  boolean isReplyStarted();

  /** Encodes the known replies at the head of the queue, as far as the client is taking them. */
  void encodeReadyReplies(ConnectionLoop loop);

  /** Drops all exchanges. The connection must be quitting. */
  void discardReplies();

  default boolean isNext(Exchange exchange) {
    return exchange.equals(findNextExchange());
  }
}
