package io.rejoindb.connection.backend;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.PushMessage;

/**
 * A client connection as its {@link Backend} sees it. Only {@link #execute}, {@link #push} and
 * {@link #onMemoryAvailable} may be called from other threads than that of its loop. The
 * constructor of a back end may call only the first three methods.
 */
public interface Connection {
  ClientSession getSession();

  ConnectionContext getContext();

  ConnectionLoop getLoop();

  /** Runs passes until nothing changes. Within a pass, it only requests another. */
  void advance();

  /** Runs {@code task} on the connection's loop, unless it has closed or moved by then. */
  void execute(Runnable task);

  /**
   * Queues {@code message}, which is sent between two replies, and ahead of those that are not yet
   * known. If the client has left so much unread that no memory is available for it, the connection
   * closes: a client must not miss a message unawares.
   *
   * @return false if the connection is closing, and takes no more messages
   */
  boolean push(PushMessage message);

  /**
   * Returns the first exchange of a command that may block, for {@link Backend#interpretCommand}
   * outside a transaction. The connection interprets {@code words} again for each further attempt.
   *
   * @param attempt the exchange that executes the command once
   */
  Exchange startBlocking(
      CommandSpec spec, byte[][] words, Exchange attempt, Waiter.Factory factory);

  /** Closes the connection, because a message for it is lost. Any thread may call it. */
  void failPushes();

  /** Schedules a pass after the memory budget has granted what the back end waited for. */
  void onMemoryAvailable();

  /** Sends the replies that precede the first unanswered request, and closes the connection. */
  void abort();

  /** Closes the connection because of a bug in the handling of its requests. */
  void fail(Throwable failure);

  /**
   * Returns whether the input since the connection was last idle is a single request, or shorter
   * than the pieces of a long pipeline.
   */
  boolean isInputBurstSmall();

  /** Returns whether the input ends within a request, or with a piece of a long pipeline. */
  default boolean mayBeWithinPipeline() {
    return !getInput().isBetweenRequests() || !isInputBurstSmall();
  }

  /**
   * Returns whether a close after the started commands would cut no request, blocked command or
   * transaction. A library that reconnects sends only the rest of a transaction.
   */
  boolean isAtCloseBoundary();

  PendingInput getInput();

  PendingReplies getReplies();
}
